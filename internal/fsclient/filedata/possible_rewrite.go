package filedata

import (
	"cmp"
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Two kinds of writers make the calls of a rewriter, but may have changed only a part of the file:
//
//   - Each rank of a parallel job truncates the same version to 0 through its descriptor, and writes its own ranges.
//   - One store to each page of a mapping writes all bytes back.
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

// isPossibleRewrite reports whether the save of plan must be sent as a partial update. The caller holds operationMu.
func (w *Writer) isPossibleRewrite(plan *commitPlan) bool {
	options := plan.options
	if plan.history.truncatedID != 0 {
		return options.Merge != nil || options.IsConditional
	}
	return w.hasMappedStores && !plan.history.isTruncator && options.Merge != nil && options.LockedRanges == nil &&
		(plan.history.isRewriter || plan.save.WrittenPrefixSize > 0)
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
	limit := plan.options.ExpectedID
	for range maxMergeAttempts {
		newest, err := w.readNewest(ctx, plan)
		if err != nil {
			return nil, err
		}
		if !plan.winsAsRewrite(newest, written) {
			if plan.history.truncatedID == 0 {
				return nil, ErrUndoesSave
			}
			// A sparse rewrite discards nothing if it overwrites all data of newest.
			if hasData, err := w.store.hasDataIn(ctx, newest, written.ListGaps(0, newest.Size)); err != nil || hasData {
				return nil, cmp.Or(err, ErrUndoesSave)
			}
			plan.options.ExpectedID = cmp.Or(limit, &newest.ID)
		}
		plan.save = rewrite
		state, err := plan.run(ctx)
		if !isOvertaken(err) || plan.options.ExpectedID == limit {
			return state, err
		}
		plan.options.ExpectedID = limit
	}
	return nil, errMergeOvertaken
}

// winsAsRewrite reports whether p, a possible rewrite with the ranges written, replaces newest and any later version.
func (p *commitPlan) winsAsRewrite(newest Version, written RangeSet) bool {
	isOverwritten := newest.record.GetLastOverwrite() > p.parent.ID
	switch {
	case p.history.truncatedID != 0:
		// A rewriter may set its size first. Its working copy must have no bytes of other writers.
		isPresized := len(written) == 1 && written[0].Start == 0 &&
			(p.parent.allocatedBytes == 0 || p.history.isTruncationSavedIn(p.parent, newest))
		return isOverwritten || isPresized || len(written.ListGaps(0, p.size)) == 0
	case p.parent.Size == 0: // Any first write sets last_rewrite.
		return isOverwritten
	default: // An overwrite in place may be the single store of another mapping.
		return newest.hasRewriteAfter(p.parent)
	}
}

// checkLateRewrite fails with ErrUndoesSave if the writer has merged with others before its first write, and then
// overwritten only the start of their bytes. It is a rewriter then, whose version would keep the rest of them.
func (w *Writer) checkLateRewrite(ctx context.Context, plan *commitPlan) error {
	if !plan.history.hasMergedBeforeWrites || plan.options.Merge == nil {
		return nil
	}
	written, _ := plan.options.Merge.ListWrittenRanges()
	if len(written) != 1 || written[0].Start != 0 {
		return nil
	}
	for _, ranges := range []RangeSet{written, written.ListGaps(0, plan.keepSize)} {
		if hasData, err := w.store.hasDataIn(ctx, plan.parent, ranges); err != nil || !hasData {
			return err
		}
	}
	return ErrUndoesSave
}
