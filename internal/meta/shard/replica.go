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
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/legacylease"
	"github.com/vulcan-fs/vulcan/internal/meta/lockqueue"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/reservation"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	recoveryInterval = time.Second
	// pollInterval paces the waits for the first cluster map and for a fence.
	pollInterval = 10 * time.Millisecond
	maxFenceWait = 5 * time.Second
	// maxClusterTimeWait is how long a leader that has just started waits for the
	// cluster time, before it serves with the time of its wall clock.
	maxClusterTimeWait = time.Second
)

// replica is this node's copy of one shard. It implements multiraft.Leader.
type replica struct {
	*namespace.Machine
	service             *Service
	group               *multiraft.Group
	longLeaseSuspension lease.SuspensionTimer
	// legacyLeases serves the clients of release 0.3.0.
	legacyLeases *legacylease.Table
	// leaseExpiries is nil unless a SetLeases command was applied since Load.
	leaseExpiries atomic.Pointer[leaseExpiries]
	// leader is not nil while this node leads the initialized shard.
	leader atomic.Pointer[leader]
}

// leader is a replica during one term of leadership. It implements txn.Log.
type leader struct {
	*replica
	term       uint64
	driver     *txn.Driver
	leases     *lease.Leader
	lockQueues *lockqueue.Queues
	readRate   readRate
	activity   directoryActivity

	partitionReads partitionReads

	reservations reservation.Table
	// remoteUsageFailure is when another shard last failed to report its usage, or nil.
	remoteUsageFailure atomic.Pointer[time.Time]
}

// Lead implements multiraft.Leader.
func (r *replica) Lead(ctx context.Context, term uint64) {
	l := &leader{replica: r, term: term, lockQueues: lockqueue.New(r.FindLockConflict)}
	r.legacyLeases.ObserveTerm(term, l.getLeaseRecord())
	runtime := systemRuntime{clock: r.service.options.Endpoint.Clock}
	l.leases = l.newLeaseLeader(runtime)
	l.driver = txn.NewDriver(txn.Options{
		Group: r.group.GetID(), Machine: r.Machine, Database: r.group.GetDB(), Log: l, Peers: r.service.peers, Runtime: runtime,
	})
	logger := r.service.options.Logger.With("shard", r.group.GetID(), "term", term)
	runtime.clock.WaitUntilSynchronized(ctx, maxClusterTimeWait)
	for err := l.beginTerm(ctx); err != nil; err = l.beginTerm(ctx) {
		logger.Debug("cannot serve the shard yet", "error", err)
		if !ctxtime.Sleep(ctx, pollInterval) {
			return
		}
	}
	r.leader.Store(l)
	defer r.leader.Store(nil)
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { l.runTimeRepair(ctx) })
	loops.Go(func() { l.runSplits(ctx) })
	loops.Go(func() { l.maintainLeases(ctx) })
	loops.Go(func() { r.legacyLeases.ShareKeys(ctx, term, l.logLeaseRecord) })
	for ctxtime.Sleep(ctx, recoveryInterval) {
		l.reservations.RemoveExpired(time.Now())
		if err := l.driver.Recover(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("transaction recovery is incomplete and will be repeated", "error", err)
		}
	}
}

// beginTerm logs what must precede the term's first call. Most terms need no entry.
func (l *leader) beginTerm(ctx context.Context) error {
	for l.GetShardRecord() == nil {
		if err := l.initialize(ctx); err != nil {
			return err
		}
	}
	return l.logLeaseDuration(ctx)
}

// initialize logs the shard's slots, so that applying commands needs no cluster map.
func (l *leader) initialize(ctx context.Context) error {
	router := l.service.options.Router
	if router.GetSlotGroup(ids.RootInode.Slot()) == ids.ControlGroup {
		return fserr.New(fserr.Unavailable, "the cluster map is not known")
	}
	bitmap := shardpb.MakeSlotBitmap(func(slot ids.Slot) bool { return router.GetSlotGroup(slot) == l.group.GetID() })
	_, err := l.Propose(ctx, shardpb.MakeInitialize(bitmap, router.GetClusterVersion()))
	return err
}

// Propose implements txn.Log.
func (l *leader) Propose(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	return l.leases.Propose(ctx, command)
}

// appendCommand is lease.Options.Propose. It ignores the end of ctx, and returns when the
// command is applied or the term is over: a revocation must last until then,
// and a caller that cancels must not leave its transaction in doubt.
func (l *leader) appendCommand(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	encoded, err := l.EncodeCommand(command, l.service.options.Endpoint.Clock.Now())
	if err != nil {
		return nil, err
	}
	result, err := l.group.ProposeInTerm(context.WithoutCancel(ctx), l.term, encoded)
	if err != nil {
		return nil, err
	}
	return result.(*namespace.Result), nil
}

// execute proposes a command that no intent can block.
func (l *leader) execute(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	result, err := l.Propose(ctx, command)
	if err != nil {
		return nil, err
	}
	return result, result.Err
}

// ReadIndex implements txn.Log.
func (l *leader) ReadIndex(ctx context.Context) error {
	term, err := l.group.ReadIndex(ctx)
	if err == nil && term != l.term {
		return fserr.New(fserr.NotLeader, "term %d of shard %d was superseded by term %d", l.term, l.group.GetID(), term)
	}
	return err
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
