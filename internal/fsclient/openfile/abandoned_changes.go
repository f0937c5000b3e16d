package openfile

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The changes of a killed process are abandoned once their deadline has passed. Other opens no longer see them, and the
// next use of their working copy moves them into history. Living processes may share that copy:
//
//   - Other appenders keep their bytes.
//   - A process that has the killed one's descriptor continues the same writer, so its write or save keeps the changes.
//   - Any other open gets EIO if it may depend on them, and otherwise a clean copy.

// appendRun is a sequence of unsaved appends by one process.
type appendRun struct {
	process procfs.ThreadID
	length  int64
}

// recordAppendRunLocked notes that process has appended length bytes.
func (w *workingCopy) recordAppendRunLocked(process procfs.ThreadID, length int64) {
	if last := len(w.appendRuns) - 1; last >= 0 && w.appendRuns[last].process == process {
		w.appendRuns[last].length += length
	} else {
		w.appendRuns = append(w.appendRuns, appendRun{process, length})
	}
}

// forgetSavedWritersLocked follows a commit or a discard of all changes but the last unsavedBytes.
func (w *workingCopy) forgetSavedWritersLocked(unsavedBytes int64) {
	index := len(w.appendRuns)
	for ; index > 0 && unsavedBytes > 0; index-- {
		run := &w.appendRuns[index-1]
		run.length = min(run.length, unsavedBytes)
		unsavedBytes -= run.length
	}
	w.appendRuns = slices.Delete(w.appendRuns, 0, index)
	w.dropUnusedDeadlinesLocked()
}

func (w *workingCopy) dropUnusedDeadlinesLocked() {
	maps.DeleteFunc(w.killed.deadlines, func(process procfs.ThreadID, _ time.Time) bool {
		return !slices.ContainsFunc(w.appendRuns, func(run appendRun) bool { return run.process == process })
	})
	w.updateCommitLimitLocked()
}

func (w *workingCopy) isAbandonedLocked() bool {
	return len(w.killed.deadlines) > 0 && w.commitDeadline.IsPastLimit()
}

// isUsableLocked reports whether other opens may see the changes of w, or join it.
func (w *workingCopy) isUsableLocked() bool { return w.failure == nil && !w.isAbandonedLocked() }

// isUsedByLocked reports whether h is an open handle of w.
func (w *workingCopy) isUsedByLocked(h *Handle) bool { return h.copy == w && !h.isClosing.Load() }

// savedHandleKey has the *Handle in the context of its own save. Any other save acts for an unrelated process.
type savedHandleKey struct{}

// getLivingRequester returns the handle through which a living process has asked for the save in ctx, or nil.
func getLivingRequester(ctx context.Context) *Handle {
	h, _ := ctx.Value(savedHandleKey{}).(*Handle)
	caller, isDetached := ctx.Value(callerKey{}).(context.Context)
	if h == nil || h.isClosing.Load() || isDetached && caller.Err() != nil {
		return nil
	}
	return h
}

// removeAbandonedChanges must precede each edit and commit. requester is the handle of a living caller, or nil. The
// caller holds w.mu.
func (w *workingCopy) removeAbandonedChanges(ctx context.Context, requester *Handle) error {
	f := w.file
	f.mu.Lock()
	onlyOpen := w.killed.onlyOpen
	isInherited := onlyOpen != nil && w.isUsedByLocked(onlyOpen)
	remove := w.discardChanges
	switch {
	case !w.isAbandonedLocked() || w.failure != nil:
		f.mu.Unlock()
		return nil
	case !w.status.HasPositionalChange:
		remove = w.removeAbandonedAppends
	case isInherited && requester == nil:
		f.mu.Unlock()
		return f.newAbandonedChangesError()
	case isInherited && (requester == onlyOpen || requester.isReopen):
		w.clearDeadlinesLocked()
		f.mu.Unlock()
		return nil
	}
	f.mu.Unlock()
	defer f.startSynchronization()
	return remove(ctx)
}

