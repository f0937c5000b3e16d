// Package ids defines the identifiers that every layer shares. Each has its
// own type, so that one kind of number cannot be passed as another.
package ids

// Slot is one of the SlotCount partitions of the namespace. The cluster map
// assigns each slot to a shard.
type Slot uint16

const (
	slotBits = 12

	// SlotCount is the number of slots. It is part of the on-disk format.
	SlotCount = 1 << slotBits
)

// Inode is an inode number: a per-slot counter in the high 52 bits and the
// slot in the low 12 bits. A number is never reused, and 0 is not an inode.
type Inode uint64

// RootInode is the root directory, MakeInode(1, 0).
const RootInode Inode = 1

// MakeInode returns the inode number with the given slot and counter.
// Allocated counters start at 1.
func MakeInode(slot Slot, counter uint64) Inode {
	return Inode(counter<<slotBits | uint64(slot))
}

// Slot returns the slot that stores the inode and, for a directory, its entries.
func (inode Inode) Slot() Slot {
	return Slot(inode % SlotCount)
}

// GroupID identifies a Raft group: ControlGroup, or a namespace shard from 1 up.
type GroupID uint32

// ControlGroup holds the cluster map, the sessions and the GC epoch.
const ControlGroup GroupID = 0

// NodeID identifies a metadata node or a storage node. 0 is not a node.
type NodeID uint32

// SessionID identifies a client session, which is also its upload lease.
// An id is never reused, and 0 is not a session.
type SessionID uint64

// Epoch is a value of the garbage collector's logical clock. The stamp of a
// block, the fence of a shard and the horizon of a cycle are epochs.
type Epoch uint64

// FirstEpoch is the epoch at which the control group and every shard start. A
// shard that started lower would retire versions below the first fence.
const FirstEpoch Epoch = 1

// MapVersion orders the versions of the cluster map.
type MapVersion uint64
