package openfile

import (
	"context"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The kernel derives the id of a lock owner from the address of a descriptor table or of an open file description,
// which the next fork or open reuses. The previous owner's locks may still exist then, in two cases:
//   - A killed process has left its Flush running, whose unlock would end the new owner's locks too.
//   - The Close of a description has not finished. The new one would inherit its ranges, or precede its save.

// waitForPreviousOwner returns when the locks with the owner id of request are the caller's own. A non-blocking
// request gives EAGAIN after CloseNoticeTimeout, as it does for any other closed owner.
func (h *Handle) waitForPreviousOwner(ctx context.Context, request LockRequest) error {
	for start := time.Now(); ctx.Err() == nil; ctxtime.Sleep(ctx, releasePollInterval) {
		isOverdue := time.Since(start) >= namespacepb.CloseNoticeTimeout
		if !h.hasPreviousOwner(request, isOverdue) {
			return nil
		}
		if isOverdue && request.BeginWait == nil {
			return syscall.EAGAIN
		}
	}
	return ctx.Err()
}

// hasPreviousOwner ignores a Close that has not begun if isOverdue is set, because an unmount drops it.
func (h *Handle) hasPreviousOwner(request LockRequest, isOverdue bool) bool {
	held := h.file.getHeldLock(getOwner(request.Lock))
	switch {
	case held == nil || held.handle == nil:
		return false
	case held.flushCount.Load() > 0:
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
