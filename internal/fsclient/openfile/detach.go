package openfile

import (
	"context"
	"errors"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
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
	// session was the client's at that time.
	session ids.SessionID
	// hasKilledCaller is set if a killed process has left the save. isMappingKilled is set once the handle of a killed
	// process on a mapped view is in its Close, and hasLivingMapping if another process had a mapping then.
	hasKilledCaller, isMappingKilled, hasLivingMapping bool
}

func (w *workingCopy) isOrphanedLocked() bool { return w.orphan.editCount == w.handOff.editCount }

// markOrphanedLocked keeps the mark of changes that have no living writer left, because their job may have been
// restarted since.
func (w *workingCopy) markOrphanedLocked() {
	if !w.isOrphanedLocked() || w.hasLivingWriterLocked() {
		w.orphan = orphanState{versionID: w.file.getNewestIDLocked(), editCount: w.handOff.editCount}
		w.orphan.session = w.file.table.client.Session.ID()
	}
}

// hasLivingWriterLocked is hasOpenHandleLocked, except for a descriptor that has outlived all its killed writers.
func (w *workingCopy) hasLivingWriterLocked() bool {
	isAlive := !w.orphan.hasKilledCaller
	for writer := range w.writers {
		isAlive = isAlive ||
			!writer.isWriteback && !procfs.IsExiting(writer.process) && !procfs.HasEnded(writer.process)
	}
	return isAlive && w.hasOpenHandleLocked()
}

// savedHandleKey has the *Handle in the context of its own save. Any other save acts for an unrelated process.
type savedHandleKey struct{}

// isSaveOrphanedLocked reports whether no living process has made the changes of w, or has asked for the save in ctx.
func (w *workingCopy) isSaveOrphanedLocked(ctx context.Context) bool {
	if h, isOwnSave := ctx.Value(savedHandleKey{}).(*Handle); isOwnSave && w.isUsedByLocked(h) {
		return w.isOrphanedLocked() && !w.hasOpenHandleLocked()
	}
	return w.isOrphanedLocked() && !w.hasLivingWriterLocked()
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
	call.isKilled = true
	hasUnsavedChanges, exitDelay := false, releaseTimeout
	var announcements []<-chan struct{}
	for _, w := range copies {
		w.file.mu.Lock()
		needsAnnouncement := w.mayBeResumedLocked() && !w.isOrphanedLocked()
		w.markOrphanedLocked()
		w.orphan.hasKilledCaller = true
		hasUnsavedChanges = hasUnsavedChanges || w.status.Dirty
		w.file.mu.Unlock()
		if needsAnnouncement {
			announcements = append(announcements, w.file.announceDelayedAppend(done))
			exitDelay = pendingSaveTimeout // It covers a change of leader.
		}
	}
	call.overwriteMu.Unlock()
	if hasUnsavedChanges {
		f.table.recordOrphanedSave(ctx, done).waitForAnnouncements(announcements, exitDelay)
	}
	return ctx.Err()
}

// orphanMapping runs before the save of a Close, for which no process waits. That save may replace the present
// version only if the process that used the mapping has outlived its commit, which is then not a restarted job's.
func (h *Handle) orphanMapping(ctx context.Context) {
	f := h.file
	f.mu.Lock()
	w, process := h.view.mapping.copy, h.getMappingProcessLocked()
	if w == nil || !w.hasMappedStoresLocked() || w.isOrphanedLocked() {
		f.mu.Unlock()
		return
	}
	w.markOrphanedLocked()
	orphan := w.orphan
	f.mu.Unlock()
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

// getReplaceableID returns the newest known version that a save for call may replace, and whether the save is
// orphaned, and so may replace no other. The caller holds call.overwriteMu.
func (w *workingCopy) getReplaceableID(ctx context.Context, call *detachedCall) (versionID uint64, isOrphaned bool) {
	w.file.mu.Lock()
	defer w.file.mu.Unlock()
	if call.isKilled || w.isSaveOrphanedLocked(ctx) {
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
	if f.table.cache == nil || options.IsConditional || options.KnownID != nil {
		return w.writer.Save(ctx, options)
	}
	call, isDetached := ctx.Value(detachedCallKey{}).(*detachedCall)
	if !isDetached {
		call = new(detachedCall)
	}
	call.overwriteMu.Lock()
	expectedID, _ := w.getReplaceableID(ctx, call)
	call.overwriteMu.Unlock()
	hasMissedSave := func() bool { return expectedID > max(w.status.Base.ID, f.savedID) }
	if w.isPartialUpdateDuringRestart(options) && evaluate(f, hasMissedSave) {
		return nil, f.newRestartConflictError()
	}
	if options.KnownID = &expectedID; options.LockedRanges == nil {
		options.ExpectedID = &expectedID
	}
	saved, err := w.writer.Save(context.WithValue(ctx, savedCopyKey{}, w), options)
	if !errors.Is(err, filedata.ErrConflict) {
		return saved, err
	}
	call.overwriteMu.Lock()
	defer call.overwriteMu.Unlock()
	if _, isOrphaned := w.getReplaceableID(ctx, call); isOrphaned {
		return nil, err
	}
	if w.isPartialUpdateDuringRestart(options) {
		return nil, f.newRestartConflictError()
	}
	options.ExpectedID, options.KnownID = nil, nil
	return w.writer.Save(ctx, options)
}

// reportDroppedSave logs that the last attempt of an orphaned save has failed with filedata.ErrConflict.
func (f *File) reportDroppedSave() {
	f.table.discardedSaveCount.Inc()
	f.table.logger.Warn("the save of a killed process or of a mapping without a descriptor was not committed, "+
		"because the file has a newer version", "inode", f.number)
}
