package lease

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// Options configures a Leader.
type Options struct {
	Term uint64
	// Duration is that of a short lease, and 0 disables leases. The shard's record must have
	// a LeaseDurationNs at least as long before the first grant.
	Duration time.Duration
	// ContentionPeriod is how long a key must stay unchanged before its recalls stop counting
	// against further grants. The default is 5 s.
	ContentionPeriod time.Duration
	// PopularRequestCount is the number of requests for a directory's contents from which a lookup
	// in an ancestor prefetches them, and of the holders that make a path key popular. The default is 33.
	PopularRequestCount int
	// Machine has applied all entries of earlier terms to Database.
	Machine  *namespace.Machine
	Database pebble.Reader
	Runtime  Runtime
	// Propose logs a command in Term. It returns when the database shows the command's
	// effect, when the command cannot be applied, or when Term is over.
	Propose func(context.Context, *shardpb.Command) (*namespace.Result, error)
	// NotifyHolder reports that PollRecalls has a result for a holder. It must not block.
	NotifyHolder func(HolderID)
	// ObserveRecallWait, if not nil, gets the time that a command waited for recalls, if it did.
	ObserveRecallWait func(*shardpb.Command, time.Duration)
	LongLeases        LongLeaseOptions
	// Suspension belongs to the replica, and outlives the term.
	Suspension *SuspensionTimer
}

// Leader grants and revokes the leases of one shard for one term. It is safe for concurrent use.
type Leader struct {
	table
	options Options
	// predecessorExpiry is when the short leases of all earlier terms have expired.
	predecessorExpiry time.Duration
	// readerReturnTime is when the open readers of earlier terms have had time to take new leases.
	readerReturnTime  time.Duration
	inherited         inheritedLongLeases
	activeHolderCount atomic.Int32
	transfer          plannedTransfer
	loggedCommits     loggedCommits
}

// NewLeader starts the wait for the leases of earlier terms. Call its RunMaintenance about once a second.
func NewLeader(options Options) *Leader {
	options.PopularRequestCount = cmp.Or(options.PopularRequestCount, defaultPopularRequestCount)
	l := &Leader{options: options, table: table{
		runtime: options.Runtime, duration: options.Duration, notifyHolder: options.NotifyHolder,
		contentionPeriod: cmp.Or(options.ContentionPeriod, defaultContentionPeriod),
		holders:          make(map[HolderID]*holder), records: make(map[leasepb.Key]*keyRecord),
		grantedDuration: options.Duration, subtrees: make(map[ids.Inode]*subtree),
		stable:  stableInodes{recorded: make(map[ids.Inode]bool), refused: make(map[ids.Inode]bool)},
		popular: popularKeys{expiries: make(map[uint32]time.Duration)},
	}}
	l.stable.period = cmp.Or(options.LongLeases.StablePeriod, DefaultStablePeriod)
	l.popularInodes = popularInodes{options.PopularRequestCount, make(map[ids.Inode]popularInode)}
	// A freeze starts another leader in the same term.
	l.lastRegistration = options.Machine.GetShardRecord().GetFreezeCount() << registrationBits
	if l.isFormatSupported() {
		duration := time.Duration(options.Machine.GetShardRecord().LeaseDurationNs)
		l.predecessorExpiry = options.Runtime.ReadMonotonicClock() + duration
		if l.readerReturnTime = l.predecessorExpiry; 0 < duration && duration < l.duration {
			l.readerReturnTime += min(l.duration-duration, readerRenewalDelay)
		}
		l.inherited = l.findInheritedLongLeases()
	}
	return l
}

// isFormatSupported is false while a node of release 0.3.0, which would not wait for
// these leases, may become the leader.
func (l *Leader) isFormatSupported() bool {
	return version.Format(l.options.Machine.GetShardRecord().GetFormatVersion()) >= version.Format2
}

func (l *Leader) newReader() namespace.Reader {
	return l.options.Machine.NewReader(l.options.Database)
}

type requesterKey struct{}

