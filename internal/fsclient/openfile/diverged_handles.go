package openfile

import (
	"bytes"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The pages of an update view show one working copy, although some of its handles may have another. sendfile and
// splice read those pages, so they also begin a mapping (exception 2) that no process has.

// CheckPagesForReadCall fails with EINVAL if pages, the result of ReadPages for length bytes at offset, differ
// from the handle's own bytes, and isReadCall reports a call such as sendfile. Libraries then use read.
func (h *Handle) CheckPagesForReadCall(
	ctx context.Context, pages []byte, offset int64, length int, isReadCall func() bool,
) error {
	w := h.acquireCopy(false)
	if w == nil {
		return nil
	}
	defer w.release()
	if !evaluate(h.file, h.hasPrivateCopyLocked) || !isReadCall() {
		return nil
	}
	own, err := w.writer.BorrowAt(ctx, make([]byte, length), offset)
	if err != nil {
		return err
	}
	defer own.Release()
	if !bytes.Equal(own.Data, pages) {
		return syscall.EINVAL
	}
	return nil
}

// hasLargerSiblingLocked reports whether another handle of the view depends on a larger size than the pages of h have.
// sendfile cannot use those pages: their short READ either lowers the kernel's size, which ends the other handle's
// copies early, or is ignored, so that the call continues with zeros.
func (h *Handle) hasLargerSiblingLocked() bool {
	f, v, w := h.file, h.view, h.view.mapping.copy
	if w == nil {
		w = h.chooseMappedCopyLocked()
	}
	size := w.status.Size
	movesToNewest := v.mapping.groupVersionID == f.getNewestIDLocked() || !w.writer.GetStatus().Used
	if v.mapping.copy == nil && !w.status.Dirty && movesToNewest {
		size = int64(f.newest.Attributes.Size)
	}
	return slices.ContainsFunc(v.handles, func(other *Handle) bool {
		if other == h || other.isReader || other.copy.status.Size <= size || other.isClosing.Load() {
			return false
		}
		other.joinMappingLocked()
		return other.copy != w && other.copy.writer.GetStatus().Used
	})
}

// RecordShortPageRead must follow a ReadPages of a writable handle that has reached the end of the file.
func (h *Handle) RecordShortPageRead() {
	v := h.view
	isLarger := func(other *Handle) bool {
		return !other.isReader && other.copy.status.Size > v.mapping.copy.status.Size
	}
	if evaluate(h.file, func() bool { return v.mapping.copy != nil && slices.ContainsFunc(v.handles, isLarger) }) {
		v.hasMappedPadding.Store(true)
	}
}

// DropMappedPadding must begin each request that can give the kernel the size of a larger copy than the mapped one.
// A sendfile would then return the padding of the cached last page, instead of ending at a short READ.
func (v *View) DropMappedPadding(ctx context.Context) {
	const invalidationTimeout = time.Second // The request may block the writeback of that page.
	if !v.hasMappedPadding.Swap(false) {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		if w := evaluate(v.file, func() *workingCopy { return v.mapping.copy }); w != nil {
			v.file.table.cache.InvalidatePages(v.ID, evaluate(v.file, func() int64 { return w.status.Size }), 0)
		}
	}()
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(invalidationTimeout):
	}
}

