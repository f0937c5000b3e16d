package openfile

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
)

// Workers that each write the same header before they map a file have overlapping writes, but their saves add nothing.
// Such a save must neither replace the stores of the others, nor give later opens another view. The version that
// already has its bytes wins as a whole.

// maxWholeComparisonBytes bounds the comparison of two versions whose differing ranges are unknown.
const maxWholeComparisonBytes = 16 << 20

// replaceRedundantSave moves w to the newest version, and reports true, if w is a private copy whose save would only
// remove the changes of its view's other handles. w is then clean, as after any save. The caller holds w.mu and
// File.saveMu.
func (w *workingCopy) replaceRedundantSave(ctx context.Context) (isRedundant bool, err error) {
	f := w.file
	isPrivateUser := func(h *Handle) bool {
		return h.copy == w && h.hasPrivateCopyLocked() && !h.sharesCopy &&
			h.view.mapping.groupVersionID == f.getNewestIDLocked()
	}
	isCandidate := func() bool {
		return w.status.Base.ID < f.getNewestIDLocked() && w.canOmitSaveLocked() &&
			slices.ContainsFunc(f.handles, isPrivateUser)
	}
	if !evaluate(f, isCandidate) {
		return false, nil
	}
	err = f.retryOnNewest(ctx, func() (err error) {
		if err := f.Refresh(ctx); err != nil {
			return err
		}
		newest := f.GetState()
		if isRedundant, err = w.isContainedInGroupVersion(ctx, toVersion(newest)); !isRedundant {
			return err
		}
		return w.resetKeepingRanges(ctx, newest)
	})
	return isRedundant, err
}

func (w *workingCopy) canOmitSaveLocked() bool {
	return w.lockSession == 0 && !w.hasPendingTimesLocked() && !w.hasBytesToHandOffLocked()
}

// isContainedInGroupVersion reports whether newest is the version of a mapped view, and has the size and all
// written bytes of w. The caller holds w.mu and File.saveMu.
func (w *workingCopy) isContainedInGroupVersion(ctx context.Context, newest filedata.Version) (bool, error) {
	f := w.file
	if len(w.footprint.truncations) > 0 || w.footprint.isIncomplete || w.writer.GetStatus().Size != newest.Size ||
		!evaluate(f, func() bool { return f.isMappedGroupVersionLocked(newest.ID) }) {
		return false, nil
	}
	return w.matchesVersion(ctx, newest, w.footprint.getWrittenRanges())
}

// adoptIdenticalVersion moves w to the newest version, and reports true, if that is known to have exactly the bytes of
// w. The ranges of w still count. The caller holds w.mu and File.saveMu.
func (w *workingCopy) adoptIdenticalVersion(ctx context.Context) bool {
	f := w.file
	f.mu.Lock()
	newest, version := f.newest, toVersion(f.newest)
	ranges, isKnown := w.listDifferingRangesLocked()
	mayBeIdentical := w.status.Size == version.Size && w.lockSession == 0 && !w.hasPendingTimesLocked()
	f.mu.Unlock()
	if !isKnown {
		ranges = filedata.RangeSet{{End: version.Size}}
	}
	if !mayBeIdentical || !isKnown && version.Size > maxWholeComparisonBytes {
		return false
	}
	if isIdentical, _ := w.matchesVersion(ctx, version, ranges); !isIdentical { // An unreadable version differs.
		return false
	}
	return w.resetKeepingRanges(ctx, newest) == nil
}

// resetKeepingRanges is resetTo for a base that contains the changes of w, whose ranges still count in later merges.
func (w *workingCopy) resetKeepingRanges(ctx context.Context, base metaclient.State) error {
	footprint, owners := w.footprint, w.rangeOwners
	if err := w.resetTo(ctx, base); err != nil {
		return err
	}
	w.footprint, w.rangeOwners, footprint.hasUnsavedTruncation = footprint, owners, false
	return nil
}

// listDifferingRangesLocked returns the ranges in which w may differ from the newest version, if only writes on this
// client separate them. The caller holds w.mu.
func (w *workingCopy) listDifferingRangesLocked() (_ filedata.RangeSet, isKnown bool) {
	changes, id, baseID := w.footprint, w.file.getNewestIDLocked(), w.status.Base.ID
	for _, save := range slices.Backward(w.file.saves) {
		if save.id == id && id > baseID {
			changes, id = uniteFootprints(changes, save.footprint), save.parentID
		}
	}
	return changes.getWrittenRanges(), id == baseID && len(changes.truncations) == 0 && !changes.isIncomplete
}

func (w *workingCopy) hasPendingTimesLocked() bool {
	return w.pending.mtime != nil || w.pending.atime != nil
}
