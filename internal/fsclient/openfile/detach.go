package openfile

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A save continues after its caller is killed: the bytes were accepted, may be those of other
// processes, and must be saved before the caller's locks end. But the job may be restarted once
// the caller has exited, and the orphaned save must not replace the new job's output. A commit
// that is in flight cannot be changed, so the first attempt of every save is conditional.

// orphanState is set if no process waits for the save of the present changes of a working copy. File.mu guards it.
type orphanState struct {
	// versionID is the newest version that was known when the last caller left.
	versionID uint64
	// editCount is handOffState.editCount at that time, which is never 0. A later edit has a living writer.
	editCount uint64
	// isUnmapped is set if the end of a mapping has orphaned the changes, rather than a killed caller.
	isUnmapped bool
}

func (w *workingCopy) isOrphanedLocked() bool { return w.orphan.editCount == w.handOff.editCount }

func (w *workingCopy) markOrphanedLocked() {
	w.orphan = orphanState{versionID: w.file.getNewestIDLocked(), editCount: w.handOff.editCount}
}

// detachedCall is the value of detachedCallKey in the context of the work of runDetached.
type detachedCall struct {
	// overwriteMu guards isKilled. It is held during an unconditional commit, which a killed caller must wait for.
	overwriteMu sync.Mutex
	isKilled    bool
}

type detachedCallKey struct{}

// runDetached runs work, which saves copies, to its end. In a mount it returns as soon as ctx
// ends, which means that the caller was killed. copies may belong to other files.
func (f *File) runDetached(ctx context.Context, copies []*workingCopy, work func(context.Context) error) error {
	if f.table.cache == nil || ctx.Done() == nil {
		return work(ctx)
	}
	var err error
	call, done := new(detachedCall), make(chan struct{})
	go func() {
		defer close(done)
		err = work(context.WithValue(context.WithoutCancel(ctx), detachedCallKey{}, call))
	}()
	select {
	case <-done:
		return err
	case <-ctx.Done():
	}
	call.overwriteMu.Lock()
	defer call.overwriteMu.Unlock()
	call.isKilled = true
	hasUnsavedChanges := false
	for _, w := range copies {
		w.file.mu.Lock()
		w.markOrphanedLocked()
		hasUnsavedChanges = hasUnsavedChanges || w.status.Dirty
		w.file.mu.Unlock()
	}
	if hasUnsavedChanges {
		f.table.recordOrphanedSave(ctx, done)
	}
	return ctx.Err()
}

// orphanMapping runs before the save of a Close, for which no process waits. The process that has stored to a
// mapping may have exited.
func (h *Handle) orphanMapping() {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	if w := h.view.mapping.copy; w != nil && w.hasMappedStoresLocked() && !w.isOrphanedLocked() {
		w.markOrphanedLocked()
		w.orphan.isUnmapped = true
	}
}

// renewMappingSave lets the save of a Close replace the newest version, if the process that opened the mapped handle
// has outlived the commit of that version, which is then not a restarted job's. It reports whether it has done so.
func (h *Handle) renewMappingSave(ctx context.Context, openerStart procfs.Instant) bool {
	f := h.file
	if f.retryDuringOutage(ctx, func() error { return f.Refresh(ctx) }) != nil {
		return false
	}
	newestID := evaluate(f, f.getNewestIDLocked)
	if !procfs.IsRunning(openerStart) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	w := h.view.mapping.copy
	if w == nil || !w.orphan.isUnmapped || w.orphan.versionID >= newestID {
		return false
	}
	w.orphan.versionID = newestID
	return true
}

// hasOpenHandleLocked reports whether a process can still ask for a save of w.
func (w *workingCopy) hasOpenHandleLocked() bool {
	return slices.ContainsFunc(w.file.handles, func(h *Handle) bool {
		return h.IsWritable() && !h.isClosing.Load() && slices.Contains(h.listCopiesLocked(), w)
	})
}

// getReplaceableID returns the newest known version that a save for call may replace, and whether the save is
// orphaned, and so may replace no other. The caller holds call.overwriteMu.
func (w *workingCopy) getReplaceableID(call *detachedCall) (versionID uint64, isOrphaned bool) {
	w.file.mu.Lock()
	defer w.file.mu.Unlock()
	if call.isKilled || w.isOrphanedLocked() && !w.hasOpenHandleLocked() {
		return max(w.orphan.versionID, w.status.Base.ID), true
	}
	return w.file.getNewestIDLocked(), false
}

// saveUnlessOrphaned is Writer.Save that fails with filedata.ErrConflict if the save has lost its
// caller and would replace a version that was unknown then. The caller holds w.mu.
func (w *workingCopy) saveUnlessOrphaned(
	ctx context.Context, options filedata.SaveOptions,
) (*filedata.SaveResult, error) {
	f := w.file
	if f.table.cache == nil || options.IsConditional || options.LockedRanges != nil {
		return w.writer.Save(ctx, options)
	}
	call, isDetached := ctx.Value(detachedCallKey{}).(*detachedCall)
	if !isDetached {
		call = new(detachedCall)
	}
	call.overwriteMu.Lock()
	expectedID, _ := w.getReplaceableID(call)
	call.overwriteMu.Unlock()
	options.ExpectedID = &expectedID
	saved, err := w.writer.Save(ctx, options)
	if !errors.Is(err, filedata.ErrConflict) {
		return saved, err
	}
	call.overwriteMu.Lock()
	defer call.overwriteMu.Unlock()
	if _, isOrphaned := w.getReplaceableID(call); isOrphaned {
		return nil, err
	}
	options.ExpectedID = nil
	return w.writer.Save(ctx, options)
}

// reportDroppedSave logs that the last attempt of an orphaned save has failed with filedata.ErrConflict.
func (f *File) reportDroppedSave() {
	f.table.discardedSaveCount.Inc()
	f.table.logger.Warn("the save of a killed process or of a mapping without a descriptor was not committed, "+
		"because the file has a newer version", "inode", f.number)
}
