package filedata

import (
	"context"
	"errors"
)

// errRedundantChanges ends a save that dropRedundantChanges has made unnecessary.
var errRedundantChanges = errors.New("the changes only repeat the base version")

// dropRedundantChanges follows an ErrUndoesSave of plan. If the writer has only repeated the bytes of its base, before
// the newest version was saved, it makes the working copy clean and reports true. The copy stays on its base, so that
// its later writes cannot mix with another writer's version. The caller holds operationMu.
func (w *Writer) dropRedundantChanges(ctx context.Context, plan *commitPlan) bool {
	precedesNewest := plan.options.PrecedesNewest
	if plan.size != plan.base.Size || plan.keepSize != plan.size || precedesNewest == nil || !precedesNewest(ctx) ||
		!w.repeatsBase(ctx, plan.extents) {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recordSavedRangesLocked(plan.save)
	w.resetLocked(plan.base.retain(), true)
	return true
}

// repeatsBase reports whether the working copy is known to have the bytes of its base at the offsets of extents.
func (w *Writer) repeatsBase(ctx context.Context, extents []extent) bool {
	base, err := w.store.OpenReader(ctx, w.version)
	if err != nil {
		return false
	}
	defer base.Close()
	for _, next := range extents {
		if isEqual, err := w.store.compareBytes(ctx, base, w, Range{next.offset, next.end()}); err != nil || !isEqual {
			return false
		}
	}
	return true
}
