package filedata

import (
	"bytes"
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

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
	expected, actual := bufpool.Get(chunkSize), bufpool.Get(chunkSize)
	defer bufpool.Put(expected)
	defer bufpool.Put(actual)
	for _, next := range extents {
		for offset := next.offset; offset < next.end(); offset += chunkSize {
			length := min(chunkSize, next.end()-offset)
			_, baseErr := w.store.readRange(ctx, base, expected[:length], offset)
			_, err := w.store.readRange(ctx, w, actual[:length], offset)
			if baseErr != nil || err != nil || !bytes.Equal(expected[:length], actual[:length]) {
				return false
			}
		}
	}
	return true
}
