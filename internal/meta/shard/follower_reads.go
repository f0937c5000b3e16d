package shard

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// errReadIsRecorded is the result of a followerRead for which lease.IsReadRecorded is true.
var errReadIsRecorded = errors.New("the leader records the readers of this file")

// ObserveFollowerRead implements the field of multiraft.Options.
func (s *Service) ObserveFollowerRead(group ids.GroupID) {
	if l, err := s.getLeaderForRecovery(group); err == nil {
		l.Leases.RecordUnknownReaders()
	}
}

// followerRead reads from a follower's state.
type followerRead[Request, Response any] func(r *replica, request *Request) (*Response, error)

// registerVoterRead is register for a read that a follower serves too, if the
// request allows that.
func registerVoterRead[Request, Response any, Pointer namespacepb.VoterRead[Request]](
	s *Service, name string, method *rpc.Method[Request, Response], getGroup route[Request],
	lead handler[Request, Response], follow followerRead[Request, Response],
) {
	serveOnLeader := bindToLeader(s, name, getGroup, lead)
	latency := s.metrics.followerReadSeconds.WithLabelValues(name)
	serve := func(ctx context.Context, request *Request) (*Response, error) {
		options := Pointer(request).GetOptions()
		if !options.GetAllowsFollower() {
			return serveOnLeader(ctx, request)
		}
		to := getGroup(s, request)
		r, err := s.getReplica(to.group)
		if err != nil || r.leader.Load() != nil {
			return serveOnLeader(ctx, request)
		}
		start := time.Now()
		response, needsLeader, err := readOnFollower(ctx, r, to, follow, request)
		latency.Observe(time.Since(start).Seconds())
		if !needsLeader {
			return response, cmp.Or(r.checkCachingSession(options), err)
		}
		// Calls from one node share a connection, so they cost the leader less than a redirect.
		options.AllowsFollower = false
		return leaderclient.Call(ctx, s.peers.router, r.group.GetID(), method, request)
	}
	method.Handle(s.options.Endpoint.Server, withholdSplitStates[Request, Response, Pointer](serve))
}

// readOnFollower performs a linearizable read (N2). It leaves intents and empty files to the leader,
// and inconsistent records too: a snapshot may replace the state during the read.
func readOnFollower[Request, Response any](
	ctx context.Context, r *replica, to destination, read followerRead[Request, Response], request *Request,
) (response *Response, needsLeader bool, err error) {
	term, err := r.group.ReadIndexOnVoter(ctx)
	if err != nil {
		return nil, false, err
	}
	shard := r.GetShardRecord()
	if shard == nil || shard.IsFrozen() || to.checkOwnership(shard) != nil || r.checkRecovered(term) != nil {
		return nil, true, nil
	}
	response, err = read(r, request)
	if status := r.group.GetStatus(); !status.HasReplica || status.Term != term {
		return nil, false, fserr.New(fserr.Unavailable, "term %d of shard %d ended during the call",
			term, r.group.GetID())
	}
	if err := namespace.CheckServing(r.GetShardRecord(), shard.FreezeCount); err != nil {
		return nil, false, err
	}
	needsLeader = namespace.IsIntentError(err) || fserr.Is(err, fserr.Corrupt) || errors.Is(err, errReadIsRecorded)
	return response, needsLeader, convertTableDamage(err)
}

func (r *replica) lookupOnFollower(request *namespacepb.LookupRequest) (*namespacepb.LookupResponse, error) {
	response, err := r.NewReader(r.group.GetDB()).Lookup(request)
	return response, cmp.Or(err, r.finishFollowerRead(response.GetState()))
}

func (r *replica) getInodeOnFollower(request *namespacepb.GetInodeRequest) (*namespacepb.GetInodeResponse, error) {
	state, err := r.NewReader(r.group.GetDB()).GetInode(ids.Inode(request.Inode))
	return &namespacepb.GetInodeResponse{State: state}, cmp.Or(err, r.finishFollowerRead(state))
}

// finishFollowerRead prepares state, which may be nil, for a response.
func (r *replica) finishFollowerRead(state *namespacepb.InodeState) error {
	if lease.IsReadRecorded(state.GetAttributes()) {
		return errReadIsRecorded
	}
	r.grantGrowth(state)
	return nil
}

func (r *replica) readDirectoryOnFollower(
	request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	return r.NewReader(r.group.GetDB()).ReadDirectory(request)
}
