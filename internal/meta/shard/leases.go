package shard

import (
	"context"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// logLeaseDuration raises the logged lease duration to this node's, so that the next leader waits long enough (N5).
func (l *leader) logLeaseDuration(ctx context.Context) error {
	if l.GetShardRecord().GetLeaseDurationNs() >= int64(l.service.options.LeaseDuration) {
		return nil
	}
	setLeases := &shardpb.SetLeases{LeaseDurationNs: int64(l.service.options.LeaseDuration)}
	_, err := l.Execute(ctx, &shardpb.Command{Action: &shardpb.Command_SetLeases{SetLeases: setLeases}})
	return err
}

func (s *Service) getLeasePolicy() lease.Options {
	return lease.Options{
		Duration: s.options.LeaseDuration, LongLeases: s.options.LongLeases,
		NotifyHolder: s.recallPolls.wakePoll, ObserveRecallWait: s.metrics.observeRecallWait,
	}
}

// PrepareTransfer implements the field of multiraft.Options.
func (s *Service) PrepareTransfer(group ids.GroupID) (isReady bool) {
	l, err := s.getLeader(group)
	return err != nil || l.Leases.PrepareTransfer()
}

func (l *leader) extendLeases(ctx context.Context, request *leasepb.ExtendRequest) (*namespacepb.LeaseUpdate, error) {
	if err := l.ReadIndex(ctx); err != nil {
		return nil, err
	}
	return l.Leases.Extend(request)
}

// recallPolls has the PollRecalls calls that wait on this node.
type recallPolls struct {
	// signals maps a lease.HolderID to the chan struct{} of its latest call.
	signals sync.Map
}

func (p *recallPolls) wakePoll(holder lease.HolderID) {
	if signal, isWaiting := p.signals.Load(holder); isWaiting {
		watch.Notify(signal.(chan struct{}))
	}
}

func (s *Service) pollRecalls(
	ctx context.Context, request *leasepb.PollRecallsRequest,
) (*leasepb.PollRecallsResponse, error) {
	if request.Holder == 0 {
		return nil, fserr.New(fserr.Invalid, "holder is 0")
	}
	holder, signal := lease.HolderID(request.Holder), make(chan struct{}, 1)
	s.recallPolls.signals.Store(holder, signal)
	defer s.recallPolls.signals.CompareAndDelete(holder, signal)
	response := &leasepb.PollRecallsResponse{Updates: make(map[uint32]*namespacepb.LeaseUpdate)}
	for {
		for id, r := range s.replicas.Range {
			switch group, l := uint32(id.(ids.GroupID)), r.(*replica).leader.Load(); {
			case l == nil:
			case request.IsClosing:
				l.Leases.RemoveHolder(holder)
			default:
				if update := l.Leases.PollRecalls(holder, request.Acknowledged[group]); update != nil {
					response.Updates[group] = update
				}
			}
		}
		if request.IsClosing || len(response.Updates) > 0 {
			return response, nil
		}
		select {
		case <-signal:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
