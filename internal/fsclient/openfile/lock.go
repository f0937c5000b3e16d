package openfile

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// cancelledLockTimeout is how long a lock call of the Go API waits for the shard after its context has ended. It then
// continues in the background, and undoes any grant.
const cancelledLockTimeout = time.Second

// LockRequest takes, converts or releases a lock.
type LockRequest struct {
	Lock   *namespacepb.Lock
	Thread procfs.ThreadID
	// BeginWait is called before each wait. The request then waits until the returned context
	// ends, and fails with EINTR. If it is nil, a conflict gives EAGAIN.
	BeginWait func() (context.Context, context.CancelFunc)
	// IsDescriptionLock may be nil. It reports whether the kernel asks for an open file description lock.
	IsDescriptionLock func() bool
	// IsMountStopping is set if the caller's paths may fail while its open files still work.
	IsMountStopping bool
}

// SetLock takes, converts or releases the lock that request describes (F6).
func (h *Handle) SetLock(ctx context.Context, request LockRequest) error {
	if h.file.table.cache != nil {
		return h.runLockCall(ctx, request)
	}
	result := make(chan error, 1)
	go func() { result <- h.runLockCall(ctx, request) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(cancelledLockTimeout):
		return syscall.EINTR
	}
}

func (h *Handle) runLockCall(ctx context.Context, request LockRequest) error {
	isFirst := !h.hasRequestedLock.Swap(true)
	if isFirst {
		h.file.table.lockHolders.Registry.RemoveWriter(fencedHandle{h})
	}
	h.recordUser(request.Thread)
	if local := h.findLocalLockFile(); local != nil && request.Lock.Class == namespacepb.LockClass_LOCK_CLASS_FCNTL {
		return h.setLocalLock(ctx, local, request)
	}
	call := h.beginLockCall(ctx, request)
	if request.Lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK {
		return call.saveAndUnlock(ctx)
	}
	// A request to the shard cannot be cancelled, so the call outlives a killed caller, and then undoes its grant.
	return h.file.runDetached(ctx, nil, func(context.Context) error {
		defer call.finish()
		if isFirst && h.file.table.cache != nil {
			return call.takeFirstLock(ctx)
		}
		return call.takeLock(ctx)
	})
}

// GetConflictingLock returns a lock that conflicts with lock, or nil (F_GETLK). It waits for the unlocks of
// announced closes. A mount also waits for CloseDelay, because nothing announces the Close after munmap.
func (f *File) GetConflictingLock(ctx context.Context, lock *namespacepb.Lock) (*namespacepb.Lock, error) {
	local := evaluate(f, func() *localLockFile {
		if !f.hasCoherentHandlesLocked() {
			return nil
		}
		return f.sharing.view.mapping.copy.local.Load()
	})
	if local != nil && lock.Class == namespacepb.LockClass_LOCK_CLASS_FCNTL {
		return local.locks.FindConflict(lock), nil
	}
	wait := CloseDelay
	if f.table.cache == nil {
		wait = 0
	}
	return f.table.client.Meta.GetConflictAfterCloses(ctx, f.number, lock, wait)
}

func (c *lockCall) acquireLock(ctx context.Context) (metaclient.Result, error) {
	f := c.handle.file
	if err := c.handle.waitForPreviousOwner(ctx, c.LockRequest); err != nil {
		return metaclient.Result{}, err
	}
	result, err := c.tryLock(ctx)
	if !errors.Is(err, syscall.EAGAIN) {
		return result, err
	}
	if c.BeginWait == nil {
		if conflict, testErr := f.GetConflictingLock(ctx, c.Lock); conflict != nil || testErr != nil {
			return result, cmp.Or(testErr, err)
		}
		return c.tryLock(ctx)
	}
	waitCtx, cancel := c.BeginWait()
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	result, err = f.table.client.Meta.WaitLock(waitCtx, f.number, c.Lock)
	if err != nil && !fserr.Is(err, fserr.Unavailable) {
		return result, err
	}
	f.lockMu.Lock()
	if err == nil && c.mayBeUndone { // That unlock may have followed the grant.
		c.mayBeUndone = false
		f.recordLock(c.handle, c.Lock, false)
		f.lockMu.Unlock()
		return c.acquireLock(ctx)
	}
	defer f.lockMu.Unlock()
	c.recordResult(result.Session, err)
	return result, err
}

