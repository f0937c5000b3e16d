package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// Nearly all inodes are stable, and few have a long lease. So that a new leader delays only the changes of
// those, a stable inode gets short leases until the hash of its stable key is logged.

// maxStableKeyHashes bounds the logged filter to 64 KiB. With more, every stable inode may have a long lease.
const maxStableKeyHashes = 1 << 14

// stableInodes decides which stable keys a table may grant. table.mu guards it.
type stableInodes struct {
	// grantable is a subset of both the logged filter and any that is being logged. nil allows all inodes.
	grantable *shardpb.KeyFilter
	// recorded has the inodes whose stable keys have a record. A record outlasts all leases on its key.
	recorded map[ids.Inode]bool
	// refused has the inodes that grantable has excluded since the last filter was built.
	refused map[ids.Inode]bool
	// period is LongLeaseOptions.StablePeriod.
	period time.Duration
}

func matchesStableKey(filter *shardpb.KeyFilter, inode ids.Inode) bool {
	return filter == nil || containsKeyHash(filter.Hashes, leasepb.MakeStableKey(inode))
}

// requestStableKeyLocked reports whether the stable key of inode may be granted. If not, and if ctimeNs is a stable
// period old, the next filter includes it.
func (t *table) requestStableKeyLocked(inode ids.Inode, ctimeNs int64) bool {
	s := &t.stable
	isGrantable := matchesStableKey(s.grantable, inode)
	if !isGrantable && len(s.refused) <= maxStableKeyHashes && ctimeNs <= t.runtime.Now()-int64(s.period) {
		s.refused[inode] = true
	}
	return isGrantable
}

// buildStableFilter returns the filter to log next, and stableCtimeNs raised to cover its popular inodes. From now on,
// the table grants no stable key outside the filter.
func (t *table) buildStableFilter(stableCtimeNs int64) (_ *shardpb.KeyFilter, raisedCtimeNs int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := &t.stable
	defer clear(s.refused)
	popular, popularCtimeNs := t.listPopularInodesLocked(s.period / popularPeriodDivisor)
	for _, inode := range popular {
		s.refused[inode] = true
	}
	if len(s.recorded)+len(s.refused) > maxStableKeyHashes {
		return nil, stableCtimeNs
	}
	if popularCtimeNs != 0 {
		// Any change of the bound makes the clients revalidate their short leases.
		stableCtimeNs = max(stableCtimeNs+1, popularCtimeNs)
	}
	var hashes []uint32
	for _, inode := range slices.AppendSeq(slices.Collect(maps.Keys(s.recorded)), maps.Keys(s.refused)) {
		hashes = append(hashes, leasepb.MakeStableKey(inode).Hash())
	}
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	s.grantable = &shardpb.KeyFilter{Hashes: slices.DeleteFunc(slices.Clone(hashes), func(hash uint32) bool {
		_, isFound := slices.BinarySearch(s.grantable.GetHashes(), hash)
		return s.grantable != nil && !isFound
	})}
	return &shardpb.KeyFilter{Hashes: hashes}, stableCtimeNs
}
