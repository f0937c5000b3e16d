package openfile

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A truncation shortens the working copy before the kernel lowers its size. The kernel ignores a short READ during a
// SETATTR or after any notification, and returns the padding of those pages as zeros. So that reply waits for the lower
// size, which the kernel stores before it waits for the locks of the pages.

const maxTruncationPollInterval = 50 * time.Millisecond

// pendingTruncation is a truncation that the kernel may not have processed for a view. File.mu guards it.
type pendingTruncation struct {
	// thread has made the call through that view. It is 0 for a sibling's call.
	thread procfs.ThreadID
	// isApplied is set once the working copy has the new size.
	isApplied bool
}

// beginTruncation must precede each edit c through requestView, and finish follow it. It records one that shortens w.
func (w *workingCopy) beginTruncation(c change, requestView *View) (finish func()) {
	if !c.isTruncation || c.offset >= c.truncatedSize {
		return func() {}
	}
	f := w.file
	f.mu.Lock()
	defer f.mu.Unlock()
	var truncations []*pendingTruncation
	for _, v := range f.views {
		if v.mapping.copy == w && v.mapping.acceptsOpens {
			if v.mapping.truncation = new(pendingTruncation); v == requestView {
				v.mapping.truncation.thread = c.actor.Thread
			}
			truncations = append(truncations, v.mapping.truncation)
		}
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, truncation := range truncations {
			truncation.isApplied = true
		}
	}
}

// waitForTruncation precedes a short reply to the READ of thread. It returns once the kernel's size of v is at most
// that of its working copy.
func (v *View) waitForTruncation(ctx context.Context, thread procfs.ThreadID) error {
	f := v.file
	f.mu.Lock()
	truncation := v.mapping.truncation
	wasApplied := truncation != nil && truncation.isApplied
	f.mu.Unlock()
	if truncation == nil || thread != 0 && thread == truncation.thread {
		return nil
	}
	ctx, cancel := f.deadlocks.withTimeout(ctx)
	defer cancel()
	var loweringDone <-chan struct{}
	for interval := releasePollInterval; ; interval = min(2*interval, maxTruncationPollInterval) {
		kernelSize, err := f.table.cache.ReadSize(ctx, v.ID)
		if err != nil {
			return err
		}
		if evaluate(f, func() bool { return v.confirmTruncationLocked(truncation, wasApplied, kernelSize) }) {
			return nil
		}
		// The call may have failed, or may be a sibling's, which first waits for the pages of this READ.
		if loweringDone == nil || isClosed(loweringDone) {
			loweringDone = startTask(func() { _ = v.lowerToCopySize(context.Background()) })
		}
		ctxtime.Sleep(ctx, interval) // ReadSize reports the end of ctx.
	}
}

// confirmTruncationLocked reports whether kernelSize shows no padding. wasApplied is truncation.isApplied from before
// kernelSize was read.
func (v *View) confirmTruncationLocked(truncation *pendingTruncation, wasApplied bool, kernelSize int64) bool {
	// With a larger copy on a bind mount, the kernel keeps that size.
	if w := v.mapping.copy; w != nil && !v.hasReadersLocked() && v.findLargestCopyLocked() == w &&
		kernelSize > w.writer.GetStatus().Size {
		v.recordKernelSizeLocked(kernelSize)
		return false
	}
	if wasApplied && v.mapping.truncation == truncation {
		v.mapping.truncation = nil
	}
	return true
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
