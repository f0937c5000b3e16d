package lease

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	// DefaultStablePeriod is how long an inode must be unchanged to get a long lease.
	DefaultStablePeriod = time.Minute
	// ManyHolders is the number of active holders from which a shard grants long leases.
	// Below it, the extensions of short leases cost its leader under 400 calls a second.
	ManyHolders = 256
	// stableCtimeSteps is how often per stable period the leader logs a later stable ctime.
	stableCtimeSteps = 6
)

// LongLeaseOptions configures long leases.
type LongLeaseOptions struct {
	// StablePeriod defaults to DefaultStablePeriod, and MinHolderCount to ManyHolders.
	StablePeriod   time.Duration
	MinHolderCount int
}

// SuspensionTimer records when a replica learned that no leader grants long leases. Those
// that exist expire within their duration from then, however many leaders follow.
type SuspensionTimer struct {
	// suspendedAt is a reading of the monotonic clock, or 0 while a leader may be granting.
	suspendedAt atomic.Int64
}

// ObserveRecord restarts the timer, or clears it if the shard grants long leases. Call it with the shard's
// record after the replica has loaded its state, and after each SetLongLeases command.
func (s *SuspensionTimer) ObserveRecord(shard *shardpb.ShardRecord, now time.Duration) {
	if shard.GetLongLeases().GetIsGranting() {
		now = 0
	}
	s.suspendedAt.Store(int64(now))
}

// isStable reports whether an inode can have a long lease. A new partition has the ctime 0.
func isStable(ctimeNs, stableCtimeNs int64) bool {
	return 0 < ctimeNs && ctimeNs <= stableCtimeNs
}

// inheritedLongLeases describes the long leases of earlier terms.
type inheritedLongLeases struct {
	stableCtimeNs    int64
	stableKeys       *shardpb.KeyFilter
	popularKeyHashes []uint32
	expiry           time.Duration
}

func (l *Leader) findInheritedLongLeases() inheritedLongLeases {
	logged := l.options.Machine.GetShardRecord().LongLeases
	suspendedAt := time.Duration(l.options.Suspension.suspendedAt.Load())
	return inheritedLongLeases{
		stableCtimeNs: logged.GetStableCtimeNs(), popularKeyHashes: logged.GetPopularKeyHashes(),
		stableKeys: logged.GetStableKeys(),
		expiry:     cmp.Or(suspendedAt, l.runtime.ReadMonotonicClock()) + time.Duration(logged.GetDurationNs()),
	}
}

// waitForInheritedLongLeases returns when no earlier term's long lease covers any of keys.
// An inode with a later ctime was changed by a command that revoked or outlasted those leases.
func (l *Leader) waitForInheritedLongLeases(ctx context.Context, keys []leasepb.Key) error {
	mayBeLeased := func(key leasepb.Key) bool {
		if containsKeyHash(l.inherited.popularKeyHashes, key) {
			return true
		}
		if !matchesStableKey(l.inherited.stableKeys, key.Inode) {
			return false
		}
		inode, err := l.newReader().ReadInode(key.Inode)
		if err != nil {
			return !errors.Is(err, syscall.ESTALE)
		}
		return isStable(inode.Attributes.CtimeNs, l.inherited.stableCtimeNs)
	}
	if l.runtime.ReadMonotonicClock() < l.inherited.expiry && slices.ContainsFunc(keys, mayBeLeased) {
		return l.waitUntil(ctx, l.inherited.expiry)
	}
	return nil
}

// updateLongLeases keeps the logged record at or above the long leases that may exist. Its
// stable ctime never decreases, because a revalidated lease becomes long when granting resumes.
func (l *Leader) updateLongLeases(ctx context.Context) error {
	logged := l.options.Machine.GetShardRecord().GetLongLeases()
	period := l.stable.period
	minHolderCount := cmp.Or(l.options.LongLeases.MinHolderCount, ManyHolders)
	if logged.GetIsGranting() {
		minHolderCount = (minHolderCount + 1) / 2
	}
	now := l.runtime.ReadMonotonicClock()
	// A term grants none while it waits for inherited ones, so that its failure does not restart that wait.
	shouldGrant := l.CountActiveHolders() >= minHolderCount && now >= l.inherited.expiry && !l.transfer.isPending(now)
	stableCtimeNs, hashes := logged.GetStableCtimeNs(), l.maintainPopularKeys(period)
	if latest := l.runtime.Now() - int64(period); latest > stableCtimeNs+int64(period/stableCtimeSteps) {
		stableCtimeNs = latest
	}
	var stableKeys *shardpb.KeyFilter
	if shouldGrant && version.Format(l.options.Machine.GetShardRecord().GetFormatVersion()) >= version.Format6 {
		stableKeys, stableCtimeNs = l.buildStableFilter(stableCtimeNs)
	}
	switch {
	case shouldGrant && (!logged.GetIsGranting() || stableCtimeNs != logged.StableCtimeNs ||
		!slices.Equal(hashes, logged.PopularKeyHashes) || !stableKeys.EqualVT(logged.StableKeys)):
		return l.logLongLeases(ctx, &shardpb.LongLeases{
			StableCtimeNs: stableCtimeNs, PopularKeyHashes: hashes, StableKeys: stableKeys, IsGranting: true,
			DurationNs: max(int64(LongDurationFactor*l.duration), logged.GetDurationNs()),
		})
	case shouldGrant:
		// A key may have become popular again while its hash was still logged.
		l.markLoggedKeys(hashes)
	case logged.GetIsGranting():
		l.suspendLongLeases()
		return l.logLongLeases(ctx, &shardpb.LongLeases{
			StableCtimeNs: logged.StableCtimeNs, PopularKeyHashes: logged.PopularKeyHashes,
			StableKeys: logged.StableKeys, DurationNs: logged.DurationNs,
		})
	case logged.GetDurationNs() > 0 && now >= l.findInheritedLongLeases().expiry:
		return l.logLongLeases(ctx, &shardpb.LongLeases{StableCtimeNs: logged.StableCtimeNs})
	}
	return nil
}

func (l *Leader) logLongLeases(ctx context.Context, record *shardpb.LongLeases) error {
	result, err := l.Propose(ctx, &shardpb.Command{Action: &shardpb.Command_SetLongLeases{SetLongLeases: record}})
	if err != nil {
		return err
	}
	if result.Err == nil && record.IsGranting {
		l.markLoggedKeys(record.PopularKeyHashes)
		l.allowLongLeases(record)
	}
	return result.Err
}

func (t *table) allowLongLeases(logged *shardpb.LongLeases) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stableCtimeNs, t.stable.grantable = logged.StableCtimeNs, logged.StableKeys
}

func (t *table) suspendLongLeases() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stableCtimeNs = 0
}
