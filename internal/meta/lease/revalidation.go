package lease

import (
	"cmp"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Extend serves the call of that name, after a ReadIndex. It gives a client the long leases of an
// earlier leader back, so that thousands of clients do not read the same tree again. It
// also turns the short leases on an inode that has become stable into long ones.
func (l *Leader) Extend(request *leasepb.ExtendRequest) (*namespacepb.LeaseUpdate, error) {
	count := len(request.StaleInodes)
	if count != len(request.AttributeHashes) || count > leasepb.MaxRevalidatedInodes {
		return nil, fserr.New(fserr.Invalid, "%d stale_inodes and %d attribute_hashes, expected equal counts up to %d",
			count, len(request.AttributeHashes), leasepb.MaxRevalidatedInodes)
	}
	update := l.grantValues(request.Lease, func(o *offer) {
		if o.addUsedKey(request); count == 0 {
			return
		}
		stableCtimeNs := l.options.Machine.GetShardRecord().GetLongLeases().GetStableCtimeNs()
		// A transaction that expects a refusal places intents on entries without a change of the ctime.
		hasIntent := l.options.Machine.ListInodesWithIntents()
		for index, inode := range request.StaleInodes {
			if !hasIntent[ids.Inode(inode)] {
				candidate := unchangedInode{number: ids.Inode(inode), attributeHash: request.AttributeHashes[index]}
				o.addUnchangedInode(candidate, stableCtimeNs)
			}
		}
	})
	return cmp.Or(update, new(namespacepb.LeaseUpdate)), nil
}

type unchangedInode struct {
	number        ids.Inode
	attributeHash uint64
	// ctimeNs is 0 if the inode already has a stable key.
	ctimeNs int64
}

// addUnchangedInode offers an inode if its hash is current. Only the first client costs a read.
func (o *offer) addUnchangedInode(inode unchangedInode, stableCtimeNs int64) {
	if !o.table.isRevalidated(inode) {
		state := o.reader.ReadLeasableState(inode.number)
		if state == nil || !isStable(state.Attributes.CtimeNs, stableCtimeNs) ||
			leasepb.HashAttributes(state.Attributes) != inode.attributeHash || o.mayHaveOtherParent(state) {
			// The times in a directory lease may be outdated. With the current ones, a later call can succeed.
			o.addDirectory(inode.number, 0)
			return
		}
		inode.ctimeNs = state.Attributes.CtimeNs
	}
	o.unchangedInodes = append(o.unchangedInodes, inode)
}

// mayHaveOtherParent reports whether a copy of state with equal attributes can have another parent. The move of a
// frozen directory changes no attribute.
func (o *offer) mayHaveOtherParent(state *namespacepb.InodeState) bool {
	if state.Attributes.Seal == nil || !state.Attributes.IsDirectory() {
		return false
	}
	directory, err := o.reader.ReadInode(ids.Inode(state.Attributes.Inode))
	return err != nil || directory.MoveCount > 0
}

func (t *table) isRevalidated(inode unchangedInode) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	record := t.records[leasepb.MakeStableKey(inode.number)]
	return record != nil && record.attributeHash != 0 && record.attributeHash == inode.attributeHash
}

// grantUnchangedLocked returns the inodes whose stable keys it has granted.
func (o *offer) grantUnchangedLocked(lease heldLease) (granted []uint64) {
	t := o.table
	now := t.runtime.ReadMonotonicClock()
	for _, inode := range o.unchangedInodes {
		if t.isReadCurrentLocked(o.start, leasepb.MakeStateKey(inode.number), now) &&
			t.requestStableKeyLocked(inode.number, inode.ctimeNs) {
			t.addLeaseLocked(leasepb.MakeStableKey(inode.number), lease).attributeHash = inode.attributeHash
			granted = append(granted, uint64(inode.number))
		}
	}
	return granted
}
