package leasecache

import (
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// getStableAttributes returns nil unless the inode has a long lease. Any change of the inode
// recalls that, so all of its values belong to the returned attributes.
func (l *inodeLeases) getStableAttributes() *namespacepb.Attributes {
	for _, leased := range [...]leasedState{l.state, l.directory} {
		if leased.isLong {
			return leased.value.Attributes
		}
	}
	return nil
}

// keepStaleInodes ends all leases, but keeps the values that a new registration may revalidate.
func (s *shardLeases) keepStaleInodes() {
	maps.DeleteFunc(s.inodes, func(_ ids.Inode, leases *inodeLeases) bool { return leases.getStableAttributes() == nil })
	s.staleInodes, s.inodes = s.inodes, make(map[ids.Inode]*inodeLeases)
}

// BeginExtension is BeginCall for an Extend call, and returns its request too.
func (c *Cache) BeginExtension(group ids.GroupID) (Ticket, *leasepb.ExtendRequest) {
	ticket := c.BeginCall(group)
	c.mu.Lock()
	ticket.staleInodes, ticket.shard.staleInodes = ticket.shard.staleInodes, nil
	c.mu.Unlock()
	request := &leasepb.ExtendRequest{Group: uint32(group), Lease: ticket.Request}
	inodes := slices.Sorted(maps.Keys(ticket.staleInodes))
	for _, inode := range inodes[:min(len(inodes), leasepb.MaxRevalidatedInodes)] {
		hash := leasepb.HashAttributes(ticket.staleInodes[inode].getStableAttributes())
		request.StaleInodes = append(request.StaleInodes, uint64(inode))
		request.AttributeHashes = append(request.AttributeHashes, hash)
	}
	return ticket, request
}

// restoreInodes needs no check for this client's own mutations, because they cannot suspend a stable key.
func (s *shardLeases) restoreInodes(ticket Ticket, update *namespacepb.LeaseUpdate) {
	for _, number := range update.RevalidatedInodes {
		inode := ids.Inode(number)
		isRecalled := s.recalled.mayHaveEventAfter(leasepb.MakeStableKey(inode), update.Cursor.Sequence)
		if leases := ticket.staleInodes[inode]; leases != nil && !isRecalled {
			s.inodes[inode] = leases
		}
	}
}
