package filedata

import (
	"cmp"
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Each rank of a parallel job truncates the same version to 0 through its descriptor, and writes its own ranges. The
// ranks make the calls of rewriters, but have changed only parts of the file.
//
// Their saves are sent as partial updates, which the shard merges or refuses. A truncation that is saved that way sets
// last_rewrite but not last_overwrite, which lets the other ranks merge into it (F2).

// MarkMergeableTruncation follows a truncation to 0 that has preceded all writes, of a base that was the nonempty
// newest version at that time. The writer can then merge with others that have truncated that version.
func (w *Writer) MarkMergeableTruncation() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history.truncatedID = w.version.ID
}

// RecordRead notes a read by the writer's program. One of a clean copy makes its next changes an update of those bytes.
func (w *Writer) RecordRead() {
	w.mu.RLock()
	defer w.mu.RUnlock()
	if w.history.hasMergedBeforeWrites && !w.changes.isDirty {
		w.hasReadBase.Store(true)
	}
}

// RecordMinSize notes that a call has required size bytes, even if a merge had already made the file that long.
func (w *Writer) RecordMinSize(size int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history.ownSize = max(w.history.ownSize, size)
}

// isPossibleRewrite reports whether p must be sent as a partial update.
func (p *commitPlan) isPossibleRewrite() bool {
	return p.history.truncatedID != 0 && (p.options.Merge != nil || p.options.IsConditional)
}

// toPartialUpdate returns a copy of save that replaces no version of another client.
func toPartialUpdate(save *namespacepb.Save) *namespacepb.Save {
	update := save.CloneVT()
	update.Kind, update.WrittenPrefixSize = namespacepb.SaveKind_SAVE_KIND_UPDATE, 0
	return update
}

// omitSavedTruncation returns p as if its base were empty, if another writer has saved the same truncation on the way
// to newest. Otherwise it returns p.
func (p *commitPlan) omitSavedTruncation(newest Version) *commitPlan {
	if !p.history.isTruncationSavedIn(p.parent, newest) {
		return p
	}
	omitted := *p
	omitted.parent = Version{Inode: p.parent.Inode, ID: p.parent.ID}
	return &omitted
}

// isTruncationSavedIn reports whether the writer has an unsaved mergeable truncation of base, and newest has no byte of
// base either.
func (h writeHistory) isTruncationSavedIn(base, newest Version) bool {
	return h.truncatedID != 0 && h.truncatedID == base.ID && newest.hasRewriteAfter(base)
}

// commitAsRewrite follows the failed merge of a possible rewrite, whose original description is rewrite. It replaces
// the newest version, or fails with ErrUndoesSave. The caller holds operationMu.
func (w *Writer) commitAsRewrite(
	ctx context.Context, plan *commitPlan, rewrite *namespacepb.Save,
) (*namespacepb.InodeState, error) {
	written, _ := plan.options.Merge.ListWrittenRanges()
	limit, dropsMergedBytes := plan.options.ExpectedID, plan.hasUnreadMergedBytes()
	if dropsMergedBytes {
		if refusal := plan.options.Merge.Refusal; refusal != nil || plan.history.truncatedID == 0 {
			return nil, cmp.Or(refusal, ErrUndoesSave)
		}
		plan.dropMergedBytes()
	}
	for range maxMergeAttempts {
		newest, err := w.readNewest(ctx, plan)
		if err != nil {
			return nil, err
		}
		if !plan.winsAsRewrite(newest, written) {
			// A sparse rewrite discards nothing if it overwrites all data of newest.
			if hasData, err := w.store.hasDataIn(ctx, newest, written.ListGaps(0, newest.Size)); err != nil || hasData {
				return nil, cmp.Or(err, ErrUndoesSave)
			}
			plan.options.ExpectedID = cmp.Or(limit, &newest.ID)
		}
		plan.save = rewrite
		state, err := plan.run(ctx)
		if dropsMergedBytes {
			plan.parentID = 0 // The new version does not have the bytes of the working copy.
		}
		if !isOvertaken(err) || plan.options.ExpectedID == limit {
			return state, err
		}
		plan.options.ExpectedID = limit
	}
	return nil, errMergeOvertaken
}

// winsAsRewrite reports whether p, a possible rewrite with the ranges written, replaces newest and any later version.
func (p *commitPlan) winsAsRewrite(newest Version, written RangeSet) bool {
	// A rewriter may set its size first. Its working copy must have no bytes of other writers.
	isPresized := len(written) == 1 && written[0].Start == 0 &&
		(p.parent.allocatedBytes == 0 || p.hasUnreadMergedBytes() || p.history.isTruncationSavedIn(p.parent, newest))
	return newest.record.GetLastOverwrite() > p.parent.ID || isPresized || len(written.ListGaps(0, p.size)) == 0
}

// isLateConflict reports whether the writer has merged with others before its first write, and has then overwritten
// their data without reading it. That is the conflict which its save would have had without the earlier merge.
func (w *Writer) isLateConflict(ctx context.Context, plan *commitPlan) (bool, error) {
	if !plan.hasUnreadMergedBytes() {
		return false, nil
	}
	written, _ := plan.options.Merge.ListWrittenRanges()
	isOverlap, err := w.store.hasDataIn(ctx, plan.parent, written.Clip(0, min(plan.keepSize, plan.parent.Size)))
	if err != nil || !isOverlap || plan.history.truncatedID != 0 {
		return isOverlap, err
	}
	// The truncation of an empty version makes no rewriter, so its writer fails, but only if it would keep a tail.
	if len(written) != 1 || written[0].Start != 0 || plan.setsSize() {
		return false, nil
	}
	newest, err := w.readNewest(ctx, plan)
	if err != nil {
		return false, err
	}
	return w.store.hasDataIn(ctx, newest, written.ListGaps(0, newest.Size))
}

// hasUnreadMergedBytes reports whether all bytes of p.parent are those of other writers, which this one has not read.
func (p *commitPlan) hasUnreadMergedBytes() bool {
	return p.history.hasMergedBeforeWrites && p.options.Merge != nil && !p.hasReadBase
}

// dropMergedBytes makes p publish only the writer's own bytes and size.
func (p *commitPlan) dropMergedBytes() {
	p.keepSize, p.size, p.options.LockedRanges = 0, min(p.size, p.history.ownSize), nil
	if count := len(p.extents); count > 0 {
		p.size = max(p.size, p.extents[count-1].end())
	}
}
