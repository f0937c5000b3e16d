package control

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/limits"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func (l *leader) setLimit(ctx context.Context, request *controlpb.SetLimitRequest) (*controlpb.Limit, error) {
	// The name in a limit must be known, because a misspelled one would have no effect.
	limit := request.GetLimit()
	isRemoval := limit.GetWeight() == 0 && limit.GetCallsPerSecond() == 0 && limit.GetBytesPerSecond() == 0
	if name := limit.GetClient(); name != "" && !isRemoval && !l.isNameKnown(name) {
		if err := l.confirmLeadership(ctx); err != nil {
			return nil, err
		}
		return nil, fserr.New(fserr.NotFound, "the cluster has seen no certificate with the name %q", name)
	}
	var result *controlpb.Limit
	err := l.editMap(ctx, func(editor *membership.Editor) error {
		if editor.Next.GetClusterVersion() < version.Format6 {
			return fserr.New(fserr.Invalid, "limits need cluster version %d; upgrade all nodes first", version.Format6)
		}
		next, changed, err := limits.ApplyRequest(editor.Next.Limits, request)
		if err == nil {
			editor.Next.Limits, editor.IsChanged, result = next, true, changed
		}
		return err
	})
	return result, err
}

func (l *leader) listLimits(
	ctx context.Context, _ *controlpb.ListLimitsRequest,
) (*controlpb.ListLimitsResponse, error) {
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return &controlpb.ListLimitsResponse{Uses: l.capDivider.ListUses(l.getMap().GetLimits())}, nil
}

func (l *leader) shareLimits(
	_ context.Context, request *controlpb.ShareLimitsRequest,
) (*controlpb.ShareLimitsResponse, error) {
	return l.capDivider.ShareLimits(l.getMap().GetLimits(), request), nil
}
