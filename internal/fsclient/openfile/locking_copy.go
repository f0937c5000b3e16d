package openfile

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// A mount's users of fcntl locks share File.lockingCopy, also between their locks. What one of them has written must
// neither keep another on an old version, nor make its later saves conflict.

// chooseLockedCopy gives h the working copy that it uses under a lock.
func (h *Handle) chooseLockedCopy(ctx context.Context, isRangeLock bool) error {
	switch err := h.replaceFailedCopy(ctx); {
	case err != nil:
		return err
	case h.sharesCopy:
		return h.catchUpSharedCopy(ctx, preparedOpen{sharesCopy: true})
	case isRangeLock && h.file.table.cache != nil:
		return h.joinLockingCopy(ctx)
	default:
		return nil
	}
}

// joinLockingCopy makes h and its view's pages use the working copy of the mount's other users of
// fcntl locks. SQLite's connections read each other's writes without a lock call in between.
func (h *Handle) joinLockingCopy(ctx context.Context) error {
	f := h.file
	isJoinedLocked := func(w *workingCopy) bool {
		if f.lockingCopy == nil || f.lockingCopy.checkSavableLocked() != nil {
			f.lockingCopy = w
		}
		return f.lockingCopy == w
	}
	join := func(w *workingCopy) error {
		if evaluate(f, func() bool { return isJoinedLocked(w) }) {
			return nil
		}
		if err := w.save(ctx); err != nil {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if !isJoinedLocked(w) {
			for _, joining := range f.handles {
				if joining.copy == w || joining.view.mapping.copy == w {
					joining.hasInheritedHistory = !f.lockingCopy.status.Dirty
				}
			}
			w.replaceLocked(f.lockingCopy, func(*Handle) bool { return true })
		}
		return nil
	}
	if evaluate(f, func() bool { return h.copy != nil && !isJoinedLocked(h.copy) }) {
		if err := f.lockAppends(ctx); err != nil {
			return err
		}
		defer f.appendMu.unlock()
	}
	return h.useCopy(ctx, join)
}

// dropInheritedHistoryLocked precedes each change of w through h. The saved rewrite of another open must not make h a
// rewriter, but that open stays one while h only reads. isRewrite is set for a truncation to 0.
func (w *workingCopy) dropInheritedHistoryLocked(h *Handle, isRewrite bool) {
	f := w.file
	if w != f.lockingCopy || !h.hasInheritedHistory && !isRewrite {
		return
	}
	if h.hasInheritedHistory {
		w.writer.ResetWriteHistory()
	}
	for _, other := range f.handles {
		other.hasInheritedHistory = false
	}
}

// saveOutdatedLockingCopy saves the working copy of h if the changes of other handles keep it from moving to the newest
// version, and reports whether it has tried. The unlock of h would save those changes too.
func (h *Handle) saveOutdatedLockingCopy(ctx context.Context) bool {
	f := h.file
	w := evaluate(f, func() *workingCopy { return f.lockingCopy })
	isBlockedLocked := func() bool {
		if w == nil || w != h.copy || !w.status.Dirty || w.checkSavableLocked() != nil || w.hasNewestBaseLocked() {
			return false
		}
		for writer := range w.writers {
			if writer.handle != h {
				return true
			}
		}
		return false
	}
	if h.sharesCopy || f.isCoordinatingDatabase() || !evaluate(f, isBlockedLocked) {
		return false
	}
	w.runForOtherWriter(ctx, func(ctx context.Context) error {
		if !evaluate(f, isBlockedLocked) {
			return nil
		}
		return w.saveAtLock(ctx)
	})
	return true
}

// forgetLockedWrites runs when the locks of held end. The saved writes under its exclusive locks are complete, so
// the changes of the next holder do not conflict with the later writes of w.
func (w *workingCopy) forgetLockedWrites(ctx context.Context, held *heldLock) error {
	locked := evaluate(w.file, func() filedata.RangeSet { return held.exclusive.Clip(0, w.status.Size) })
	if len(locked) == 0 {
		return nil
	}
	return w.runIfOpen(ctx, func() error {
		locked.RemoveAll(w.writer.ListChangedRanges())
		if w.writeSet.getWrittenRanges().Overlaps(locked) {
			w.removeWrittenRanges(locked)
			w.writer.ForgetSavedWrites(locked)
		}
		return nil
	})
}
