package openfile

import (
	"context"
	"errors"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// An append must not save another open's truncated copy that has bytes, because those may be half of a rewrite. So the
// append goes to the saved version, and the save of the truncated copy adds it again, at its own end.

// hasOnlyAppends reports whether only this client's appends lead from the version olderID to newerID.
func (history saveHistory) hasOnlyAppends(olderID, newerID uint64) bool {
	for _, save := range slices.Backward(history) {
		if save.id == newerID && newerID > olderID && save.footprint.hasOnlyAppends {
			newerID = save.parentID
		}
	}
	return newerID == olderID
}

// copyLaterAppends adds to a mount's copy with an unsaved truncation what the mount has appended to the version
// w.resizeState, if nothing else has changed that version. The caller holds w.mu and File.saveMu.
func (w *workingCopy) copyLaterAppends(ctx context.Context) error {
	f := w.file
	f.mu.Lock()
	newest, older := f.newest, w.resizeState.Version
	isNeeded := older.GetNumber() < newest.Version.GetNumber() &&
		f.saves.hasOnlyAppends(older.GetNumber(), newest.Version.GetNumber())
	f.mu.Unlock()
	if !isNeeded {
		return nil
	}
	reader, err := f.table.client.Files.OpenReader(ctx, toVersion(newest))
	if err != nil {
		return err
	}
	defer reader.Close()
	size, start := w.writer.GetStatus().Size, int64(older.GetSize())
	count, err := w.writer.CopyRange(ctx, reader, start, size, int64(newest.Version.GetSize())-start)
	if err != nil {
		return errors.Join(err, w.writer.Truncate(ctx, size))
	}
	// The copied bytes are other writers', so they stay out of w.footprint.
	w.uncompared.recordWrite(size, size+count)
	f.mu.Lock()
	defer f.mu.Unlock()
	w.resizeState, w.editedRanges = newest, nil
	w.recordNewBaseLocked(w.base)
	return nil
}

// prepareTruncationSave runs copyLaterAppends before a commit with options, and lets a conditional commit replace the
// versions that w then follows. The caller holds w.mu and File.saveMu.
func (w *workingCopy) prepareTruncationSave(ctx context.Context, options *filedata.SaveOptions) error {
	f := w.file
	if !w.footprint.hasUnsavedTruncation || f.table.cache == nil {
		return nil
	}
	err := f.retryOnNewest(ctx, func() error { return w.copyLaterAppends(ctx) })
	f.mu.Lock()
	defer f.mu.Unlock()
	// A save can also end between the O_TRUNC's choice of its base and the truncation.
	id := w.resizeState.Version.GetNumber()
	if options.IsConditional && id > w.status.Base.ID && f.saves.hasOnlyAppends(w.status.Base.ID, id) {
		options.ExpectedID = &id
	}
	return err
}