// tryLock takes a lock without waiting.
func (c *lockCall) tryLock(ctx context.Context) (metaclient.Result, error) {
	f, lock, owner := c.handle.file, c.Lock, getOwner(c.Lock)
	f.lockMu.Lock()
	defer f.lockMu.Unlock()
	if err := ctx.Err(); err != nil {
		return metaclient.Result{}, err
	}
	if err := c.claimVolatileFile(ctx); err != nil {
		return metaclient.Result{}, err
	}
	result, err := f.table.client.Meta.SetLock(ctx, f.number, lock)
	c.recordResult(result.Session, err)
	if errors.Is(err, syscall.EAGAIN) && owner.class == namespacepb.LockClass_LOCK_CLASS_FLOCK &&
		(c.BeginWait != nil || f.table.cache != nil) {
		// As on Linux, a conversion releases the old lock before it waits or fails. Otherwise two readers
		// that both upgrade would wait forever. A non-blocking call of the Go API keeps the old lock.
		err = cmp.Or(f.unlock(ctx, owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)), err)
	}
	return result, cmp.Or(f.releaseUnusedClaim(ctx), err)
}

// saveAndUnlock saves the caller's writes, and releases the range of its request.
func (c *lockCall) saveAndUnlock(ctx context.Context) error {
	f, owner := c.handle.file, getOwner(c.Lock)
	held := f.getOwnLock(owner)
	preceding := f.listSavesBeforeUnlock(c.process, held)
	return f.runDetached(ctx, evaluate(f, c.handle.listCopiesLocked), func(ctx context.Context) (err error) {
		defer c.finish()
		if held != nil {
			preceding.finishSaves(ctx)
			err = c.saveWrites(ctx)
		}
		err = cmp.Or(err, f.saveSQLiteCheckpoint(ctx, c.Lock))
		f.lockMu.Lock()
		defer f.lockMu.Unlock()
		if !f.isLockCurrent(owner, held) {
			return err
		}
		return cmp.Or(err, f.unlock(ctx, c.Lock))
	})
}

// isLockCurrent reports whether held, which may be nil, is a record of locks that owner still holds.
func (f *File) isLockCurrent(owner lockOwner, held *heldLock) bool {
	current := f.getHeldLock(owner)
	return held != nil && current != nil && current.release == held.release
}

// unlock sends an unlock if its owner may hold locks. The caller holds lockMu.
func (f *File) unlock(ctx context.Context, lock *namespacepb.Lock) error {
	owner := getOwner(lock)
	held := f.getHeldLock(owner)
	if held == nil {
		return nil
	}
	start, end := getLockRange(lock)
	isLast := start <= held.ranges[0].Start && held.ranges.GetEnd() <= end
	if isLast { // Outside this range, a waiting call of the owner may have a grant that is not recorded yet.
		lock = owner.newRangeLock(namespacepb.LockType_LOCK_TYPE_UNLOCK, filedata.Range{Start: start, End: end})
	}
	// The client repeats an unlock that times out.
	_, err := f.table.client.Meta.SetLock(ctx, f.number, lock)
	if err != nil && !fserr.Is(err, fserr.Unavailable) {
		return err
	}
	if !isLast {
		f.recordLock(held.handle, lock, true)
		return err
	}
	handles := evaluate(f, func() []*Handle { return slices.Clone(f.handles) })
	f.table.lockHolders.removeOwner(handles, owner, f.table.client.Session.ID())
	f.forgetLock(owner)
	return cmp.Or(err, f.releaseUnusedClaim(ctx))
}

// releaseLocks releases all locks of the owners that isSelected accepts.
func (f *File) releaseLocks(ctx context.Context, isSelected func(lockOwner, *heldLock) bool) (firstErr error) {
	if evaluate(f, func() bool { return len(f.locks) == 0 }) {
		return nil
	}
	f.lockMu.Lock()
	defer f.lockMu.Unlock()
	for owner, held := range f.locks {
		if !isSelected(owner, held) || f.deferReleaseUntilExit(ctx, held) {
			continue
		}
		if err := f.unlock(ctx, owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)); err != nil {
			f.table.logger.Error("unlock at close failed", "inode", f.number, "error", err)
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}
