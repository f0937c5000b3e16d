// Package locallocks keeps the fcntl locks of a file whose bytes exist on one mount only. No shard knows them.
package locallocks

import (
	"context"
	"slices"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Table has the locks of one file. The zero value is empty.
type Table struct {
	mu    sync.Mutex
	locks []heldLock
	// changed is nil unless a call waits. The next change of locks closes it.
	changed chan struct{}
}

// heldLock covers the bytes from start through end.
type heldLock struct {
	owner, start, end uint64
	lockType          namespacepb.LockType
	pid               uint32
	handle            any
}

// FindConflict returns a lock that conflicts with lock, or nil.
func (t *Table) FindConflict(lock *namespacepb.Lock) *namespacepb.Lock {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.findConflictLocked(lock)
}

func (t *Table) findConflictLocked(lock *namespacepb.Lock) *namespacepb.Lock {
	const exclusive = namespacepb.LockType_LOCK_TYPE_EXCLUSIVE
	if lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK {
		return nil
	}
	for _, held := range t.locks {
		if held.owner != lock.Owner && held.start <= lock.End && lock.Start <= held.end &&
			(held.lockType == exclusive || lock.Type == exclusive) {
			return &namespacepb.Lock{Type: held.lockType, Start: held.start, End: held.end, Pid: held.pid}
		}
	}
	return nil
}

// SetLock takes, converts or releases lock through handle. After a conflict it waits until the context of beginWait
// ends, and then fails with EINTR. If beginWait is nil, it fails with EAGAIN.
func (t *Table) SetLock(
	handle any, lock *namespacepb.Lock, beginWait func() (context.Context, context.CancelFunc),
) error {
	changed := t.tryLock(handle, lock)
	if changed == nil {
		return nil
	}
	if beginWait == nil {
		return syscall.EAGAIN
	}
	ctx, cancel := beginWait()
	defer cancel()
	for ; changed != nil; changed = t.tryLock(handle, lock) {
		select {
		case <-changed:
		case <-ctx.Done():
			return syscall.EINTR
		}
	}
	return nil
}

// tryLock returns nil if it has applied lock, and otherwise the channel of the next change.
func (t *Table) tryLock(handle any, lock *namespacepb.Lock) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.findConflictLocked(lock) != nil {
		if t.changed == nil {
			t.changed = make(chan struct{})
		}
		return t.changed
	}
	var kept []heldLock
	for _, held := range t.locks {
		if held.owner != lock.Owner || held.end < lock.Start || lock.End < held.start {
			kept = append(kept, held)
			continue
		}
		if before := held; held.start < lock.Start {
			before.end = lock.Start - 1
			kept = append(kept, before)
		}
		if after := held; lock.End < held.end {
			after.start = lock.End + 1
			kept = append(kept, after)
		}
	}
	if lock.Type != namespacepb.LockType_LOCK_TYPE_UNLOCK {
		kept = append(kept, heldLock{lock.Owner, lock.Start, lock.End, lock.Type, lock.Pid, handle})
	}
	t.replaceLocksLocked(kept)
	return nil
}

// ReleaseOwner ends the locks of owner, as the close of any of its descriptors does.
func (t *Table) ReleaseOwner(owner uint64) {
	t.releaseLocks(func(held heldLock) bool { return held.owner == owner })
}

// ReleaseHandle ends the locks that were taken through handle, which include its open file description locks.
func (t *Table) ReleaseHandle(handle any) {
	t.releaseLocks(func(held heldLock) bool { return held.handle == handle })
}

func (t *Table) releaseLocks(isSelected func(heldLock) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.replaceLocksLocked(slices.DeleteFunc(t.locks, isSelected))
}

func (t *Table) replaceLocksLocked(locks []heldLock) {
	if t.locks = locks; t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}
