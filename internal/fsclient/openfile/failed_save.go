package openfile

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// Shells, process exits and MPI libraries ignore the result of close. So the changes of a failed save are stored as an
// unpublished version before that call returns, and a working copy that cannot be saved accepts no further write (F3).

// admitWrite precedes each edit through h other than a writeback. The caller holds w.mu.
func (w *workingCopy) admitWrite(ctx context.Context, h *Handle) error {
	if err := w.removeAbandonedChanges(ctx, h); err != nil {
		return err
	}
	return evaluate(w.file, w.checkSavableLocked)
}

// keepFailedChanges follows a save of w that has failed with err. The caller holds w.mu.
func (w *workingCopy) keepFailedChanges(ctx context.Context, err error) {
	// After a timeout the history is unreachable too, and the save may have been committed.
	if ctx.Err() == nil && !fserr.Is(err, fserr.Unavailable) {
		_ = w.saveToHistory(ctx, "a save has failed") // The caller returns err, even if ctx ends.
	}
}

// saveToHistory stores the bytes of w as an unpublished version, and logs that with message. It fails only if ctx ends.
// The caller holds w.mu.
func (w *workingCopy) saveToHistory(ctx context.Context, message string) error {
	f := w.file
	// The threads in ctx may have lost a lock, which forbids their changes to the file but not this version.
	historyCtx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	switch isAdded, err := w.writer.SaveToHistory(historyCtx); {
	case isAdded:
		f.table.logger.Warn(message+"; 'vulcan history' lists it as unpublished",
			"inode", f.number, "name", f.getEntry().name)
	case err == nil:
	case ctx.Err() != nil:
		return ctx.Err()
	default:
		f.table.logger.Error(message+", and cannot be stored in history",
			"inode", f.number, "name", f.getEntry().name, "error", err)
	}
	return nil
}
