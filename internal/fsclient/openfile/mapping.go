package openfile

import (
	"cmp"
	"context"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// Exception 2 of the package comment. Mappings are coherent only within one view, and an open does not say
// whether it will be mapped. So the read-write opens of one version share an update view, on which each uses
// direct I/O and a private working copy. The first read of a page reveals a mapping. From then on the view's
// pages show one working copy, which its handles join.

// needsUpdateView reports whether an open with these flags belongs on the current update view.
// LMDB commits through a second, synchronous open.
func needsUpdateView(flags int) bool {
	access := flags & (syscall.O_ACCMODE | syscall.O_TRUNC | syscall.O_APPEND)
	return access == syscall.O_RDWR || access == syscall.O_WRONLY && flags&syscall.O_DSYNC != 0
}

// canJoinMapping reports whether an open with these flags may share a mapping. Unlike needsUpdateView, it
// accepts O_TRUNC, which starts a new update view.
func canJoinMapping(flags int) bool {
	return needsUpdateView(flags &^ syscall.O_TRUNC)
}

// privateCopyFacts is what shouldJoinMapping needs to know about a handle's working copy.
type privateCopyFacts struct {
	baseID                    uint64
	isUsed, hasUnsavedChanges bool
}

// shouldJoinMapping reports whether a handle replaces its private copy with the mapped one, which had the
// version firstID when it was mapped and has currentID now. The handle must still read its own writes, and
// must not mix the version that it has read with another.
func shouldJoinMapping(private privateCopyFacts, firstID, currentID uint64) bool {
	return !private.hasUnsavedChanges && private.baseID <= currentID && (!private.isUsed || private.baseID >= firstID)
}

// mapping is the part of a view that concerns mappings by its writers.
type mapping struct {
	// copy is the working copy that the view's pages show, or nil. It had the version firstID then.
	copy    *workingCopy
	firstID uint64
	// isAssumed is set if copy is cached only because it might be mapped; see mapping_fallback.go.
	isAssumed bool
	// groupVersionID is the last version that a handle of the view has opened or saved.
	groupVersionID uint64
	// lock is nil unless other mounts know of the mapping; see pending_save.go.
	lock *mappingLock
	// processes has a record for each writable handle that has read pages, or was flushed while the view was mapped.
	processes map[*Handle]*mappingProcesses
}

func (m mapping) isShared() bool { return m.copy != nil && !m.isAssumed }

func (v *View) isUpdateViewLocked() bool { return v.kind == UpdateView }

// findUpdateViewLocked returns the update view that a new open joins, or nil if each one has
// missed a save. A caller that acts on nil has called lockUpdateViews.
func (f *File) findUpdateViewLocked() (found *View) {
	if v := f.findDatabaseViewLocked(); v != nil {
		return v
	}
	newestID := f.getNewestIDLocked()
	for _, v := range f.views {
		switch w := v.mapping.copy; {
		case v.kind != UpdateView || v.mapping.isAssumed:
		case w != nil:
			if w.status.Base.ID == newestID && w.checkSavableLocked() == nil {
				return v
			}
		case v.writerCount == 0 && found == nil, v.writerCount > 0 && v.mapping.groupVersionID == newestID:
			found = v
		case v.writerCount > 0 && (found == nil || found.writerCount == 0) && v.isUnusedDatabaseViewLocked():
			found = v
		}
	}
	return found
}

// lockUpdateViews locks saveMu once no update view is outdated by a save of its own handles.
// New opens would otherwise get a second view, whose mappings are not coherent with the first.
func (f *File) lockUpdateViews(ctx context.Context) error {
	f.confirmAssumedMapping(ctx)
	for {
		if err := f.saveMu.lock(ctx); err != nil {
			return err
		}
		lagging := evaluate(f, func() *View {
			if index := slices.IndexFunc(f.views, (*View).isMappingBehindLocked); index >= 0 {
				return f.views[index]
			}
			return nil
		})
		if lagging == nil {
			return nil
		}
		f.saveMu.unlock()
		// A copy whose save has failed is no longer behind, and its own handles report that.
		if err := lagging.catchUpMapping(ctx); err != nil && evaluate(f, lagging.isMappingBehindLocked) {
			return err
		}
	}
}

// isMappingBehindLocked reports whether a private copy on a mapped view has saved the newest version.
func (v *View) isMappingBehindLocked() bool {
	w, newestID := v.mapping.copy, v.file.getNewestIDLocked()
	return v.kind == UpdateView && w != nil && w.failure == nil &&
		v.mapping.groupVersionID == newestID && w.status.Base.ID < newestID
}

// catchUpMapping moves the mapped copy to the version that a private copy on v has saved.
func (v *View) catchUpMapping(ctx context.Context) error {
	w := evaluate(v.file, func() *workingCopy {
		if !v.isMappingBehindLocked() {
			return nil
		}
		return v.mapping.copy.retainLocked()
	})
	if w == nil {
		return nil
	}
	defer w.release()
	defer v.file.SynchronizeViews(ctx)
	return w.runExclusively(ctx, func() error {
		if evaluate(v.file, func() bool { return v.hasConflictingSaveLocked(w) }) {
			return v.resolveConflictingSave(ctx, w)
		}
		if err := w.commit(ctx, filedata.SaveOptions{}); err != nil {
			return err
		}
		return w.rebase(ctx)
	})
}

// advanceGroupsLocked updates groupVersionID after a save of w, so that the save does not outdate the views
// of w's own handles.
func (w *workingCopy) advanceGroupsLocked() {
	for _, h := range w.file.handles {
		if h.copy == w || h.view.mapping.copy == w {
			h.view.mapping.groupVersionID = w.savedID
		}
	}
}

// findPreviewedCopyLocked returns the copy on an update view whose unsaved bytes stat shows, or nil.
func (v *View) findPreviewedCopyLocked() *workingCopy {
	for _, h := range slices.Backward(v.handles) {
		if v.kind == UpdateView && !h.isReader && h.copy.isPreviewedLocked() {
			return h.copy
		}
	}
	return nil
}

// chooseMappedCopyLocked returns the working copy that the pages must show if h reads the first one.
func (h *Handle) chooseMappedCopyLocked() *workingCopy {
	locking := h.file.lockingCopy
	usesLocks := func(other *Handle) bool { return other.copy == locking }
	if locking != nil && slices.ContainsFunc(h.view.handles, usesLocks) {
		return locking
	}
	if previewed := h.view.findPreviewedCopyLocked(); previewed != nil && !h.copy.status.Dirty {
		return previewed
	}
	return h.copy
}

// beginMapping runs before each read of pages. It chooses the working copy that the view's pages show, if
// they need one, and reports whether they show a working copy.
func (h *Handle) beginMapping(ctx context.Context, offset int64) (bool, error) {
	f, v := h.file, h.view
	f.mu.Lock()
	if v.mapping.isAssumed && !v.cache.hasCopyPages {
		f.mu.Unlock()
		return true, h.prepareFirstCachedRead(ctx, offset)
	}
	if v.mapping.copy != nil || h.isReader {
		defer f.mu.Unlock()
		v.cache.hasCopyPages = v.mapping.copy != nil
		return v.mapping.copy != nil, nil
	}
	if v.hasCachedReadersLocked() {
		// The pages of this bind mount belong to its readers, so they can only show the same bytes.
		defer f.mu.Unlock()
		if status := h.copy.status; status.Dirty || !v.content.equals(newSavedContent(h.copy.base)) {
			return false, syscall.ESTALE
		}
		h.copy.writer.MarkUsed()
		return false, nil
	}
	w := h.chooseMappedCopyLocked().retainLocked()
	f.mu.Unlock()
	defer w.release()
	mapCopy := func() (err error) {
		// It asks for no newer version, because the length of a mapping or sendfile may be the size of this one.
		f.mu.Lock()
		state, newestID := v.mapping, f.getNewestIDLocked()
		f.mu.Unlock()
		switch {
		case state.copy != nil:
			return nil
		case state.groupVersionID == newestID:
			err = w.rebase(ctx)
		default:
			err = w.followNewestVersion(ctx, false)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if err == nil && v.mapping.copy == nil {
			v.setMappedCopyLocked(w)
		}
		return err
	}
	return true, f.retryOnNewest(ctx, func() error { return w.runExclusively(ctx, mapCopy) })
}

func (v *View) setMappedCopyLocked(w *workingCopy) {
	w.writer.MarkUsed()
	w.writer.MarkMapped()
	w.isUnreadCreation = false
	v.mapping.copy, v.mapping.firstID, v.cache.hasCopyPages = w.retainLocked(), w.status.Base.ID, true
}

func (v *View) endMappingLocked() {
	if v.mapping.copy != nil {
		v.mapping.copy.releaseLocked()
	}
	v.mapping.releaseLock()
	v.mapping, v.cache.staleCopyOffset, v.cache.grownCopy, v.cache.hasCopyPages = mapping{}, nil, nil, false
	v.dropOutdatedBytesLocked(nil)
}

// joinMappingLocked ends the private copy of a handle on a mapped view, if it may and no call uses it.
func (h *Handle) joinMappingLocked() {
	w, m := h.copy, h.view.mapping
	if w == nil || !m.isShared() || w == m.copy || w.referenceCount > 1 || !canJoinMapping(h.flags) {
		return
	}
	facts := privateCopyFacts{w.status.Base.ID, w.writer.GetStatus().Used, w.status.Dirty || w.failure != nil}
	if w != h.file.lockingCopy && shouldJoinMapping(facts, m.firstID, m.copy.status.Base.ID) {
		h.copy = m.copy.retainLocked()
		h.copy.lockSession = cmp.Or(h.copy.lockSession, w.lockSession)
		w.releaseLocked()
	}
}

// prepareMapping runs before an open, and reports whether its view counts as mapped from the start.
func (v *View) prepareMapping(ctx context.Context, request OpenRequest) bool {
	f := v.file
	if f.table.cache == nil || f.table.isGateway || !canJoinMapping(request.Flags) {
		return false
	}
	f.waitForAssumedMappings()
	return evaluate(f, func() bool { return f.role == roleLog }) || f.opensLargeSQLiteDatabase(ctx, request.Flags)
}

// chooseCachingLocked sets usesDirectIO for a new handle with a working copy. Direct I/O halves
// the cost of a write, and no cached page can outlive a change of the base version. An appender
// that joins a mapped view uses it too, because the kernel would cache its bytes at an offset that another may take.
func (h *Handle) chooseCachingLocked(isMappedFromStart bool) {
	v := h.view
	switch {
	case len(v.handles) > 0 && h.flags&syscall.O_TRUNC == 0:
		h.joinMappingLocked()
	case len(v.handles) > 0:
	case isMappedFromStart:
		v.setMappedCopyLocked(h.copy)
	case !h.sharesCopy:
		h.assumeMappingLocked()
	}
	h.recordUnsharedOpenLocked()
	h.assignOpenIndexLocked()
	h.usesDirectIO = h.copy != v.mapping.copy || h.flags&syscall.O_APPEND != 0 && len(v.handles) > 0
}

// writeBackMappings makes the kernel send the dirty pages that show w, and reports whether w is mapped.
func (w *workingCopy) writeBackMappings() bool {
	views := evaluate(w.file, func() []*View {
		return slices.DeleteFunc(slices.Clone(w.file.views), func(v *View) bool { return v.mapping.copy != w })
	})
	for _, v := range views {
		w.file.table.cache.InvalidatePages(v.ID, 0, 0)
	}
	return len(views) > 0
}
