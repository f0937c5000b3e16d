package client

import (
	"context"
	"math"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// LockMode is the kind of an advisory lock.
type LockMode int32

// The lock modes, as in flock(2).
const (
	LockShared    = LockMode(namespacepb.LockType_LOCK_TYPE_SHARED)
	LockExclusive = LockMode(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
)

// Lock waits for a lock that excludes other Files, and flock(2) in mounts, on
// all machines. It fails with EINTR if the File's context ends first.
//
// A File without unsaved changes moves to the newest version. If the
// client's session expires, the lock is lost and the working copy cannot be saved.
//
// A conversion to LockShared saves like Sync. As in flock(2), a conversion
// unlocks before it waits, so two of them do not deadlock.
func (f *File) Lock(mode LockMode) error {
	return f.setLock(f.newLock(namespacepb.LockType(mode)), true)
}

// TryLock is Lock that fails with EAGAIN instead of waiting.
func (f *File) TryLock(mode LockMode) error {
	return f.setLock(f.newLock(namespacepb.LockType(mode)), false)
}

// Unlock saves like Sync, and then releases the lock.
func (f *File) Unlock() error {
	if err := f.Sync(); err != nil {
		return err
	}
	return f.setLock(f.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK), false)
}

// LockRange is Lock for length bytes from offset, or with a length of 0 for all bytes from
// offset on. It excludes other Files and fcntl(2) locks in mounts, and is independent of Lock.
//
// If exclusive locks cover all unsaved changes, a save merges them with the saves that other
// writers have made under such locks.
func (f *File) LockRange(mode LockMode, offset, length int64) error {
	return f.setRangeLock(namespacepb.LockType(mode), offset, length, true)
}

// TryLockRange is LockRange that fails with EAGAIN instead of waiting.
func (f *File) TryLockRange(mode LockMode, offset, length int64) error {
	return f.setRangeLock(namespacepb.LockType(mode), offset, length, false)
}

// UnlockRange saves like Sync if the File has range locks, and then releases the range.
func (f *File) UnlockRange(offset, length int64) error {
	return f.setRangeLock(namespacepb.LockType_LOCK_TYPE_UNLOCK, offset, length, false)
}

func (f *File) newLock(lockType namespacepb.LockType) *namespacepb.Lock {
	return &namespacepb.Lock{
		Owner: f.lockOwner, Type: lockType, Class: namespacepb.LockClass_LOCK_CLASS_FLOCK, End: math.MaxInt64,
	}
}

func (f *File) setRangeLock(lockType namespacepb.LockType, offset, length int64, shouldWait bool) error {
	if offset < 0 || length < 0 || length > math.MaxInt64-offset {
		return f.wrapError("lock", syscall.EINVAL)
	}
	lock := f.newLock(lockType)
	lock.Class, lock.Start = namespacepb.LockClass_LOCK_CLASS_FCNTL, uint64(offset)
	if length > 0 {
		lock.End = uint64(offset + length - 1)
	}
	return f.setLock(lock, shouldWait)
}

func (f *File) setLock(lock *namespacepb.Lock, shouldWait bool) error {
	request, operation := openfile.LockRequest{Lock: lock}, "lock"
	if lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK {
		operation = "unlock"
	}
	if shouldWait {
		request.BeginWait = func() (context.Context, context.CancelFunc) { return context.WithCancel(f.lockWaitCtx) }
	}
	return f.wrapError(operation, f.useHandle(func() error { return f.handle.SetLock(f.ctx, request) }))
}
