package openfile

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The kernel derives the id of a lock owner from the address of a descriptor table or of an open file description,
// which the next fork or open reuses. The previous owner's locks may still exist then, in three cases:
//   - A killed process has left its Flush running, whose unlock would end the new owner's locks too. No other close
//     or unlock may end the killed process's locks before that Flush has saved.
//   - A killed process has left its lock call running, which will undo its grant.
//   - The Close of a description has not finished. The new one would inherit its ranges, or precede its save.

// lockRelease tracks the Flush calls that will end the locks of one owner.
type lockRelease struct {
	// flushCount is the number of those calls that are running.
	flushCount atomic.Int32
	// orphanedFlush is nil, or a channel that is closed at the end of the Flush whose caller was killed.
	orphanedFlush atomic.Pointer[chan struct{}]
}

// recordOrphanedFlush records done, which a Flush closes at its end, if ctx shows that its caller was killed.
func (r *lockRelease) recordOrphanedFlush(ctx context.Context, done chan struct{}) {
	if ctx.Err() != nil {
		r.orphanedFlush.Store(&done)
	}
}

// getOwnLock is getHeldLock, but returns nil for locks that the running Flush of a killed process will end.
func (f *File) getOwnLock(owner lockOwner) *heldLock {
	held := f.getHeldLock(owner)
	if held != nil && held.release.orphanedFlush.Load() != nil && held.release.flushCount.Load() > 0 {
		return nil
	}
	return held
}

// waitForOrphanedFlushes waits for the Flush of each killed process whose last lock call used h, and for the lock
// calls that killed processes have made through h.
func (h *Handle) waitForOrphanedFlushes(ctx context.Context) {
	flushes := evaluate(h.file, func() (flushes []chan struct{}) {
		for _, held := range h.file.locks {
			if done := held.release.orphanedFlush.Load(); done != nil && held.handle == h {
				flushes = append(flushes, *done)
			}
		}
		for call := range h.file.lockCalls {
			if call.handle == h {
				flushes = append(flushes, call.done)
			}
		}
		return flushes
	})
	for _, done := range flushes {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// waitForPreviousOwner returns when the locks with the owner id of request are the caller's own. A non-blocking
// request gives EAGAIN after CloseNoticeTimeout, as it does for any other closed owner. A signal interrupts a
// blocking request with EINTR.
func (h *Handle) waitForPreviousOwner(ctx context.Context, request LockRequest) error {
	if !h.hasPreviousOwner(request, false) {
		return ctx.Err()
	}
	waitCtx := ctx
	if request.BeginWait != nil {
		var cancel context.CancelFunc
		waitCtx, cancel = request.BeginWait()
		defer cancel()
	}
	for start := time.Now(); ctx.Err() == nil && waitCtx.Err() == nil; ctxtime.Sleep(ctx, releasePollInterval) {
		isOverdue := time.Since(start) >= namespacepb.CloseNoticeTimeout
		if !h.hasPreviousOwner(request, isOverdue) {
			return nil
		}
		if isOverdue && request.BeginWait == nil {
			return syscall.EAGAIN
		}
	}
	return syscall.EINTR
}

// hasPreviousOwner ignores a Close that has not begun if isOverdue is set, because an unmount drops it.
func (h *Handle) hasPreviousOwner(request LockRequest, isOverdue bool) bool {
	owner, isAbandoned := getOwner(request.Lock), func(call *lockCall) bool { return call.isAbandoned() }
	if evaluate(h.file, func() bool { return h.file.hasLockCallLocked(owner, isAbandoned) }) {
		return true
	}
	switch held := h.file.getHeldLock(owner); {
	case held == nil || held.handle == nil:
		return false
	case held.release.flushCount.Load() > 0:
		return true
	case held.handle == h || !held.handle.isFlushed.Load():
		return false
	case isOverdue && !evaluate(h.file, held.handle.isCloseRunningLocked):
		return false
	case request.Lock.Class == namespacepb.LockClass_LOCK_CLASS_FLOCK:
		return held.handle.needsSave() // Otherwise the new lock can replace the previous one.
	default: // A process can lock through two handles, but a description cannot.
		return request.IsDescriptionLock != nil && request.IsDescriptionLock()
	}
}