func (f *File) newAbandonedChangesError() error {
	return fmt.Errorf("the working copy of inode %d has changes of an ended process that can no longer be "+
		"committed; open the file again: %w", f.number, syscall.EIO)
}

// saveAbandonedToHistory is saveToHistory for abandoned or orphaned changes. The caller holds w.mu.
func (w *workingCopy) saveAbandonedToHistory(ctx context.Context) error {
	const message = "the save of a killed process, or of a mapping without a descriptor, came too late to be committed"
	err := w.saveToHistory(ctx, message)
	if err == nil {
		w.file.table.discardedSaveCount.Inc()
	}
	return err
}

// removeAbandonedAppends leaves w with the appends of the other processes. The caller holds w.mu.
func (w *workingCopy) removeAbandonedAppends(ctx context.Context) error {
	f := w.file
	refresh := func() error { return f.Refresh(ctx) }
	if err := cmp.Or(w.saveAbandonedToHistory(ctx), f.retryDuringOutage(ctx, refresh)); err != nil {
		return err
	}
	f.mu.Lock()
	now, deadlines, base := time.Now(), maps.Clone(w.killed.deadlines), f.newest
	isAbandoned := func(process procfs.ThreadID) bool {
		deadline, hasDeadline := deadlines[process]
		return hasDeadline && now.After(deadline)
	}
	var kept filedata.RangeSet
	offset := w.status.Base.Size
	for _, run := range w.appendRuns {
		if !isAbandoned(run.process) {
			kept.Add(offset, offset+run.length)
		}
		offset += run.length
	}
	f.mu.Unlock()
	err := w.writer.KeepAppends(context.WithoutCancel(ctx), toVersion(base), kept)
	f.mu.Lock()
	defer f.mu.Unlock()
	if w.discardPreviewedAppendsLocked(); err != nil {
		w.failure, w.preview = err, nil
		return err
	}
	w.appendRuns = slices.DeleteFunc(w.appendRuns, func(run appendRun) bool { return isAbandoned(run.process) })
	maps.DeleteFunc(w.writers, func(writer writerID, _ struct{}) bool { return isAbandoned(writer.process) })
	if p := w.partialAppend; p != nil && (procfs.IsKilled(p.thread) || procfs.HasEnded(p.thread)) {
		w.endPartialAppendLocked()
	}
	w.dropUnusedDeadlinesLocked()
	w.recordNewBaseLocked(base)
	w.writeSet = new(writeSet)
	w.recordWrite(w.status.Base.Size, w.status.Size-w.status.Base.Size)
	return nil
}

// discardChanges moves all unsaved changes into history. It fails w if an open may depend on them. The caller
// holds w.mu.
func (w *workingCopy) discardChanges(ctx context.Context) error {
	f := w.file
	if err := w.saveAbandonedToHistory(ctx); err != nil {
		return err
	}
	f.mu.Lock()
	users := slices.DeleteFunc(slices.Clone(f.handles), func(h *Handle) bool { return !w.isUsedByLocked(h) })
	// A writeback does not identify its mapping, and the processes of a database synchronize each other's writes.
	mayDependOnChanges := func(h *Handle) bool {
		return h.hasOwnChangesLocked() || h.view.mapping.isShared || h.isDatabaseOpenLocked() || h.sharesCopy
	}
	w.discardPreviewedAppendsLocked()
	if len(users) == 0 || slices.ContainsFunc(users, mayDependOnChanges) {
		defer f.mu.Unlock()
		w.failure, w.preview = f.newAbandonedChangesError(), nil
		w.releaseMappingLocksLocked()
		return w.failure
	}
	f.mu.Unlock()
	return f.retryOnNewest(ctx, func() error {
		// The other opens must not continue in another version.
		return w.resetTo(ctx, evaluate(f, func() metaclient.State { return w.base }))
	})
}
