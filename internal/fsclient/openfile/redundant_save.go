package openfile

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A save that has missed another client's version succeeds without a commit if its writes have changed no byte. That
// is right only for writes before that version. A later one would have restored the old bytes on a local disk.
// A save fails if it has missed several versions, or if the history no longer has its base.

// precedesNewestVersion is filedata.SaveOptions.PrecedesNewest. The caller holds w.mu.
func (w *workingCopy) precedesNewestVersion(ctx context.Context) bool {
	newest, err := w.file.ReadState(ctx)
	return err == nil && evaluate(w.file, func() bool {
		// A later chmod, link or rename advances only the ctime.
		return w.status.ModifyTime < newest.Attributes.MtimeNs &&
			max(w.status.ModifyTime, w.pending.ctime) < newest.Attributes.CtimeNs
	}) && w.precedesReplacementOfBase(ctx, newest.Version.GetNumber())
}

// precedesReplacementOfBase reports whether the history, whose times utimens cannot change, shows that the base of w
// was still the newest version at its last write, and that newestID has replaced it.
func (w *workingCopy) precedesReplacementOfBase(ctx context.Context, newestID uint64) bool {
	status := w.writer.GetStatus()
	versions, err := w.file.table.client.Meta.ListVersions(ctx, w.file.number)
	successorID := status.Base.ID + 1
	for _, retained := range versions {
		if retained.Number == successorID && retained.IsUnpublished {
			successorID++
		}
	}
	isLaterReplacement := func(retained *namespacepb.RetainedVersion) bool {
		return retained.Number == status.Base.ID && status.ModifyTime < retained.ReplacedNs
	}
	return err == nil && successorID == newestID && slices.ContainsFunc(versions, isLaterReplacement)
}

// recordRedundantSaveLocked updates the state of w after such a save. The caller holds w.mu.
func (w *workingCopy) recordRedundantSaveLocked() {
	w.status, w.preview, w.pending, w.writers = w.writer.GetStatus(), nil, pendingAttributes{}, nil
	w.forgetSavedWritersLocked(0)
	w.clearLockSessionLocked()
	w.releaseMappingLocksLocked()
}