// separateUnlockedWriters runs when h is granted a lock. If only the unsaved writes of other handles keep the mapped
// copy from moving to the newest version, it becomes their private copy, and the rest of the view gets a new one.
// A writer whose process has a shared mapping of the file cannot leave the pages.
func (h *Handle) separateUnlockedWriters(ctx context.Context) error {
	f, v := h.file, h.view
	listEditors := func() []procfs.ThreadID {
		w := v.mapping.copy
		isInseparable := func(other *Handle) bool {
			return other.copy == w && other.hasOwnChangesLocked() && (other == h || !other.usesDirectIO)
		}
		if !v.mapping.isShared() || h.copy != w || h.sharesCopy || w == f.lockingCopy || f.role != roleNone ||
			!w.status.Dirty || w.hasNewestBaseLocked() || w.wasWrittenByLocked(0) ||
			slices.ContainsFunc(f.handles, isInseparable) {
			return nil
		}
		return w.listEditorsLocked()
	}
	editors := evaluate(f, listEditors)
	hasMapping := func(process procfs.ThreadID) bool { return procfs.HasSharedMapping(process, uint64(f.number)) }
	if len(editors) == 0 || slices.ContainsFunc(editors, hasMapping) {
		return nil
	}
	return h.useCopy(ctx, true, func(w *workingCopy) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if !slices.Equal(listEditors(), editors) {
			return nil
		}
		next, err := f.addCopyLocked(ctx, preparedOpen{})
		if err != nil {
			return err
		}
		defer next.releaseLocked()
		writers := slices.DeleteFunc(slices.Clone(v.handles), func(other *Handle) bool {
			return !other.hasOwnChangesLocked()
		})
		next.writer.MarkUsed()
		w.replaceLocked(next, func(other *Handle) bool { return other.view == v && !slices.Contains(writers, other) })
		v.mapping.firstID = next.status.Base.ID
		return nil
	})
}

// isForeignCopyLocked reports whether w is the mapped copy of h's view, and has no unsaved change that may be h's.
func (h *Handle) isForeignCopyLocked(w *workingCopy) bool {
	return w != h.copy && !h.sharesCopy && !w.hasMappedStoresLocked()
}

// hasOnlyForeignWritesLocked reports whether h uses the mapped copy without locks, and all its unsaved changes are
// writes through other handles, whose own closes will save them.
func (h *Handle) hasOnlyForeignWritesLocked() bool {
	f, w := h.file, h.copy
	if w == nil || w != h.view.mapping.copy || h.sharesCopy || h.hasRequestedLock.Load() || f.role != roleNone ||
		w.failure != nil || w.hasPendingTimesLocked() {
		return false
	}
	for writer := range w.writers {
		mayBeOwn := writer.handle == h || h.isReopen || writer.handle.isReopen
		if mayBeOwn || writer.isWriteback || writer.handle.isClosing.Load() {
			return false
		}
	}
	return len(w.writers) > 0
}

// hasConflictingSaveLocked reports whether the mapped copy w has writes or locks but no stores, and cannot merge with
// the save of a private copy on v. The caller holds w.mu.
func (v *View) hasConflictingSaveLocked(w *workingCopy) bool {
	f := v.file
	dependsOnBase := w.status.Dirty || len(w.footprint.getWrittenRanges()) > 0 || w.lockSession != 0
	if !v.isMappingBehindLocked() || v.mapping.copy != w || !dependsOnBase ||
		w.unshared.hasStores || f.role != roleNone {
		return false
	}
	_, decision := f.saves.findForeignRanges(w.footprint, w.status.Base.ID, f.getNewestIDLocked())
	return decision == replaceMissedSaves
}

// resolveConflictingSave keeps w on its version, unless that save has the same bytes. The save then counts as an
// independent writer's. The caller holds w.mu.
func (v *View) resolveConflictingSave(ctx context.Context, w *workingCopy) error {
	f := v.file
	if err := f.saveMu.lock(ctx); err != nil {
		return err
	}
	defer f.saveMu.unlock()
	if w.adoptIdenticalVersion(ctx) {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() == nil && v.hasConflictingSaveLocked(w) {
		v.mapping.groupVersionID = w.status.Base.ID
	}
	return ctx.Err()
}

// hasOutdatedShorterCopyLocked reports whether h has a clean copy of another version than its view's larger mapped
// copy. SEEK_END would return the size of the mapping, below which the kernel's size must not fall.
func (h *Handle) hasOutdatedShorterCopyLocked() bool {
	h.joinMappingLocked()
	own, mapped := h.copy.status, h.view.mapping.copy
	return h.usesDirectIO && mapped != nil && !own.Dirty && own.Size < mapped.status.Size &&
		own.Base.ID != mapped.status.Base.ID
}
