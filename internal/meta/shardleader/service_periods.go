package shardleader

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A freeze ends a Leader as the end of its term does: its commands and reads fail from that entry on. The next
// Leader starts with an empty lease table and waits for the leases of its predecessor, on both shards of a split.

const frozenPollInterval = 5 * time.Millisecond

// servicePeriod is the part of a term between two freezes.
type servicePeriod struct {
	freezeCount uint64
	cancel      context.CancelFunc
}

// RunServicePeriods calls serve for each period of term in which the shard is not frozen, until ctx ends. serve
// must create a Leader, and return when its context ends.
func (r *Replica) RunServicePeriods(
	ctx context.Context, group RaftGroup, runtime Runtime, serve func(context.Context),
) {
	for isFirst := true; isFirst || runtime.Sleep(ctx, frozenPollInterval) == nil; isFirst = false {
		shard := r.GetShardRecord()
		if shard.IsFrozen() {
			continue
		}
		if !isFirst {
			// The record changes before the database shows the entry that has changed it.
			if _, err := group.ReadIndex(ctx); err != nil {
				continue
			}
		}
		periodCtx, cancel := context.WithCancel(ctx)
		r.period.Store(&servicePeriod{shard.GetFreezeCount(), cancel})
		if r.endOutdatedPeriod(); periodCtx.Err() == nil {
			serve(periodCtx)
		}
		cancel()
	}
}

func (r *Replica) endOutdatedPeriod() {
	if period := r.period.Load(); period != nil && period.freezeCount != r.GetShardRecord().GetFreezeCount() {
		period.cancel()
	}
}

// CheckServing fails with the kind Unavailable once the shard has been frozen. A call must discard its result then,
// because the keys that it has read may have been deleted (N8).
func (l *Leader) CheckServing() error {
	if l.initialRecord.IsFrozen() {
		return namespace.CheckServing(l.initialRecord, 0)
	}
	return namespace.CheckServing(l.replica.GetShardRecord(), l.initialRecord.GetFreezeCount())
}

// CheckOwnership fails with the kind Unavailable if a split has moved inode to another shard (N8).
func (l *Leader) CheckOwnership(inode ids.Inode) error {
	return namespace.CheckOwnership(l.replica.GetShardRecord(), inode)
}

// StartDrain makes the replica's leaders refuse the first intent of each transaction, so that a freeze can apply.
func (r *Replica) StartDrain() (stop func()) {
	r.drainCount.Add(1)
	return func() { r.drainCount.Add(-1) }
}

// refuseIntent returns nil unless command would place the first intent of a transaction on a draining shard. A
// wait instead of the refusal could block a transaction that has intents here.
func (r *Replica) refuseIntent(command *shardpb.Command) *namespace.Result {
	switch prepare := command.GetPrepare(); {
	case r.drainCount.Load() == 0:
		return nil
	case command.GetMutation().GetStaging() != nil:
		return &namespace.Result{MustRestart: true}
	case len(prepare.GetSteps()) > 0 && !r.HasIntent(prepare.Transaction):
		return &namespace.Result{Prepare: &shardpb.PrepareResponse{MustYield: true}}
	default:
		return nil
	}
}

// ShortenLeases is lease.Leader.PrepareTransfer for the current leader, if any.
func (r *Replica) ShortenLeases() (isComplete bool) {
	leases := r.servingLeases.Load()
	return leases == nil || leases.PrepareTransfer()
}

// AddWriteObserver makes observe receive the argument of each further ObserveWrites.
func (r *Replica) AddWriteObserver(observe func(batchRepresentation []byte)) (remove func()) {
	r.writeObservers.Store(&observe, nil)
	return func() { r.writeObservers.Delete(&observe) }
}

// ObserveWrites implements statestore.WriteObserver.
func (r *Replica) ObserveWrites(batchRepresentation []byte) {
	for observe := range r.writeObservers.Range {
		(*observe.(*func([]byte)))(batchRepresentation)
	}
}
