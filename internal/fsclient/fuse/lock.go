package fuse

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// releaseDelay is how long a non-blocking lock call waits for a conflict to end.
// The kernel sends the RELEASE that ends a flock lock after close has returned.
const releaseDelay = 25 * time.Millisecond

func toLock(input *fuse.LkIn) (lockOwner, *namespacepb.Lock) {
	owner := lockOwner{id: input.Owner}
	if input.LkFlags&fuse.LK_FLOCK != 0 {
		owner.class = namespacepb.LockClass_LOCK_CLASS_FLOCK
	}
	lock := owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)
	lock.Start, lock.End, lock.Pid = input.Lk.Start, input.Lk.End, input.Lk.Pid
	switch input.Lk.Typ {
	case syscall.F_RDLCK:
		lock.Type = namespacepb.LockType_LOCK_TYPE_SHARED
	case syscall.F_WRLCK:
		lock.Type = namespacepb.LockType_LOCK_TYPE_EXCLUSIVE
	}
	return owner, lock
}

// GetLk serves F_GETLK.
func (fs *fileSystem) GetLk(_ <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, n := fs.beginRequest(&input.InHeader)
	_, lock := toLock(input)
	conflict, err := fs.client.Meta.GetConflictingLock(ctx, n.inode.number, lock)
	switch {
	case err != nil:
		return fs.toStatus(err)
	case conflict == nil:
		out.Lk.Typ = syscall.F_UNLCK
	case conflict.Type == namespacepb.LockType_LOCK_TYPE_SHARED:
		out.Lk = fuse.FileLock{Typ: syscall.F_RDLCK, Start: conflict.Start, End: conflict.End, Pid: conflict.Pid}
	default:
		out.Lk = fuse.FileLock{Typ: syscall.F_WRLCK, Start: conflict.Start, End: conflict.End, Pid: conflict.Pid}
	}
	return fuse.OK
}

// SetLk serves F_SETLK, and flock with LOCK_NB.
func (fs *fileSystem) SetLk(_ <-chan struct{}, input *fuse.LkIn) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	err := fs.setLock(ctx, input, func() (context.Context, context.CancelFunc) {
		return context.WithTimeout(ctx, releaseDelay)
	})
	if errors.Is(err, syscall.EINTR) {
		return fuse.EAGAIN
	}
	return fs.toStatus(err)
}

// SetLkw serves the blocking lock calls, which a signal interrupts.
func (fs *fileSystem) SetLkw(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	return fs.toStatus(fs.setLock(ctx, input, func() (context.Context, context.CancelFunc) {
		return context.WithCancel(&fuse.Context{Cancel: interrupt})
	}))
}

// setLock takes, converts or releases a lock (F6). After a conflict it waits
// until the context from beginWait ends, and then fails with EINTR.
func (fs *fileSystem) setLock(ctx context.Context, input *fuse.LkIn, beginWait func() (context.Context, context.CancelFunc)) error {
	h := fs.fileHandles.get(input.Fh)
	i := h.node.inode
	owner, lock := toLock(input)
	// Releasing an exclusive lock publishes what was written under it.
	var saveErr error
	if lock.Type != namespacepb.LockType_LOCK_TYPE_EXCLUSIVE {
		saveErr = fs.saveLockedWrites(ctx, h, owner)
	}
	if lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK {
		saveErr = cmp.Or(saveErr, fs.saveSQLiteCheckpoint(ctx, i, lock))
		i.lockMu.Lock()
		defer i.lockMu.Unlock()
		return cmp.Or(saveErr, fs.unlock(ctx, i, owner, lock))
	}
	if saveErr != nil {
		return saveErr
	}

	result, err := fs.tryLock(ctx, h, owner, lock)
	if errors.Is(err, syscall.EAGAIN) {
		waitCtx, cancel := beginWait()
		defer cancel()
		if result, err = fs.client.Meta.WaitLock(waitCtx, i.number, lock); err == nil || fserr.Is(err, fserr.Unavailable) {
			i.lockMu.Lock()
			i.recordLock(h, owner, lock)
			i.lockMu.Unlock()
		}
	}
	if err == nil {
		err = fs.confirmSQLiteLock(ctx, i, threadID(input.Pid), owner, lock)
	}
	if err != nil {
		return err
	}
	return fs.refreshLockedFile(ctx, h, owner, result)
}

// tryLock takes a lock without waiting. It records the lock first, because a
// call that times out may still take it.
func (fs *fileSystem) tryLock(ctx context.Context, h *fileHandle, owner lockOwner, lock *namespacepb.Lock) (metaclient.Result, error) {
	i := h.node.inode
	i.lockMu.Lock()
	defer i.lockMu.Unlock()
	if err := fs.acquireMountLock(ctx, i); err != nil {
		return metaclient.Result{}, err
	}
	wasHeld := i.getHeldLock(owner) != nil
	i.recordLock(h, owner, lock)
	result, err := fs.client.Meta.SetLock(ctx, i.number, lock)
	switch {
	case !errors.Is(err, syscall.EAGAIN):
	case !wasHeld:
		i.forgetLock(owner)
	case owner.class == namespacepb.LockClass_LOCK_CLASS_FLOCK:
		// As on Linux, a conversion that fails releases the old lock. Otherwise
		// two readers that both upgrade would wait forever.
		err = cmp.Or(fs.unlock(ctx, i, owner, owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)), err)
	}
	return result, err
}

// unlock releases a range of owner's locks. The caller holds i.lockMu.
func (fs *fileSystem) unlock(ctx context.Context, i *inode, owner lockOwner, lock *namespacepb.Lock) error {
	held := i.getHeldLock(owner)
	if held == nil {
		return nil
	}
	// The client repeats an unlock that times out.
	_, err := fs.client.Meta.SetLock(ctx, i.number, lock)
	if err != nil && !fserr.Is(err, fserr.Unavailable) {
		return err
	}
	if lock.Start <= held.start && held.end <= lock.End {
		i.forgetLock(owner)
	}
	if len(i.locks) == 1 && owner != mountOwner {
		return cmp.Or(err, fs.unlock(ctx, i, mountOwner, mountOwner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)))
	}
	return err
}

// releaseLocks releases all locks of the owners that isSelected accepts.
func (fs *fileSystem) releaseLocks(ctx context.Context, i *inode, isSelected func(lockOwner, *heldLock) bool) {
	i.mu.Lock()
	hasLocks := len(i.locks) > 0
	i.mu.Unlock()
	if !hasLocks {
		return
	}
	i.lockMu.Lock()
	defer i.lockMu.Unlock()
	for owner, held := range i.locks {
		if !isSelected(owner, held) {
			continue
		}
		if err := fs.unlock(ctx, i, owner, owner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)); err != nil {
			fs.options.Logger.Error("unlock at close failed", "inode", i.number, "error", err)
		}
	}
}
