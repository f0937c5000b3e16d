package shardleader

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const beginRetryInterval = 10 * time.Millisecond

// Runtime supplies time, randomness and concurrency.
type Runtime interface {
	txn.Runtime
	lease.Runtime
}

// ClusterMap supplies the slots and the format of a new shard.
type ClusterMap interface {
	// GetSlotGroup returns ids.ControlGroup for every slot until the whole map is known.
	GetSlotGroup(slot ids.Slot) ids.GroupID
	GetClusterVersion() version.Format
	// IsCreatedBySplit is valid for a shard to which GetSlotGroup has assigned a slot.
	IsCreatedBySplit(shard ids.GroupID) bool
}

// Options configures a Leader.
type Options struct {
	Term     uint64
	Database *pebble.DB
	// Log accepts commands only in Term. Its Propose must behave as lease.Options.Propose requires.
	Log     txn.Log
	Peers   txn.Peers
	Runtime Runtime
	Logger  *slog.Logger
	// Leases has the lease policy. NewLeader sets its Term, Machine, Database, Runtime, Propose and Suspension.
	Leases lease.Options
}

// Leader serves a shard for one term. It implements txn.Log, and is safe for concurrent use.
type Leader struct {
	Driver *txn.Driver
	Leases *lease.Leader

	replica *Replica
	options Options
	// initialRecord is nil if the shard was not initialized.
	initialRecord *shardpb.ShardRecord
}

// NewLeader returns the leader of a term. r must have applied all entries of earlier terms.
// BeginTerm must succeed before the leader grants a lease.
func (r *Replica) NewLeader(options Options) *Leader {
	leases, shard := options.Leases, r.GetShardRecord()
	leases.Term, leases.Machine, leases.Database = options.Term, r.Machine, options.Database
	leases.Runtime, leases.Propose, leases.Suspension = options.Runtime, options.Log.Propose, &r.longLeaseSuspension
	l := &Leader{Leases: lease.NewLeader(leases), replica: r, options: options, initialRecord: shard}
	l.Driver = txn.NewDriver(txn.Options{
		Group: r.group, Machine: r.Machine, Database: options.Database,
		Log: l, Peers: options.Peers, Runtime: options.Runtime,
	})
	return l
}

// Propose implements txn.Log. It first recalls the leases that command would make stale.
func (l *Leader) Propose(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	if refusal := l.replica.refuseIntent(command); refusal != nil {
		return refusal, nil
	}
	return l.Leases.Propose(ctx, command)
}

// ReadIndex implements txn.Log.
func (l *Leader) ReadIndex(ctx context.Context) error {
	return l.options.Log.ReadIndex(ctx)
}

// Execute proposes a command that no intent can block, and also returns the error of its result.
func (l *Leader) Execute(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	result, err := l.Propose(ctx, command)
	if err != nil {
		return nil, err
	}
	return result, result.Err
}

// BeginTerm logs what must precede the term's first call, and retries until ctx ends. Most terms
// need no entry. logLeaseDuration must raise the shard's LeaseDurationNs to Options.Leases.Duration.
func (l *Leader) BeginTerm(
	ctx context.Context, cluster ClusterMap, logLeaseDuration func(context.Context) error,
) error {
	for {
		err := l.initializeShard(ctx, cluster)
		if err == nil {
			err = l.CheckServing()
		}
		if err == nil {
			err = logLeaseDuration(ctx)
		}
		if err == nil {
			l.replica.servingLeases.Store(l.Leases)
			return nil
		}
		l.options.Logger.Debug("cannot serve the shard yet", "error", err)
		if err := l.options.Runtime.Sleep(ctx, beginRetryInterval); err != nil {
			return err
		}
	}
}

// initializeShard logs the slots of a new shard, so that applying commands needs no cluster map.
func (l *Leader) initializeShard(ctx context.Context, cluster ClusterMap) error {
	getSlotGroup := cluster.GetSlotGroup
	for l.replica.GetShardRecord() == nil {
		if getSlotGroup(ids.RootInode.Slot()) == ids.ControlGroup {
			return fserr.New(fserr.Unavailable, "the cluster map is not known")
		}
		bitmap := shardpb.MakeSlotBitmap(func(slot ids.Slot) bool { return getSlotGroup(slot) == l.replica.group })
		if !slices.ContainsFunc(bitmap, func(bits byte) bool { return bits != 0 }) {
			return fserr.New(fserr.Unavailable, "the split that creates the shard is not committed")
		}
		// A target takes its slots from its import. If a lost disk has undone that, it must claim none, so that
		// the recovery and GC stop instead of treating the files of those slots as deleted.
		if cluster.IsCreatedBySplit(l.replica.group) {
			clear(bitmap)
		}
		if _, err := l.Propose(ctx, shardpb.MakeInitialize(bitmap, cluster.GetClusterVersion())); err != nil {
			return err
		}
	}
	return nil
}

// RunMaintenance recovers transactions every recoveryInterval and maintains the leases every
// leaseInterval. It returns when ctx, which must last for the whole term, ends.
func (l *Leader) RunMaintenance(ctx context.Context, recoveryInterval, leaseInterval time.Duration) {
	defer l.replica.servingLeases.CompareAndSwap(l.Leases, nil)
	l.options.Runtime.RunConcurrently(
		func() { l.recoverTransactions(ctx, recoveryInterval) },
		func() { l.maintainLeases(ctx, leaseInterval) },
	)
}

func (l *Leader) recoverTransactions(ctx context.Context, interval time.Duration) {
	for l.options.Runtime.Sleep(ctx, interval) == nil {
		if err := l.Driver.Recover(ctx); err != nil && ctx.Err() == nil {
			l.options.Logger.Warn("transaction recovery is incomplete and will be repeated", "error", err)
		}
	}
}

// maintainLeases starts immediately, because the end of the inherited long leases counts from its first pass.
func (l *Leader) maintainLeases(ctx context.Context, interval time.Duration) {
	for isLeading := true; isLeading; isLeading = l.options.Runtime.Sleep(ctx, interval) == nil {
		if err := l.Leases.RunMaintenance(ctx); err != nil {
			l.options.Logger.Debug("cannot log the long leases", "error", err)
		}
	}
}
