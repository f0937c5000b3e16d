package openfile

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// A handle that stays private on a mapped view (exception 2) can still map the file. Its stores then go to the mapped
// copy, and its writes to its own. If the two overlap, the save of its writes would undo its stores. So they merge if
// the overlapping bytes are identical, as when each worker writes the same header. Otherwise that save fails: the pages
// did not show the writes, so a store that restores an overwritten value leaves no trace.
//
// A handle without evidence of a mapping may be an independent writer, so it never merges.

// missedStores holds the fields of a working copy for those rules. File.mu guards them.
type missedStores struct {
	// ranges has the pages that were written back to source, a mapped copy, less the private copy's later changes.
	ranges filedata.RangeSet
	source *workingCopy
	// mayBeOwn is set if the handle of the private copy may have made those stores.
	mayBeOwn bool
	// mergesIdenticalBytes is set in both copies.
	mergesIdenticalBytes bool
}

// recordMissedStoresLocked notes a writeback to w in the private copies of v.
func (w *workingCopy) recordMissedStoresLocked(v *View, start, end int64) {
	for _, h := range v.handles {
		if h.hasPrivateCopyLocked() && h.canMapForWriting() {
			h.copy.missedStores.source = w
			h.copy.missedStores.ranges.Add(start, end)
		}
	}
}

// dropOverwrittenStoresLocked follows an edit of w, whose size was previousSize. The caller holds w.mu.
func (w *workingCopy) dropOverwrittenStoresLocked(previousSize int64) {
	w.missedStores.ranges.RemoveAll(w.editedRanges)
	if w.status.Size < previousSize {
		w.missedStores.ranges.Remove(w.status.Size, math.MaxInt64)
	}
}

// dropSavedStoresLocked follows a move of w to a version that includes or has replaced all saved stores.
func (w *workingCopy) dropSavedStoresLocked() {
	if missed := &w.missedStores; missed.source != nil && !missed.source.hasMappedStoresLocked() {
		missed.ranges, missed.source = nil, nil
	}
}

// attributeMissedStores precedes a save of h. The caller holds no lock.
func (h *Handle) attributeMissedStores() {
	f := h.file
	hasMissedStores := func() bool {
		return h.hasPrivateCopyLocked() && h.copy.status.Dirty && len(h.copy.missedStores.ranges) > 0
	}
	if !evaluate(f, hasMissedStores) {
		return
	}
	mayHaveStored := h.mayHaveStored()
	f.mu.Lock()
	defer f.mu.Unlock()
	if mayHaveStored && hasMissedStores() {
		missed := &h.copy.missedStores
		missed.mayBeOwn = true
		missed.mergesIdenticalBytes, missed.source.missedStores.mergesIdenticalBytes = true, true
	}
}

// isMappedGroupVersionLocked reports whether a handle of a mapped view has saved or opened the version id last.
func (f *File) isMappedGroupVersionLocked(id uint64) bool {
	return slices.ContainsFunc(f.views, func(v *View) bool {
		return v.mapping.copy != nil && v.mapping.groupVersionID == id
	})
}

// matchesVersion reports whether w and version have the same bytes in ranges.
func (w *workingCopy) matchesVersion(
	ctx context.Context, version filedata.Version, ranges filedata.RangeSet,
) (bool, error) {
	reader, err := w.file.table.client.Files.OpenReader(ctx, version)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	return w.hasIdenticalBytes(ctx, reader, ranges)
}

