package filedata

import (
	"fmt"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The shard decides whether a save merges with the versions that other clients have published since its base,
// replaces them or fails (F2). This file gives it the facts about the writer.

// ErrUndoesSave is the permanent failure of a partial update that conflicts with another client's save.
var ErrUndoesSave = fmt.Errorf("the changes would undo a save of another mount or client; parallel writers must "+
	"write disjoint ranges and not truncate the file to 0, or lock the ranges with fcntl: %w", syscall.EIO)

// maxSavedRanges bounds writeHistory.savedRanges. A writer that exceeds it may be taken for a partial updater.
const maxSavedRanges = 1024

// writeHistory describes the changes of a writer since its open, or since it moved to another writer's version.
type writeHistory struct {
	// isRewriter is set with isTruncator, and by the save of a complete overwrite.
	isRewriter bool
	// isTruncator is set by O_TRUNC, and by the truncation of a nonempty file to 0.
	isTruncator bool
	// hasWrite is set by any change but a truncation.
	hasWrite bool
	// hasTruncatedEmptyVersion is set by a truncation to 0 of a file that was empty already.
	hasTruncatedEmptyVersion bool
	// hasMergedBeforeWrites is set from a merge of that truncation without any write, until the next save of a write.
	hasMergedBeforeWrites bool
	// wasNonempty is set if the file had data, and not only a hole, at first.
	wasNonempty bool
	// hadSize is also set for a hole. Only then savedRanges has the lowest ranges that were saved.
	hadSize     bool
	savedRanges RangeSet
}

func newWriteHistory(base Version) writeHistory {
	return writeHistory{wasNonempty: base.allocatedBytes > 0, hadSize: base.Size > 0}
}

// MarkRewriter records an O_TRUNC, which makes a rewriter even if the file is empty.
func (w *Writer) MarkRewriter() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history.recordTruncationToZero()
}

func (h *writeHistory) recordTruncationToZero() {
	h.isRewriter, h.isTruncator, h.hasMergedBeforeWrites = true, true, false
}

// ResetWriteHistory makes later saves independent of the saved changes, as after a new open.
func (w *Writer) ResetWriteHistory() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history = newWriteHistory(w.version)
}

// ForgetSavedWrites makes later saves independent of the saved writes to ranges, and of any saved overwrite.
func (w *Writer) ForgetSavedWrites(ranges RangeSet) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history.isRewriter = w.history.isTruncator
	w.history.savedRanges.RemoveAll(ranges)
}

// listWrittenRangesLocked returns the unsaved writes and history.savedRanges.
func (w *Writer) listWrittenRangesLocked() RangeSet {
	written := w.content.listOverlayRanges()
	written.RemoveAll(w.changes.repackedRanges)
	return UniteRanges(written, w.history.savedRanges)
}

// recordSavedRangesLocked follows save, and precedes the reset of the overlay.
func (w *Writer) recordSavedRangesLocked(save *namespacepb.Save) {
	w.history.isRewriter = w.history.isRewriter || save.Kind == namespacepb.SaveKind_SAVE_KIND_OVERWRITE
	if w.history.hadSize && !w.history.isRewriter && w.changes.hasPositionalChange {
		written := w.listWrittenRangesLocked().Clip(0, w.content.size)
		w.history.savedRanges = append(RangeSet(nil), written[:min(len(written), maxSavedRanges)]...)
	}
}

func (w *Writer) describeSaveLocked(options SaveOptions) *namespacepb.Save {
	c := &w.content
	save := &namespacepb.Save{
		BaseVersion: c.base.ID, BaseSize: uint64(c.base.Size),
		HasExactSize: c.size > 0 && c.size == w.changes.truncatedSize,
	}
	for _, repacked := range w.changes.repackedRanges {
		save.RepackedBytes += uint64(repacked.End - repacked.Start)
	}
	switch {
	case options.IsPresizing:
		save.Kind = namespacepb.SaveKind_SAVE_KIND_PRESIZE
	case w.history.isRewriter:
		save.Kind = namespacepb.SaveKind_SAVE_KIND_REWRITE
	case w.changes.hasPositionalChange:
		if written := w.listWrittenRangesLocked(); len(written) > 0 && written.Contains(0, max(c.keepSize, 1)) {
			save.WrittenPrefixSize = uint64(min(written[0].End, c.size))
			if w.history.wasNonempty {
				save.Kind = namespacepb.SaveKind_SAVE_KIND_OVERWRITE
			}
		}
	}
	return save
}
