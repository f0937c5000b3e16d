package openfile

import "context"

// A save that has missed another client's version succeeds without a commit if its writes have changed no byte. That
// is right only for writes before that version. A later one would have restored the old bytes on a local disk.
// Only the time of the newest version is known, so a save that has missed several versions fails.

// precedesNewestVersion is filedata.SaveOptions.PrecedesNewest. The caller holds w.mu.
func (w *workingCopy) precedesNewestVersion(ctx context.Context) bool {
	newest, err := w.file.ReadState(ctx)
	return err == nil && evaluate(w.file, func() bool {
		// A later chmod, link or rename advances only the ctime.
		return newest.Version.GetNumber() == w.status.Base.ID+1 && w.status.ModifyTime < newest.Attributes.MtimeNs &&
			max(w.status.ModifyTime, w.pending.ctime) < newest.Attributes.CtimeNs
	})
}

// recordRedundantSaveLocked updates the state of w after such a save. The caller holds w.mu.
func (w *workingCopy) recordRedundantSaveLocked() {
	w.status, w.preview, w.pending, w.writers = w.writer.GetStatus(), nil, pendingAttributes{}, nil
	w.forgetSavedWritersLocked(0)
	w.clearLockSessionLocked()
	w.releaseMappingLocksLocked()
}
