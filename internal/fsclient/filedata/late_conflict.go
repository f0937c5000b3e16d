package filedata

import "context"

// The truncation of an empty version to 0 makes no rewriter, because the ranks of a parallel job do that to a new file.
// So a save before the writer's first write merges, and gives its working copy the bytes of other writers (F2).

// RecordRead notes a read by the writer's program. One of a clean copy makes its next changes an update of those bytes.
func (w *Writer) RecordRead() {
	w.mu.RLock()
	defer w.mu.RUnlock()
	if w.history.hasMergedBeforeWrites && !w.changes.isDirty {
		w.hasReadBase.Store(true)
	}
}

// isLateConflict reports whether the writer has merged with others before its first write, has then overwritten a
// prefix of their data without reading it, and would keep their tail. Its save would have had that conflict without the
// earlier merge.
func (w *Writer) isLateConflict(ctx context.Context, plan *commitPlan) (bool, error) {
	if !plan.hasUnreadMergedBytes || plan.options.Merge == nil || plan.setsSize() {
		return false, nil
	}
	written, _ := plan.options.Merge.ListWrittenRanges()
	if len(written) != 1 || written[0].Start != 0 {
		return false, nil
	}
	isOverlap, err := w.store.hasDataIn(ctx, plan.parent, written.Clip(0, plan.parent.Size))
	if err != nil || !isOverlap {
		return false, err
	}
	newest, err := w.readNewest(ctx, plan)
	if err != nil {
		return false, err
	}
	return w.store.hasDataIn(ctx, newest, written.ListGaps(0, newest.Size))
}
