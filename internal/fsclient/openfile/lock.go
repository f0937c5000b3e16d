package openfile

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// lockOwner is a process for an fcntl lock, and an open file description for a flock lock or
// an open file description lock.
type lockOwner struct {
	class namespacepb.LockClass
	id    uint64
}

// heldLock records that an owner may hold locks. A change replaces it, and the shard has the exact ranges.
type heldLock struct {
	// handle made the owner's last lock call. Its Close ends the locks. It is nil for mountOwner.
	handle *Handle
	// Every locked byte is in [start, end].
	start, end uint64
	// release is shared by the owner's records, so it distinguishes them from those of a later owner with its id.
	release *lockRelease
	// exclusive has the exclusive fcntl locks that the shard has confirmed. File.mu guards it, because
	// the owner's next record reuses its memory.
	exclusive filedata.RangeSet
}

func getOwner(lock *namespacepb.Lock) lockOwner {
	return lockOwner{lock.Class, lock.Owner}
}

// newLock returns a lock of the whole file.
func (owner lockOwner) newLock(lockType namespacepb.LockType) *namespacepb.Lock {
	return &namespacepb.Lock{Owner: owner.id, Class: owner.class, Type: lockType, End: math.MaxInt64}
}

// LockRequest takes, converts or releases a lock.
type LockRequest struct {
	Lock   *namespacepb.Lock
	Thread procfs.ThreadID
	// BeginWait is called before each wait. The request then waits until the returned context
	// ends, and fails with EINTR. If it is nil, a conflict gives EAGAIN.
	BeginWait func() (context.Context, context.CancelFunc)
	// IsDescriptionLock may be nil. It reports whether the kernel asks for an open file description lock.
	IsDescriptionLock func() bool
}

// SetLock takes, converts or releases the lock that request describes (F6).
func (h *Handle) SetLock(ctx context.Context, request LockRequest) error {
	f, lock := h.file, request.Lock
	h.hasRequestedLock.Store(true)
	h.recordUser(request.Thread)
	// Releasing an exclusive lock publishes what was written under it.
	if lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK {
		return h.saveAndUnlock(ctx, lock)
	}
	if lock.Type != namespacepb.LockType_LOCK_TYPE_EXCLUSIVE {
		if err := h.saveLockedWrites(ctx, getOwner(lock)); err != nil {
			return err
		}
	}
	result, err := h.acquireLock(ctx, request)
	if err != nil {
		return err
	}
	f.table.lockHolders.addLock(h, request, result.Session)
	f.Observe(result.ToState())
	err = cmp.Or(f.confirmMountLock(ctx, lock), f.checkSQLiteLock(ctx, request.Thread, lock))
	if err == nil && h.isReader {
		err = h.view.refreshLockedReaders(ctx)
	}
	if err != nil {
		return cmp.Or(f.unlockRange(ctx, lock, f.getHeldLock(getOwner(lock))), err)
	}
	if h.isReader {
		return nil
	}
	return h.refreshLockedWriter(ctx, lock, result.Session)
}

// GetConflictingLock returns a lock that conflicts with lock, or nil (F_GETLK). It waits for the unlocks of
// announced closes. A mount also waits for CloseDelay, because nothing announces the Close after munmap.
func (f *File) GetConflictingLock(ctx context.Context, lock *namespacepb.Lock) (*namespacepb.Lock, error) {
	wait := CloseDelay
	if f.table.cache == nil {
		wait = 0
	}
	return f.table.client.Meta.GetConflictAfterCloses(ctx, f.number, lock, wait)
}

func (h *Handle) acquireLock(ctx context.Context, request LockRequest) (metaclient.Result, error) {
	f := h.file
	if err := h.waitForPreviousOwner(ctx, request); err != nil {
		return metaclient.Result{}, err
	}
	result, err := h.tryLock(ctx, request)
	if !errors.Is(err, syscall.EAGAIN) {
		return result, err
	}
	if request.BeginWait == nil {
		if conflict, testErr := f.GetConflictingLock(ctx, request.Lock); conflict != nil || testErr != nil {
			return result, cmp.Or(testErr, err)
		}
		return h.tryLock(ctx, request)
	}
	waitCtx, cancel := request.BeginWait()
	defer cancel()
	result, err = f.table.client.Meta.WaitLock(waitCtx, f.number, request.Lock)
	if err == nil || fserr.Is(err, fserr.Unavailable) {
		f.lockMu.Lock()
		defer f.lockMu.Unlock()
		f.recordLock(h, request.Lock, err == nil)
	}
	return result, err
}

// tryLock takes a lock without waiting. It records the lock first, because a call that times
// out may still take it.
func (h *Handle) tryLock(ctx context.Context, request LockRequest) (metaclient.Result, error) {
	f, lock, owner := h.file, request.Lock, getOwner(request.Lock)
	f.lockMu.Lock()
	defer f.lockMu.Unlock()
	if err := f.acquireMountLock(ctx, lock); err != nil {
		return metaclient.Result{}, err
	}
	wasHeld := f.getHeldLock(owner) != nil
	f.recordLock(h, lock, false)
	result, err := f.table.client.Meta.SetLock(ctx, f.number, lock)
	switch {
	case err == nil:
		f.recordLock(h, lock, true)
	case !errors.Is(err, syscall.EAGAIN):
	case !wasHeld:
		f.forgetLock(owner)
	case owner.class == namespacepb.LockClass_LOCK_CLASS_FLOCK && (request.BeginWait != nil || f.table.cache != nil):
		// As on Linux, a conversion releases the old lock before it waits or fails. Otherwise two readers
		// that both upgrade would wait forever. A non-blocking call of the Go API keeps the old lock.
		err = cmp.Or(f.unlock(ctx, owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)), err)
	}
	return result, err
}

