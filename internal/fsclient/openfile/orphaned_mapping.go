package openfile

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// No process waits for the save of a mapping that has outlived its descriptor. The next job may have run by then, so
// that save is orphaned: it replaces no version that was unknown at the mapping's end.

// orphanState describes such a save. File.mu guards it.
type orphanState struct {
	// versionID is the newest version that the save may replace.
	versionID uint64
	// editCount is handOffState.editCount at the mapping's end, which is never 0. A later edit has a living writer.
	editCount uint64
}

func (w *workingCopy) isOrphanedLocked() bool { return w.orphan.editCount == w.handOff.editCount }

// hasOpenHandleLocked reports whether a process can still ask for a save of changes in w that may be its own.
func (w *workingCopy) hasOpenHandleLocked() bool {
	return slices.ContainsFunc(w.file.handles, func(h *Handle) bool {
		return h.IsWritable() && w.isUsedByLocked(h) && (h.view.mapping.isShared || h.hasOwnChangesLocked())
	})
}

// orphanMapping runs before the save of a Close. That save may replace the present version only if the process that
// used the mapping has outlived its commit, which is then not a restarted job's.
func (h *Handle) orphanMapping(ctx context.Context) {
	f := h.file
	f.mu.Lock()
	w, process := h.view.mapping.copy, h.getMappingProcessLocked()
	if w == nil || !w.hasMappedStoresLocked() || w.isOrphanedLocked() {
		f.mu.Unlock()
		return
	}
	orphan := orphanState{versionID: f.getNewestIDLocked(), editCount: w.handOff.editCount}
	w.orphan = orphan
	f.mu.Unlock()
	if h.limitKilledMapping() {
		return
	}
	start := procfs.ReadStart(process)
	if !procfs.IsRunning(start) || f.retryDuringOutage(ctx, func() error { return f.Refresh(ctx) }) != nil {
		return
	}
	newestID := evaluate(f, f.getNewestIDLocked)
	isRunning := procfs.IsRunning(start)
	f.mu.Lock()
	defer f.mu.Unlock()
	if isRunning && w.orphan == orphan {
		w.orphan.versionID = newestID
	}
}

// limitKilledMapping gives the orphaned save of h a deadline, and reports true, if the user of its mappings was killed.
func (h *Handle) limitKilledMapping() bool {
	f := h.file
	f.mu.Lock()
	w, process := h.view.mapping.copy, h.getMappingProcessLocked()
	isOrphaned := w != nil && w.isOrphanedLocked()
	f.mu.Unlock()
	if !isOrphaned || !h.isMappingKilled() {
		return false
	}
	w.setDeadline(process, time.Now().Add(filedata.CommitTimeout), w.file.table.newClaimedMemoryLister(process))
	return true
}

// saveUnlessOrphaned is Writer.Save that fails with filedata.ErrConflict if the save is orphaned and has missed a
// version, or if it is past its deadline. The caller holds w.mu.
func (w *workingCopy) saveUnlessOrphaned(
	ctx context.Context, options filedata.SaveOptions,
) (*filedata.SaveResult, error) {
	f := w.file
	if f.table.cache != nil {
		options.Deadline = &w.commitDeadline
	}
	f.mu.Lock()
	if !options.IsConditional && options.KnownID == nil && w.isOrphanedLocked() && !w.hasOpenHandleLocked() {
		if options.KnownID = new(max(w.orphan.versionID, w.status.Base.ID)); options.LockedRanges == nil {
			options.ExpectedID = options.KnownID
		}
	}
	f.mu.Unlock()
	return w.writer.Save(ctx, options)
}
