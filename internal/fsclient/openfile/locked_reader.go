package openfile

import (
	"context"
	"slices"
	"syscall"
)

// Exception 5 of the package comment. A reader that is granted a lock moves to the newest version. All
// readers of a view move together, so each reader gets its own view once the file was locked exclusively, or has had
// any lock call on this client.

// isReservedForLocks reports whether a view with readerCount readers must not get another.
func isReservedForLocks(wasLocked bool, readerCount int) bool {
	return wasLocked && readerCount > 0
}

func (v *View) isReservedForLocksLocked() bool {
	return isReservedForLocks(v.file.expectsLocksLocked(), len(v.handles)-v.writerCount)
}

func (f *File) expectsLocksLocked() bool {
	return f.wasLockedExclusively || f.hasLockUsers
}

// findReservedViewLocked returns the newest reserved SharedView of the current content, or nil.
func (f *File) findReservedViewLocked() *View {
	current := f.getContentLocked()
	for _, v := range slices.Backward(f.views) {
		if v.kind == SharedView && v.content.equals(current) && v.isReservedForLocksLocked() {
			return v
		}
	}
	return nil
}

// mayBeSQLiteReader reports whether the size and the open's flags fit SQLite, which sets O_NOFOLLOW since 3.31.
func (f *File) mayBeSQLiteReader(flags int) bool {
	size := toVersion(f.GetState()).Size
	return flags&syscall.O_NOFOLLOW != 0 && size > 0 && size%sqliteMinPageBytes == 0
}

// detectSQLiteReader runs before a read-only open. A connection takes its first lock only at its first query, when
// it may already share its view with an idle one, and a copied database has no history of locks.
// The locks of a connection through an overlay never reach the mount.
func (f *File) detectSQLiteReader(ctx context.Context, request OpenRequest) {
	if f.mayBeSQLiteReader(request.Flags) && !evaluate(f, f.expectsLocksLocked) &&
		!request.AcceptsReservedView && f.hasSQLiteHeader(ctx) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.hasLockUsers = true
	}
}

// refreshLockedReader moves the view of h to the newest version. It fails with ESTALE if that would change
// the bytes of a reader that is not waiting for a lock (F1).
func (h *Handle) refreshLockedReader(ctx context.Context) error {
	v := h.view
	// Another reader may be between its open and its lock call.
	return repeatWhileStale(ctx, func() error {
		return v.changeContent(ctx, func() error {
			if isCurrent, err := v.advanceLocked(ctx); isCurrent || err != nil {
				return err
			}
			waiters, canMove := h.listWaitingReadersLocked()
			if !canMove {
				return syscall.ESTALE
			}
			for _, call := range waiters {
				call.wasMoved = true
			}
			return v.setContentLocked(ctx, v.getCurrentContentLocked())
		})
	})
}

// listWaitingReadersLocked returns the lock calls of the other readers of h's view, and whether each has one.
// A reader that takes locks needs none while nothing was read, because it cannot mix versions.
func (h *Handle) listWaitingReadersLocked() (waiters []*lockCall, isComplete bool) {
	calls := make(map[*Handle]*lockCall)
	for call := range h.file.lockCalls {
		for _, movable := range call.movableHandles {
			calls[movable] = call
		}
	}
	for _, other := range h.view.handles {
		isUnused := other.isClosing.Load() || other.hasRequestedLock.Load() && !h.view.wasRead.Load()
		if other != h && other.isReader && !isUnused {
			waiters = append(waiters, calls[other])
		}
	}
	return waiters, !slices.Contains(waiters, nil)
}
