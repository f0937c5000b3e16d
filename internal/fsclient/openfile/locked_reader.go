package openfile

import (
	"context"
	"slices"
	"syscall"
)

// Exception 5 of the package comment. A reader that is granted a lock moves to the newest version. All
// readers of a view move together, so each reader of a file that was ever locked exclusively gets its own
// view.

// isReservedForLocks reports whether a view with readerCount readers must not get another.
func isReservedForLocks(wasLockedExclusively bool, readerCount int) bool {
	return wasLockedExclusively && readerCount > 0
}

func (v *View) isReservedForLocksLocked() bool {
	return isReservedForLocks(v.file.wasLockedExclusively, len(v.handles)-v.writerCount)
}

// refreshLockedReaders moves v to the newest version. It fails with ESTALE if that would change
// the bytes of a reader that takes no locks (F1).
func (v *View) refreshLockedReaders(ctx context.Context) error {
	isUnlockedReader := func(h *Handle) bool { return h.isReader && !h.hasRequestedLock.Load() }
	// Another reader may be between its open and its lock call.
	return repeatWhileStale(ctx, func() error {
		return v.changeContent(ctx, func() error {
			if isCurrent, err := v.advanceLocked(ctx); isCurrent || err != nil {
				return err
			}
			if slices.ContainsFunc(v.handles, isUnlockedReader) {
				return syscall.ESTALE
			}
			return v.setContentLocked(ctx, v.getCurrentContentLocked())
		})
	})
}
