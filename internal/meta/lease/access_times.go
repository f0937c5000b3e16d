package lease

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// announceAccesses tells the holders of inodes their new atimes. A client can extend a lease indefinitely, and a
// purge on it would otherwise delete a file that others read daily. The notice is a part of the holder's next reply:
// the lease stays valid, and nothing waits for it.
func (t *table) announceAccesses(accesses []*namespacepb.InodeAccess) {
	for _, access := range accesses {
		t.announceAccess(access)
	}
}

func (t *table) announceAccess(access *namespacepb.InodeAccess) {
	t.mu.Lock()
	defer t.mu.Unlock()
	inode, now := ids.Inode(access.Inode), t.runtime.ReadMonotonicClock()
	// A read in progress may have the old atime, and its holder is not recorded yet.
	t.releasedAt[getStripeIndex(leasepb.MakeStateKey(inode))] = t.releaseCount.Add(1)
	if record := t.records[leasepb.MakeStableKey(inode)]; record != nil {
		record.attributeHash = 0 // It covers the atime.
	}
	notice := &namespacepb.LeaseKey{Inode: access.Inode, Kind: uint32(leasepb.KindAccessTime), Access: access}
	for _, h := range t.findInodeHoldersLocked(inode) {
		if len(h.recalls) >= maxUnacknowledgedRecalls && now >= h.getLatestExpiry() {
			t.removeHolderLocked(h)
		} else {
			heldLease{holder: h}.addRecall(notice, false)
		}
	}
}

// findInodeHoldersLocked returns the holders that may have the attributes of inode.
func (t *table) findInodeHoldersLocked(inode ids.Inode) map[HolderID]*holder {
	holders := make(map[HolderID]*holder)
	for _, key := range append(listInodeKeys(inode), leasepb.MakeStableKey(inode)) {
		record := t.records[key]
		if record == nil {
			continue
		}
		if record.isBroadcast {
			return t.holders
		}
		for _, lease := range record.holders {
			if !lease.holder.isRemoved {
				holders[lease.holder.id] = lease.holder
			}
		}
	}
	return holders
}
