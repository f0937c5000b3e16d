package leasecache

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// getAttributes returns the attributes of the inode's state or, failing that, of its directory lease. If the
// inode still has them, it has not changed since an instant at which all of its values were leased.
func (l *inodeLeases) getAttributes() *namespacepb.Attributes {
	return cmp.Or(l.state.value, l.directory.value).GetAttributes()
}

// keepStaleInodes ends all leases, but keeps the values that a new registration may revalidate.
func (s *shardLeases) keepStaleInodes() {
	maps.DeleteFunc(s.inodes, func(_ ids.Inode, l *inodeLeases) bool { return !l.state.isLong && !l.directory.isLong })
	s.staleInodes, s.inodes = s.inodes, make(map[ids.Inode]*inodeLeases)
}

// takeRevalidationCandidates returns the stale inodes, and those whose short leases can become long.
func (s *shardLeases) takeRevalidationCandidates() map[ids.Inode]*inodeLeases {
	candidates := make(map[ids.Inode]*inodeLeases)
	if s.scannedStableCtimeNs != s.stableCtimeNs {
		s.scannedStableCtimeNs = s.stableCtimeNs
		for inode, leases := range s.inodes {
			if leases.hasShortGrant && leases.getAttributes().GetCtimeNs() <= s.stableCtimeNs {
				candidates[inode] = leases
			}
		}
	}
	maps.Copy(candidates, s.staleInodes)
	s.staleInodes = nil
	return candidates
}

// recordExpiredUse records that a caller needs a call because a lease among leases has expired.
func (s *shardLeases) recordExpiredUse(leases *inodeLeases, isLong bool) {
	if !isLong {
		s.expiredUseCtimeNs.Store(leases.getAttributes().GetCtimeNs())
	}
}

// requestRevalidationLocked requests an extension if a short lease that has just cost a call may become long. A client
// that uses a shard less often than once per lease makes no other Extend call.
func (c *Cache) requestRevalidationLocked(shard *shardLeases) {
	ctimeNs := shard.expiredUseCtimeNs.Swap(0)
	if 0 < ctimeNs && ctimeNs <= shard.stableCtimeNs && shard.scannedStableCtimeNs != shard.stableCtimeNs {
		c.requestExtension(shard, leasepb.Key{})
	}
}

// requestExtension does nothing if one is in progress. usedKey is a path key whose lease is short, or the zero key.
func (c *Cache) requestExtension(shard *shardLeases, usedKey leasepb.Key) {
	if shard.isExtensionRequested.Swap(true) {
		return
	}
	if usedKey.Kind != 0 && shard.stableCtimeNs != 0 {
		shard.usedKey.Store(usedKey.Encode())
	}
	c.options.RequestExtension(shard.group)
}

// BeginExtension is BeginCall for an Extend call, and returns its request too.
func (c *Cache) BeginExtension(group ids.GroupID) (CallStart, *leasepb.ExtendRequest) {
	callStart := c.BeginCall(group)
	c.mu.Lock()
	defer c.mu.Unlock()
	callStart.staleInodes = callStart.shard.takeRevalidationCandidates()
	request := &leasepb.ExtendRequest{Group: uint32(group), Lease: callStart.Request}
	request.UsedKey = callStart.shard.usedKey.Swap(nil)
	request.Lease.IncludesPopularNames = request.UsedKey != nil
	inodes := slices.Sorted(maps.Keys(callStart.staleInodes))
	for _, inode := range inodes[:min(len(inodes), leasepb.MaxRevalidatedInodes)] {
		hash := leasepb.HashAttributes(callStart.staleInodes[inode].getAttributes())
		request.StaleInodes = append(request.StaleInodes, uint64(inode))
		request.AttributeHashes = append(request.AttributeHashes, hash)
	}
	return callStart, request
}

// restoreInodes restores the leases of the inodes that update has revalidated. It needs no check for this
// client's own mutations, because they cannot suspend a stable key.
func (s *shardLeases) restoreInodes(callStart CallStart, update *namespacepb.LeaseUpdate) {
	for _, number := range update.RevalidatedInodes {
		inode := ids.Inode(number)
		leases := callStart.staleInodes[inode]
		if leases == nil || s.recalled.mayHaveEventAfter(leasepb.MakeStableKey(inode), update.Cursor.Sequence) {
			continue
		}
		leases.state.isLong, leases.directory.isLong = leases.state.value != nil, leases.directory.value != nil
		leases.isContentsLong, leases.hasShortGrant = true, false
		for name, leased := range leases.names {
			leased.isLong = true
			leases.names[name] = leased
		}
		s.inodes[inode] = leases
	}
}
