package client

import (
	"context"
	"errors"
	"io/fs"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// LockMode is the kind of an advisory lock on a whole file.
type LockMode int32

// The lock modes, as in flock(2).
const (
	LockShared    = LockMode(namespacepb.LockType_LOCK_TYPE_SHARED)
	LockExclusive = LockMode(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
)

// Lock waits for a lock that excludes other Files, and flock(2) in mounts, on
// all machines. It fails with EINTR if the File's context ends first.
//
// A working copy without unsaved changes moves to the newest version. If the
// client's session expires, the lock is lost and the working copy cannot be saved.
//
// A conversion to LockShared saves like Sync. As in flock(2), a conversion
// unlocks before it waits, so two of them do not deadlock.
func (f *File) Lock(mode LockMode) error {
	if f.hasLock() {
		if err := f.TryLock(mode); !errors.Is(err, syscall.EAGAIN) {
			return err
		}
		if err := f.Unlock(); err != nil {
			return err
		}
	}
	return f.wrapError("lock", f.acquireLock(mode, f.client.meta.WaitLock))
}

// TryLock is Lock that fails with EAGAIN instead of waiting.
func (f *File) TryLock(mode LockMode) error {
	return f.wrapError("lock", f.acquireLock(mode, f.client.meta.SetLock))
}

// Unlock saves like Sync, and then releases the lock.
func (f *File) Unlock() error {
	if err := f.Sync(); err != nil {
		return err
	}
	return f.wrapError("unlock", f.releaseLock())
}

func (f *File) hasLock() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.mu.lockSession != 0
}

func (f *File) newLock(lockType namespacepb.LockType) *namespacepb.Lock {
	return &namespacepb.Lock{Owner: f.lockOwner, Type: lockType, Class: namespacepb.LockClass_LOCK_CLASS_FLOCK}
}

func (f *File) acquireLock(mode LockMode, setLock func(context.Context, ids.Inode, *namespacepb.Lock) (metaclient.Result, error)) error {
	if f.isClosed.Load() {
		return fs.ErrClosed
	}
	if mode == LockShared && f.hasLock() {
		if err := f.saveVersion(); err != nil {
			return err
		}
	}
	result, err := setLock(f.ctx, f.inode, f.newLock(namespacepb.LockType(mode)))
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.mu.mayHoldLock = f.mu.mayHoldLock || fserr.Is(err, fserr.Unavailable)
		return err
	}
	// Changes made under a lock that was lost must not be saved under a new one.
	if f.mu.lockSession == 0 || f.writer == nil || !f.writer.GetStatus().Dirty {
		f.mu.lockSession = result.Session
	}
	if f.writer == nil {
		return nil
	}
	return f.rebaseLocked(result.State, result.Epoch)
}

func (f *File) releaseLock() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.mu.lockSession == 0 && !f.mu.mayHoldLock {
		return nil
	}
	_, err := f.client.meta.SetLock(f.ctx, f.inode, f.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK))
	if err == nil {
		f.mu.lockSession, f.mu.mayHoldLock = 0, false
	}
	return err
}
