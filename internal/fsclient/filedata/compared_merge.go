package filedata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The shard merges only fills and locked ranges, which need no comparison of versions. Any other save merges here, if
// the newest version still has the bytes of its base in all ranges that its writer has changed since the open (F2).
// That commit is conditional, so it repeats if another save comes first. The working copy changes only on success.

const (
	// Each failed attempt means that another save has succeeded. Together they wait for about two minutes.
	maxMergeAttempts = 256
	minMergeDelay    = time.Millisecond
)

// maxMergeDelay is a variable for tests.
var maxMergeDelay = time.Second

// errMergeOvertaken is no conflict, so it lets no overwriter replace the saves with which it could merge.
var errMergeOvertaken = fmt.Errorf("other saves have overtaken %d attempts to merge with them: %w",
	maxMergeAttempts, syscall.EIO)

// MergeOptions gives a save what it needs to merge with the versions that it has missed.
type MergeOptions struct {
	// ReadNewest returns the newest version of the file.
	ReadNewest func(context.Context) (Version, error)
	// ListWrittenRanges returns the ranges that the writer has written since its open, saved or not.
	ListWrittenRanges func() (written RangeSet, isComplete bool)
	// Refusal, if not nil, is the error of a save that does not merge, even if the shard would accept it.
	Refusal error
}

// commitOrMerge publishes the changes of plan. The caller holds operationMu.
func (w *Writer) commitOrMerge(ctx context.Context, plan *commitPlan) (*namespacepb.InodeState, error) {
	if isConflict, err := w.isLateConflict(ctx, plan); err != nil {
		return nil, err
	} else if isConflict {
		return nil, cmp.Or(plan.options.Merge.Refusal, ErrUndoesSave)
	}
	merge := plan.options.Merge
	if merge != nil && merge.Refusal != nil && plan.options.LockedRanges == nil {
		return w.mergeByComparison(ctx, plan)
	}
	// The chunk of one parallel writer can cover all of a short file, so an overwriter wins only if it cannot merge.
	isOverwriter := plan.save.Kind == namespacepb.SaveKind_SAVE_KIND_OVERWRITE ||
		w.history.isRewriter && !w.history.isTruncator
	isConditional := plan.options.ExpectedID != nil || plan.options.KnownID != nil
	if merge != nil && (isOverwriter || merge.Refusal != nil) && !isConditional {
		state, err := w.commitWithoutReplacing(ctx, plan)
		if !errors.Is(err, ErrUndoesSave) || merge.Refusal != nil {
			return state, err
		}
	}
	state, err := plan.run(ctx)
	switch {
	case !errors.Is(err, ErrUndoesSave):
		return state, err
	case w.dropRedundantChanges(ctx, plan):
		return nil, errRedundantChanges
	case merge == nil:
		return nil, err
	default:
		return w.mergeByComparison(ctx, plan)
	}
}

func (w *Writer) readNewest(ctx context.Context, plan *commitPlan) (Version, error) {
	return retryDuringOutage(ctx, w.store, func() (Version, error) { return plan.options.Merge.ReadNewest(ctx) })
}

// commitWithoutReplacing is mergeByComparison, but needs only one commit if plan has missed no save, or if the shard
// can merge its locked ranges.
func (w *Writer) commitWithoutReplacing(ctx context.Context, plan *commitPlan) (*namespacepb.InodeState, error) {
	condition := &plan.options.ExpectedID
	if plan.options.LockedRanges != nil {
		condition = &plan.options.KnownID
	}
	*condition = &plan.parent.ID
	state, err := plan.run(ctx)
	if *condition = nil; isOvertaken(err) {
		return w.mergeByComparison(ctx, plan)
	}
	return state, err
}

// isOvertaken reports whether a conditional commit has failed because of a newer version.
func isOvertaken(err error) bool {
	return errors.Is(err, ErrConflict) && !errors.Is(err, ErrDeadlinePassed)
}

// mergeByComparison applies the changes of plan to the newest version, or fails with MergeOptions.Refusal,
// ErrUndoesSave or errMergeOvertaken. The caller holds operationMu.
func (w *Writer) mergeByComparison(ctx context.Context, plan *commitPlan) (*namespacepb.InodeState, error) {
	options := plan.options
	written, isComplete := options.Merge.ListWrittenRanges()
	delays := backoff.New(minMergeDelay, maxMergeDelay)
	for attempt := 0; isComplete; attempt++ {
		if attempt == maxMergeAttempts {
			return nil, errMergeOvertaken
		}
		newest, err := w.readNewest(ctx, plan)
		if err != nil {
			return nil, err
		}
		if limit := cmp.Or(options.ExpectedID, options.KnownID); limit != nil && newest.ID > *limit {
			return nil, ErrConflict
		}
		state, err := w.attemptMerge(ctx, plan, newest, written)
		if errors.Is(err, ErrUndoesSave) || errors.Is(err, syscall.ESTALE) {
			break
		}
		if !isOvertaken(err) {
			return state, err
		}
		if !ctxtime.Sleep(ctx, rand.N(delays.Next())) {
			return nil, ctx.Err()
		}
	}
	return nil, cmp.Or(options.Merge.Refusal, ErrUndoesSave)
}