// WithRequester returns a context whose proposals belong to the mutation that carried request.
func WithRequester(ctx context.Context, request *namespacepb.LeaseRequest) context.Context {
	return context.WithValue(ctx, requesterKey{}, request)
}

// GetRequester returns the argument of WithRequester, or nil.
func GetRequester(ctx context.Context) *namespacepb.LeaseRequest {
	request, _ := ctx.Value(requesterKey{}).(*namespacepb.LeaseRequest)
	return request
}

// Propose revokes the leases that command may outdate, and then calls Options.Propose.
// For a commit it also runs the two steps of readers.go. All commands of the term must pass through it.
func (l *Leader) Propose(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	keys := l.listChangedKeys(command)
	if len(keys) == 0 {
		result, err := l.options.Propose(ctx, command)
		if err == nil {
			l.announceAccesses(result.Accesses)
		}
		return result, err
	}
	// This wait blocks no key, because the holders of earlier terms get no extension.
	if err := l.waitUntil(ctx, l.predecessorExpiry); err != nil {
		return nil, err
	}
	request := GetRequester(ctx)
	r := &revocation{table: &l.table, requester: HolderID(request.GetHolder()), request: request}
	commit := getCommit(command)
	r.keepRequesterAsReader(command.GetMutation().GetRequest())
	r.queryReaders(commit)
	if err := l.revokeLeases(ctx, r, command, keys); err != nil {
		r.finish(false)
		return nil, err
	}
	result, err := l.logCommand(ctx, l.resolveModifyTime(r, command))
	r.finish(err != nil)
	if err == nil && commit != nil {
		err = l.announceSize(ctx, r.requester, result.Mutate.GetState())
	}
	return result, err
}

func (l *Leader) revokeLeases(ctx context.Context, r *revocation, command *shardpb.Command, keys []leasepb.Key) error {
	// The names are blocked before they are read, so ObserveResult reports any later target.
	reader := l.newReader()
	namedKeys, err := listNamedKeys(reader, keys, r.revokeKeys(keys))
	if err != nil {
		return err
	}
	keys = append(keys, namedKeys...)
	partitionKeys, err := listPartitionKeys(reader, keys)
	if err != nil {
		return err
	}
	r.revokeKeys(append(namedKeys, partitionKeys...))
	remove := command.GetMutation().GetRequest().GetRemove()
	if remove != nil && len(r.awaited) > 0 && !remove.IsDirectory {
		// A client that removes a file which another has used is usually cleaning up after it.
		r.recallEarly(listCleanupKeys(reader, ids.Inode(remove.Directory)))
	}
	start := l.runtime.ReadMonotonicClock()
	if err := r.waitForRecalls(ctx); err != nil {
		return err
	}
	if len(r.awaited) > 0 && l.options.ObserveRecallWait != nil {
		l.options.ObserveRecallWait(command, l.runtime.ReadMonotonicClock()-start)
	}
	return l.waitForInheritedLongLeases(ctx, append(keys, partitionKeys...))
}

func (l *Leader) waitUntil(ctx context.Context, deadline time.Duration) error {
	for now := l.runtime.ReadMonotonicClock(); now < deadline; now = l.runtime.ReadMonotonicClock() {
		if err := l.runtime.WaitForSignal(ctx, nil, deadline-now); err != nil {
			return err
		}
	}
	return nil
}

// ObserveResult records the entries that a command has placed. Call it with the result of each command that
// is applied during the term, before the database shows its effect.
func (l *Leader) ObserveResult(result *namespace.Result) {
	for _, replace := range result.Placements {
		l.recordPlacement(leasepb.MakeEntryKey(ids.Inode(replace.Directory), string(replace.Name)), replace.NewEntry)
	}
}

// RunMaintenance frees expired state, starts or stops long leases, and prepares a transfer. Calls must not overlap.
func (l *Leader) RunMaintenance(ctx context.Context) error {
	l.removeExpired()
	l.activeHolderCount.Store(int32(l.countActiveHolders()))
	return errors.Join(l.updateLongLeases(ctx), l.updateShortLeases(ctx))
}