// saveAndUnlock saves the writes under the locks of lock's owner, and releases the range of lock.
func (h *Handle) saveAndUnlock(ctx context.Context, lock *namespacepb.Lock) error {
	f, held := h.file, h.file.getOwnLock(getOwner(lock))
	return f.runDetached(ctx, evaluate(f, h.listCopiesLocked), func(ctx context.Context) (err error) {
		if held != nil {
			err = h.saveLockedWrites(ctx, getOwner(lock))
		}
		return cmp.Or(err, f.saveSQLiteCheckpoint(ctx, lock), f.unlockRange(ctx, lock, held))
	})
}

// unlockRange releases the range of lock, whatever its type, unless held is nil or its locks have ended.
func (f *File) unlockRange(ctx context.Context, lock *namespacepb.Lock, held *heldLock) error {
	unlock := lock.CloneVT()
	unlock.Type = namespacepb.LockType_LOCK_TYPE_UNLOCK
	f.lockMu.Lock()
	defer f.lockMu.Unlock()
	if current := f.getHeldLock(getOwner(lock)); held == nil || current == nil || current.release != held.release {
		return nil
	}
	return f.unlock(ctx, unlock)
}

// unlock sends an unlock if its owner may hold locks. The caller holds lockMu.
func (f *File) unlock(ctx context.Context, lock *namespacepb.Lock) error {
	owner := getOwner(lock)
	held := f.getHeldLock(owner)
	if held == nil {
		return nil
	}
	// The client repeats an unlock that times out.
	_, err := f.table.client.Meta.SetLock(ctx, f.number, lock)
	if err != nil && !fserr.Is(err, fserr.Unavailable) {
		return err
	}
	if lock.Start <= held.start && held.end <= lock.End {
		handles := evaluate(f, func() []*Handle { return slices.Clone(f.handles) })
		f.table.lockHolders.removeOwner(handles, owner, f.table.client.Session.ID())
		f.forgetLock(owner)
	} else {
		f.recordLock(held.handle, lock, true)
	}
	if len(f.locks) == 1 && owner != mountOwner {
		return cmp.Or(err, f.unlock(ctx, mountOwner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)))
	}
	return err
}

// releaseLocks releases all locks of the owners that isSelected accepts.
func (f *File) releaseLocks(ctx context.Context, isSelected func(lockOwner, *heldLock) bool) (firstErr error) {
	if evaluate(f, func() bool { return len(f.locks) == 0 }) {
		return nil
	}
	f.lockMu.Lock()
	defer f.lockMu.Unlock()
	for owner, held := range f.locks {
		if !isSelected(owner, held) {
			continue
		}
		if err := f.unlock(ctx, owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)); err != nil {
			f.table.logger.Error("unlock at close failed", "inode", f.number, "error", err)
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

func (f *File) getHeldLock(owner lockOwner) *heldLock {
	return evaluate(f, func() *heldLock { return f.locks[owner] })
}

// recordLock adds a lock call through h to the record of its owner. The caller holds lockMu.
func (f *File) recordLock(h *Handle, lock *namespacepb.Lock, isConfirmed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	held := heldLock{start: lock.Start, end: lock.End, release: new(lockRelease)}
	if previous := f.locks[getOwner(lock)]; previous != nil {
		held = *previous
	}
	held.handle = h
	if lock.Type != namespacepb.LockType_LOCK_TYPE_UNLOCK {
		held.start, held.end = min(held.start, lock.Start), max(held.end, lock.End)
	}
	switch start, end := int64(lock.Start), int64(min(lock.End, math.MaxInt64-1))+1; {
	case lock.Type != namespacepb.LockType_LOCK_TYPE_EXCLUSIVE:
		held.exclusive.Remove(start, end)
	case isConfirmed && lock.Class == namespacepb.LockClass_LOCK_CLASS_FCNTL:
		held.exclusive.Add(start, end)
	}
	if f.locks == nil {
		f.locks = make(map[lockOwner]*heldLock)
	}
	f.locks[getOwner(lock)] = &held
}

// forgetLock deletes the record of owner. The caller holds lockMu.
func (f *File) forgetLock(owner lockOwner) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.locks, owner)
	for _, w := range f.copies {
		if !w.status.Dirty && !w.hasLockLocked() {
			w.lockSession = 0
		}
	}
}

// hasLockLocked reports whether a handle of w holds a lock.
func (w *workingCopy) hasLockLocked() bool {
	for _, held := range w.file.locks {
		if held.handle != nil && held.handle.copy == w {
			return true
		}
	}
	return false
}
