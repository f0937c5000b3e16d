package fuse

import (
	"math"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// lockOwner is a process for an fcntl lock, and an open file description for a
// flock lock or an open file description lock.
type lockOwner struct {
	class namespacepb.LockClass
	id    uint64
}

// heldLock records that an owner may hold locks. The shard has the exact ranges.
type heldLock struct {
	// handle made the owner's last lock call. Its release ends the locks.
	handle *fileHandle
	// Every locked byte is in [start, end].
	start, end uint64
}

func (owner lockOwner) newLock(lockType namespacepb.LockType) *namespacepb.Lock {
	return &namespacepb.Lock{Owner: owner.id, Class: owner.class, Type: lockType, End: math.MaxInt64}
}

func (i *inode) getHeldLock(owner lockOwner) *heldLock {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.locks[owner]
}

// recordLock adds lock to the record of owner. The caller holds lockMu.
func (i *inode) recordLock(h *fileHandle, owner lockOwner, lock *namespacepb.Lock) {
	i.mu.Lock()
	defer i.mu.Unlock()
	held := &heldLock{handle: h, start: lock.Start, end: lock.End}
	if previous := i.locks[owner]; previous != nil {
		held.start, held.end = min(held.start, previous.start), max(held.end, previous.end)
	}
	if i.locks == nil {
		i.locks = make(map[lockOwner]*heldLock)
	}
	i.locks[owner] = held
}

// forgetLock deletes the record of owner. The caller holds lockMu.
func (i *inode) forgetLock(owner lockOwner) {
	i.mu.Lock()
	defer i.mu.Unlock()
	delete(i.locks, owner)
	for _, w := range i.copies {
		if !w.status.Dirty && !i.hasLockOn(w) {
			w.lockSession = 0
		}
	}
}

// hasLockOn reports whether a handle of w holds a lock. The caller holds mu.
func (i *inode) hasLockOn(w *workingCopy) bool {
	for _, held := range i.locks {
		if held.handle != nil && held.handle.node.workingCopy == w {
			return true
		}
	}
	return false
}
