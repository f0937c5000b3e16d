package openfile

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The kernel derives the id of a lock owner from the address of a descriptor table or of an open file description,
// which the next fork or open reuses. The previous owner's locks may still exist then, in two cases:
//   - A killed process has left its Flush running, whose unlock would end the new owner's locks too.
//   - The Close of a description is queued, and the new description would inherit its ranges.
//
// A flock lock has neither problem, because it replaces the previous one and no Flush ends it.

// waitForPreviousOwner returns when the fcntl locks with the owner id of request are the caller's own.
func (h *Handle) waitForPreviousOwner(ctx context.Context, request LockRequest) error {
	if request.Lock.Class != namespacepb.LockClass_LOCK_CLASS_FCNTL {
		return nil
	}
	for start := time.Now(); ctx.Err() == nil; ctxtime.Sleep(ctx, releasePollInterval) {
		held := h.file.getHeldLock(getOwner(request.Lock))
		if held == nil || held.handle == nil {
			return nil
		}
		// A process can lock through two handles, but a description cannot. An unmount drops a queued Close.
		awaitsClose := held.handle != h && held.handle.isFlushed.Load() && request.IsDescriptionLock != nil &&
			time.Since(start) < namespacepb.CloseNoticeTimeout && request.IsDescriptionLock()
		if !awaitsClose && held.flushCount.Load() == 0 {
			return nil
		}
	}
	return ctx.Err()
}
