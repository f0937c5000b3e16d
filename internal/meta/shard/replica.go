package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/lockqueue"
	"github.com/vulcan-fs/vulcan/internal/meta/reservation"
	"github.com/vulcan-fs/vulcan/internal/meta/shardleader"
	"github.com/vulcan-fs/vulcan/internal/meta/shardsplit"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
)

const (
	recoveryInterval = time.Second
	// pollInterval paces the wait for a fence.
	pollInterval = 10 * time.Millisecond
	maxFenceWait = 5 * time.Second
	// maxClusterTimeWait is how long a leader that has just started waits for the
	// cluster time, before it serves with the time of its wall clock.
	maxClusterTimeWait = time.Second
)

// replica is this node's copy of one shard. It implements multiraft.Leader.
type replica struct {
	*shardleader.Replica
	service *Service
	group   *multiraft.Group
	// leader is not nil while this node leads the initialized shard.
	leader atomic.Pointer[leader]
	// splitSource is not nil while this node leads the shard's Raft group.
	splitSource atomic.Pointer[shardsplit.Source]
}

// leader is a replica during one term of leadership.
type leader struct {
	*replica
	*shardleader.Leader
	term         uint64
	lockQueues   *lockqueue.Queues
	closeNotices *lockqueue.CloseNotices
	readRate     readRate
	activity     directoryActivity
	subtrees     subtreeSizes

	partitionReads partitionReads
	accesses       accessBatcher

	reservations reservation.Table
	// remoteUsageFailures maps an ids.GroupID to the time.Time at which it last failed to report its usage.
	remoteUsageFailures sync.Map
}

// Lead implements multiraft.Leader.
func (r *replica) Lead(ctx context.Context, term uint64) {
	runtime := systemRuntime{clock: r.service.options.Endpoint.Clock}
	runtime.RunConcurrently(
		func() {
			r.RunServicePeriods(ctx, r.group, runtime, func(ctx context.Context) { r.serve(ctx, term, runtime) })
		},
		func() { r.runSplitSource(ctx, term, runtime) },
	)
}

// serve runs one leader, until the end of its term or a freeze ends ctx.
func (r *replica) serve(ctx context.Context, term uint64, runtime systemRuntime) {
	l := &leader{replica: r, term: term, lockQueues: lockqueue.New(r.FindLockConflict)}
	l.Leader = r.NewLeader(shardleader.Options{
		Term: term, Database: r.group.GetDB(), Log: r.NewTermLog(r.group, term, runtime.Now),
		Peers: r.service.peers, Runtime: runtime, Leases: r.service.getLeasePolicy(),
		Logger: r.service.options.Logger.With("shard", r.group.GetID(), "term", term),
	})
	runtime.clock.WaitUntilSynchronized(ctx, maxClusterTimeWait)
	if l.BeginTerm(ctx, r.service.options.Router, l.logLeaseDuration) != nil {
		return
	}
	l.closeNotices = lockqueue.NewCloseNotices()
	r.leader.Store(l)
	defer r.leader.Store(nil)
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { l.runTimeRepair(ctx) })
	loops.Go(func() { l.runSplits(ctx) })
	loops.Go(func() { l.RunMaintenance(ctx, recoveryInterval, recoveryInterval) })
	for ctxtime.Sleep(ctx, recoveryInterval) {
		l.reservations.RemoveExpired(time.Now())
		l.closeNotices.RemoveExpired(time.Now())
	}
}

func (r *replica) scanMarks(ctx context.Context, minimumFence ids.Epoch, visit func(hash block.Hash) error) error {
	for deadline := time.Now().Add(maxFenceWait); ; {
		isStarted := false
		snapshot := r.group.GetDB().NewSnapshot()
		err := r.ScanMarks(snapshot, minimumFence, func(hash block.Hash) error {
			isStarted = true
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(hash)
		})
		if closeErr := snapshot.Close(); closeErr != nil {
			return closeErr
		}
		if isStarted || !fserr.Is(err, fserr.Unavailable) || time.Now().After(deadline) {
			return err
		}
		if !ctxtime.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}