// attemptMerge commits the changes of plan on top of newest, if that is still the newest version. It fails with
// ErrUndoesSave if they conflict, and with ESTALE if a version was reclaimed.
func (w *Writer) attemptMerge(
	ctx context.Context, plan *commitPlan, newest Version, written RangeSet,
) (*namespacepb.InodeState, error) {
	merged := w.planMerge(plan, newest)
	var unsaved RangeSet
	for _, next := range merged.extents {
		unsaved.Add(next.offset, next.end())
	}
	changed := UniteRanges(written.Clip(0, plan.size), unsaved)
	if !plan.canMergeSizes(newest, changed.GetEnd()) || plan.competesWithMissedSave(newest, changed) {
		return nil, ErrUndoesSave
	}
	changed.Add(merged.keepSize, newest.Size)
	if err := w.store.checkUnchanged(ctx, plan, newest, changed); err != nil {
		return nil, err
	}
	state, err := merged.run(ctx)
	plan.parentID, plan.discardedID = merged.parentID, 0
	return state, err
}

// checkUnchanged fails with ErrUndoesSave unless newest has the bytes of plan.parent in ranges.
func (s *Store) checkUnchanged(ctx context.Context, plan *commitPlan, newest Version, ranges RangeSet) error {
	var readers [2]*Reader
	for index, version := range []Version{plan.parent, newest} {
		reader, err := s.OpenReader(ctx, version)
		if err != nil {
			return err
		}
		defer reader.Close()
		readers[index] = reader
	}
	for _, next := range ranges {
		if isEqual, err := s.compareRange(ctx, readers[0], readers[1], next); err != nil || !isEqual {
			return cmp.Or(ctx.Err(), ErrUndoesSave) // A lost block must not fail an overwriter.
		}
	}
	return nil
}

// competesWithMissedSave reports whether a save that leads to newest has declared bytes that p changes, or the whole
// file as p does. A comparison cannot show that, because such a writer may have written, or skipped, equal bytes.
func (p *commitPlan) competesWithMissedSave(newest Version, changed RangeSet) bool {
	hasData, isOverwritten := p.parent.allocatedBytes > 0, newest.record.GetLastOverwrite() > p.parent.ID
	// A writer of only its differences, such as rsync, sets the size last. Parallel workers set it first.
	agreesOnSize := p.isSizedFirst && p.size == newest.Size
	return hasData && newest.ID > p.parent.ID && !newest.HasNoRewriteAfter(p.parent) ||
		isOverwritten && (!hasData || len(changed.Clip(0, p.parent.Size)) > 0) ||
		p.save.HasExactSize && !agreesOnSize && newest.record.GetLastExactSize() > p.parent.ID
}

// setsSize reports whether the writer has truncated the file to the size of p, rather than only extended it.
func (p *commitPlan) setsSize() bool { return p.keepSize < p.parent.Size || p.save.HasExactSize }

// canMergeSizes reports whether p, whose writes end at writeEnd, undoes no change of size that leads to newest.
func (p *commitPlan) canMergeSizes(newest Version, writeEnd int64) bool {
	switch {
	case newest.Size > p.parent.Size:
		return !p.setsSize() || newest.Size <= p.size
	case newest.Size == p.parent.Size:
		return true
	case p.setsSize() || p.size > p.parent.Size:
		return p.size <= newest.Size
	default:
		return writeEnd <= newest.Size
	}
}

// planMerge returns the conditional commit of the changes of plan on top of newest.
func (w *Writer) planMerge(plan *commitPlan, newest Version) *commitPlan {
	merged := *plan
	merged.parent, merged.keepSize, merged.preservesBase, merged.extents = newest, newest.Size, false, nil
	merged.options.ExpectedID, merged.options.KnownID = &newest.ID, nil
	merged.save = &namespacepb.Save{BaseVersion: newest.ID, BaseSize: uint64(newest.Size)}
	switch {
	case plan.keepSize < plan.parent.Size:
		merged.keepSize = min(plan.keepSize, newest.Size)
	case plan.size == plan.parent.Size:
		merged.size = newest.Size
	default:
		merged.size = max(plan.size, newest.Size)
	}
	merged.save.HasExactSize = plan.save.HasExactSize && merged.size == plan.size
	w.mu.RLock()
	defer w.mu.RUnlock()
	for _, next := range plan.extents {
		for _, own := range w.changes.repackedRanges.ListGaps(next.offset, next.end()) {
			merged.extents = append(merged.extents, next.clip(own.Start, own.End))
		}
	}
	return &merged
}
