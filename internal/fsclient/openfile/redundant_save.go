package openfile

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// Workers that each write the same header before they map a file have overlapping writes, but their saves add nothing.
// Such a save must neither replace the stores of the others, nor give later opens another view. The version that
// already has its bytes wins as a whole.

// maxWholeComparisonBytes bounds the comparison of two versions whose differing ranges are unknown.
const maxWholeComparisonBytes = 16 << 20

// detectRedundantSave reports whether w is a private copy that has not merged, and whose save would only remove the
// changes of its view's other handles. w then keeps its bytes, so that further writes still produce a whole version.
// The caller holds w.mu and File.saveMu.
func (w *workingCopy) detectRedundantSave(ctx context.Context) (isRedundant bool, err error) {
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
		isRedundant, err = w.isContainedInGroupVersion(ctx)
		return err
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	w.missedStores.isRedundant = isRedundant
	return isRedundant, err
}

func (w *workingCopy) canOmitSaveLocked() bool {
	return w.lockSession == 0 && !w.hasPendingTimesLocked() && !w.hasBytesToHandOffLocked()
}

// dropRedundantChanges makes the copy of h clean if its changes count as saved. It precedes the move under a new lock.
func (h *Handle) dropRedundantChanges(ctx context.Context) error {
	f := h.file
	if !evaluate(f, func() bool { return h.copy != nil && h.copy.missedStores.isRedundant }) {
		return nil
	}
	return h.useCopy(ctx, false, func(w *workingCopy) error {
		if !evaluate(f, w.hasOnlyRedundantChangesLocked) {
			return nil
		}
		return f.retryOnNewest(ctx, func() error { return w.resetTo(ctx, f.GetState()) })
	})
}

func (w *workingCopy) hasOnlyRedundantChangesLocked() bool {
	return w.missedStores.isRedundant && w.canOmitSaveLocked()
}

// isContainedInGroupVersion reports whether the newest version is that of a mapped view, and has the size and all
// written bytes of w. The caller holds w.mu and File.saveMu.
func (w *workingCopy) isContainedInGroupVersion(ctx context.Context) (bool, error) {
	f, newest := w.file, toVersion(w.file.GetState())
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
	footprint, owners := w.footprint, w.rangeOwners
	if w.resetTo(ctx, newest) != nil {
		return false
	}
	w.footprint, w.rangeOwners, footprint.hasUnsavedTruncation = footprint, owners, false
	return true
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