// omitIdenticalWrites returns the footprint that decides whether w merges with history, which ends in newest. That
// lacks the overlapping writes if they are the only conflict, and all are identical. The caller holds w.mu and
// File.saveMu.
func (w *workingCopy) omitIdenticalWrites(
	ctx context.Context, history saveHistory, newest filedata.Version,
) (*footprint, error) {
	f, status := w.file, w.writer.GetStatus()
	if w.footprint.hasUnsavedTruncation && status.Size < newest.Size ||
		!evaluate(f, func() bool { return f.isMappedGroupVersionLocked(newest.ID) }) {
		return w.footprint, nil
	}
	baseID := status.Base.ID
	var foreign, overlap filedata.RangeSet
	for _, save := range history {
		if save.id > baseID {
			foreign = uniteRanges(foreign, save.footprint.written)
		}
	}
	disjoint := w.footprint.cloneWithoutRanges()
	for _, next := range w.footprint.getWrittenRanges() {
		overlap = append(overlap, foreign.Clip(next.Start, next.End)...)
		disjoint.written = append(disjoint.written, foreign.ListGaps(next.Start, next.End)...)
	}
	if _, decision := history.findForeignRanges(disjoint, baseID, newest.ID); decision != mergeMissedSaves {
		return w.footprint, nil
	}
	if isIdentical, err := w.matchesVersion(ctx, newest, overlap); !isIdentical {
		return w.footprint, err
	}
	return disjoint, nil
}

// checkMissedStores makes w fail if its save would replace saved stores that may be its handle's. It follows any merge.
// The caller holds w.mu and File.saveMu.
func (w *workingCopy) checkMissedStores(ctx context.Context) error {
	f := w.file
	lacksStores, err := w.lacksStores(ctx, func() filedata.RangeSet {
		if missed := w.missedStores; missed.mayBeOwn && missed.source.savedID > w.status.Base.ID {
			return slices.Clone(missed.ranges)
		}
		return nil
	})
	if !lacksStores {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	w.failure, w.preview = fmt.Errorf("the writes of an open of inode %d conflict with the stores to its mapping, "+
		"because another open mapped the file first; call fsync before mmap: %w", f.number, syscall.EIO), nil
	f.table.logger.Error("changes to a file cannot be saved", "inode", f.number, "error", w.failure)
	return w.failure
}

// checkReadOfMissedStores fails with ESTALE if a read of [start, end) may miss a store to a mapping of h.
func (h *Handle) checkReadOfMissedStores(ctx context.Context, start, end int64) error {
	if h.isReader || !evaluate(h.file, func() bool { return h.mappingEvidence == writableMapping }) {
		return nil
	}
	w := h.acquireCopy(false)
	if w == nil {
		return nil
	}
	defer w.release()
	lacksStores, err := w.lacksStores(ctx, func() filedata.RangeSet {
		ranges := w.missedStores.ranges.Clip(start, end)
		if len(ranges) > 0 {
			ranges.RemoveAll(w.writer.ListChangedRanges()) // checkMissedStores covers these.
		}
		return ranges
	})
	if lacksStores {
		return syscall.ESTALE
	}
	return err
}

// lacksStores reports whether w differs from missedStores.source in the result of listRangesLocked.
func (w *workingCopy) lacksStores(ctx context.Context, listRangesLocked func() filedata.RangeSet) (bool, error) {
	var ranges filedata.RangeSet
	source := evaluate(w.file, func() *workingCopy {
		source := w.missedStores.source
		if source == nil || source.referenceCount == 0 {
			return nil
		}
		ranges = listRangesLocked()
		return source.retainLocked()
	})
	if source == nil {
		return false, nil
	}
	defer source.release()
	var isIdentical bool
	err := w.file.retryDuringOutage(ctx, func() (err error) {
		isIdentical, err = w.hasIdenticalBytes(ctx, source.writer, ranges)
		return err
	})
	return err == nil && !isIdentical, err
}

// hasIdenticalBytes reports whether w and other have the same bytes in ranges.
func (w *workingCopy) hasIdenticalBytes(ctx context.Context, other dataSource, ranges filedata.RangeSet) (bool, error) {
	for _, next := range ranges {
		for offset := next.Start; offset < next.End; offset += comparisonBufferBytes {
			length := min(next.End-offset, comparisonBufferBytes)
			ownBytes, otherBytes := make([]byte, length), make([]byte, length)
			ownCount, err := w.writer.ReadAt(ctx, ownBytes, offset)
			if err != nil {
				return false, err
			}
			otherCount, err := other.ReadAt(ctx, otherBytes, offset)
			if err != nil || !bytes.Equal(ownBytes[:ownCount], otherBytes[:otherCount]) {
				return false, err
			}
		}
	}
	return true, nil
}
