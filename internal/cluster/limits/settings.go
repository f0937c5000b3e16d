// Package limits implements the weights and caps that an administrator sets. They are in the cluster map.
//
// A cap is for the whole cluster, and clients enforce it, so that a capped call holds nothing on a server and runs
// into no timeout. Each process that uses a cap reports its demand to the control leader, which divides the cap.
package limits

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// maxLimitCount bounds the list, which each version of the map carries.
	maxLimitCount        = 1000
	minWeight, maxWeight = 0.01, 1000
	// minBytesPerSecond lets one request of the kernel pass in 16 s.
	minBytesPerSecond = 64 << 10
)

// subject is the client or else the user to which a limit applies.
type subject struct {
	client string
	uid    uint32
}

func getSubject(limit *controlpb.Limit) subject { return subject{limit.GetClient(), limit.GetUid()} }

func (s subject) newLimit() *controlpb.Limit { return &controlpb.Limit{Client: s.client, Uid: s.uid} }

// searchLimits returns the index of s in the sorted limits, or that at which it belongs.
func searchLimits(limits []*controlpb.Limit, s subject) (index int, isFound bool) {
	return slices.BinarySearchFunc(limits, s, func(limit *controlpb.Limit, s subject) int {
		return cmp.Or(strings.Compare(limit.Client, s.client), cmp.Compare(limit.Uid, s.uid))
	})
}

// findLimit returns nil if s has none.
func findLimit(limits []*controlpb.Limit, s subject) *controlpb.Limit {
	if index, isFound := searchLimits(limits, s); isFound {
		return limits[index]
	}
	return nil
}

// ApplyRequest returns a copy of limits with the change of request, and the resulting limit.
func ApplyRequest(
	limits []*controlpb.Limit, request *controlpb.SetLimitRequest,
) ([]*controlpb.Limit, *controlpb.Limit, error) {
	if err := checkLimit(request.Limit); err != nil {
		return nil, nil, err
	}
	next := request.Limit.CloneVT()
	index, isFound := searchLimits(limits, getSubject(next))
	if limits = slices.Clone(limits); isFound {
		previous := limits[index]
		if request.KeepsWeight {
			next.Weight = previous.Weight
		}
		if request.KeepsCalls {
			next.CallsPerSecond = previous.CallsPerSecond
		}
		if request.KeepsBytes {
			next.BytesPerSecond = previous.BytesPerSecond
		}
		limits = slices.Delete(limits, index, index+1)
	}
	switch {
	case next.Weight == 0 && next.CallsPerSecond == 0 && next.BytesPerSecond == 0:
		return limits, next, nil
	case len(limits) >= maxLimitCount:
		return nil, nil, fserr.New(fserr.Invalid, "the cluster has the maximum of %d limits", maxLimitCount)
	default:
		return slices.Insert(limits, index, next), next, nil
	}
}

func checkLimit(limit *controlpb.Limit) error {
	switch {
	case limit == nil:
		return fserr.New(fserr.Invalid, "the request has no limit")
	case limit.Client != "" && limit.Uid != 0:
		return fserr.New(fserr.Invalid, "the limit names both client %q and user %d", limit.Client, limit.Uid)
	case strings.ContainsFunc(limit.Client, unicode.IsSpace):
		return fserr.New(fserr.Invalid, "client name %q contains white space", limit.Client)
	case limit.Uid == math.MaxUint32:
		return fserr.New(fserr.Invalid, "uid %d is invalid", limit.Uid)
	case limit.Weight != 0 && !(limit.Weight >= minWeight && limit.Weight <= maxWeight):
		return fserr.New(fserr.Invalid, "weight is %g, expected between %g and %d", limit.Weight, minWeight, maxWeight)
	case limit.BytesPerSecond != 0 && limit.BytesPerSecond < minBytesPerSecond:
		return fserr.New(fserr.Invalid, "the cap is %d bytes per second, expected at least %d",
			limit.BytesPerSecond, minBytesPerSecond)
	}
	return controlpb.CheckLength("client name", limit.Client)
}

// resource is what a cap counts.
type resource uint8

const (
	resourceCalls resource = iota
	resourceBytes
	resourceCount
)

func (r resource) String() string { return [...]string{"calls", "bytes"}[r] }

func (r resource) getCap(limit *controlpb.Limit) float64 {
	return float64([...]uint64{limit.GetCallsPerSecond(), limit.GetBytesPerSecond()}[r])
}

func (r resource) getUse(use *controlpb.LimitUse) *controlpb.CapUse {
	return [...]*controlpb.CapUse{use.GetCalls(), use.GetBytes()}[r]
}

func newUse(limit *controlpb.Limit) *controlpb.LimitUse {
	return &controlpb.LimitUse{Limit: limit, Calls: new(controlpb.CapUse), Bytes: new(controlpb.CapUse)}
}
