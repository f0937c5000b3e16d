package openfile

import (
	"context"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// A resize is a truncation, an allocation or a hole punch. It may begin a rewrite, so another open's resize does not
// save it. Resizes only zero bytes and set the size, so they merge in any order if each save takes the size that
// their calls have produced together.

// savedResize is a version that resizes have produced, with the value of File.editSequence after the last of them.
type savedResize struct {
	id, sequence uint64
	isEmpty      bool
}

var errDroppedResize = fmt.Errorf("the save would undo a change of the file's size by another writer on this mount; "+
	"close the file before others resize it, or write it with O_APPEND: %w", syscall.EIO)

// checkDroppedResize fails w if its save would undo a resize that its mount has saved after the version baseID, and
// that no later truncation of w supersedes. It follows the merges. The caller holds w.mu and File.saveMu.
func (w *workingCopy) checkDroppedResize(baseID uint64) error {
	f := w.file
	isDropped := evaluate(f, func() bool { return w.dropsResizeLocked(baseID) })
	if !isDropped || w.findCoveringLocks() != nil && !w.hasTruncatedWrites(baseID) { // See findRefusal.
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	w.failure, w.preview = errDroppedResize, nil
	f.table.logger.Error("changes to a file cannot be saved",
		"inode", f.number, "name", f.getEntry().name, "error", w.failure)
	return w.failure
}

// hasTruncatedWrites reports whether its mount has saved a truncation after the version baseID that cuts earlier,
// unsaved writes of w. A merge of locked ranges would bring those back. The caller holds w.mu.
func (w *workingCopy) hasTruncatedWrites(baseID uint64) bool {
	f, changedEnd := w.file, w.writer.ListChangedRanges().GetEnd()
	cutsWrites := func(save localSave) bool {
		truncations := save.writeSet.truncations
		return save.id > baseID && save.writeSet.truncatesWritesOf(w.writeSet) && truncations[0].offset < changedEnd
	}
	return evaluate(f, func() bool { return slices.ContainsFunc(f.saves, cutsWrites) })
}

func (w *workingCopy) dropsResizeLocked(baseID uint64) bool {
	f, truncations := w.file, w.writeSet.truncations
	resize, newest := f.order.lastResize, toVersion(f.newest)
	isLater := func(truncation sequencedOffset) bool { return truncation.sequence > resize.sequence }
	isSuperseded := resize.id != newest.ID && (resize.isEmpty || f.newest.Version.GetLastRewrite() > resize.id)
	if f.table.cache == nil || resize.id <= baseID || isSuperseded || slices.ContainsFunc(truncations, isLater) {
		return false
	}
	if w.status.Base.ID == newest.ID {
		return w.edits.hasWrite && w.status.Size < newest.Size
	}
	baseSize, written := w.status.Base.Size, w.writeSet.getWrittenRanges()
	if len(truncations) > 0 && truncations[0].offset == 0 ||
		baseSize > 0 && len(written) > 0 && written[0].Start == 0 && written[0].End >= baseSize {
		return !resize.isEmpty // Both are rewrites then, of which the last save wins.
	}
	// After another client's save, the shard merges or refuses the changes of all writers but rewriters.
	_, decision := f.saves.findForeignRanges(new(writeSet), baseID, newest.ID)
	return decision != replaceMissedSaves
}

// recordLogWriteLocked updates editKinds.logEnd after the edit c.
func (w *workingCopy) recordLogWriteLocked(c change) {
	isExtension := w.status.ExtendsBase && (w.writesAtEnd || isExtensionVisible(w.status, w.savedID))
	continuesLog := w.edits.logEnd > 0 && c.offset == w.edits.logEnd
	if w.edits.logEnd = 0; !c.isResize && !c.isAppend && (isExtension || continuesLog) {
		w.edits.logEnd = c.end
	}
}

func (w *workingCopy) hasLogWritesLocked() bool {
	return w.status.Dirty && w.isUsableLocked() && w.edits.hasWrite && w.edits.logEnd > 0 && !w.hasStores
}

// extendsResizedFileLocked reports whether w has only written beyond its base, which its mount has since emptied, or
// is a log that has missed only its mount's resizes. saveLogsBeforeTruncation has saved the bytes that those cut.
func (w *workingCopy) extendsResizedFileLocked() bool {
	f, resize, baseID := w.file, w.file.order.lastResize, w.status.Base.ID
	if f.table.cache == nil || resize.id != f.getNewestIDLocked() || baseID >= resize.id {
		return false
	}
	if resize.isEmpty && w.status.Dirty && w.isUsableLocked() && w.status.ExtendsBase && w.edits.hasWrite {
		return true
	}
	return w.hasLogWritesLocked() && f.order.lastAppendID <= baseID &&
		f.order.appendsAndResizes.leadsFrom(baseID, resize.id)
}

// isSavableLogLocked reports whether w is an extension or a log whose save would replace no other writer's bytes.
func (w *workingCopy) isSavableLogLocked() bool {
	return w.hasSavableExtensionLocked() ||
		w.hasLogWritesLocked() && (w.hasNewestBaseLocked() || w.extendsResizedFileLocked())
}

// saveLogsBeforeTruncation saves the logs that a truncation to a nonzero size cuts, except that of h, which may be nil.
// A truncation to 0 saves none, because it begins most rewrites.
func (f *File) saveLogsBeforeTruncation(ctx context.Context, h *Handle, size int64) {
	isCutLocked := func(w *workingCopy) bool {
		return 0 < size && size < w.status.Size && w.edits.hasWrite && w.isSavableLogLocked()
	}
	for _, w := range f.listOtherCopies(h, isCutLocked) {
		w.runForOtherWriter(ctx, func(ctx context.Context) error {
			if !evaluate(f, func() bool { return isCutLocked(w) }) {
				return nil
			}
			return w.commit(ctx, filedata.SaveOptions{IsConditional: true})
		})
	}
}

// mergeOntoResizedFile lets a log without O_APPEND continue after a rotation. Its truncated bytes become a hole. Its
// unsaved ones stay, because the rotation may not have copied them. The caller holds w.mu and File.saveMu.
func (w *workingCopy) mergeOntoResizedFile(ctx context.Context) error {
	f := w.file
	f.mu.Lock()
	newest, isNeeded := f.newest, w.extendsResizedFileLocked()
	f.mu.Unlock()
	if !isNeeded {
		return nil
	}
	version := toVersion(newest)
	if err := w.writer.MergeOnto(ctx, version, version.Size, nil, math.MaxInt64); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	w.recordNewBaseLocked(newest)
	return nil
}

func (w *workingCopy) hasOnlyResizesLocked() bool {
	return w.status.Dirty && w.isUsableLocked() && !w.edits.hasWrite && !w.edits.hasAppend
}

// hasMissedOnlyResizesLocked reports whether w and the saves that it has missed are all resizes by this mount.
func (w *workingCopy) hasMissedOnlyResizesLocked() bool {
	f, baseID := w.file, w.status.Base.ID
	return f.table.cache != nil && w.hasOnlyResizesLocked() && !w.edits.wasWritten && f.order.lastAppendID <= baseID &&
		f.order.appendsAndResizes.leadsFrom(baseID, f.getNewestIDLocked())
}

// hasOrderedResizesLocked reports whether orderState.resizedSize includes unsaved changes of w.
func (w *workingCopy) hasOrderedResizesLocked() bool {
	return w.hasOnlyResizesLocked() && w.hasNewestBaseLocked() || w.hasMissedOnlyResizesLocked()
}

// hasOtherResizesLocked reports whether a copy other than w, which may be nil, has ordered resizes.
func (f *File) hasOtherResizesLocked(w *workingCopy) bool {
	return slices.ContainsFunc(f.copies, func(other *workingCopy) bool {
		return other != w && other.hasOrderedResizesLocked()
	})
}

// recordResizeLocked updates orderState.resizedSize after the successful resize c. It precedes recordEditLocked.
func (w *workingCopy) recordResizeLocked(c change) {
	w.edits.resizeSequence = w.file.editSequence.Load()
	switch f := w.file; {
	case c.isTruncation:
		if f.order.resizedSize = c.offset; c.offset <= w.status.Base.Size {
			w.edits.truncatedID = f.getNewestIDLocked()
		}
	case f.hasOtherResizesLocked(nil):
		f.order.resizedSize = max(f.order.resizedSize, c.end)
	default:
		f.order.resizedSize = max(w.status.Size, c.end)
	}
}

// catchUpResizes is catchUpAppends that also passes the mount's resizes, unless w has bytes of its own that they may
// have removed. The caller holds w.mu.
func (w *workingCopy) catchUpResizes(ctx context.Context) error {
	if err := w.catchUpIf(ctx, w.canFollowResizesLocked); err != nil {
		return err
	}
	return w.catchUpAppends(ctx)
}

func (w *workingCopy) canFollowResizesLocked() bool {
	f := w.file
	return !w.status.Dirty && w.isUsableLocked() && !w.edits.wasWritten &&
		f.order.appendsAndResizes.leadsFrom(w.status.Base.ID, f.getNewestIDLocked())
}

// mergeResizes moves w to the newest version if it has missed only resizes. The caller holds w.mu and File.saveMu.
func (w *workingCopy) mergeResizes(ctx context.Context) error {
	f := w.file
	f.mu.Lock()
	newest, size, isNeeded := f.newest, f.order.resizedSize, w.hasMissedOnlyResizesLocked()
	f.mu.Unlock()
	if !isNeeded {
		return nil
	}
	version := toVersion(newest)
	if err := w.writer.MergeOnto(ctx, version, version.Size, nil, size); err != nil {
		return err
	}
	err := w.writer.Truncate(ctx, size)
	f.mu.Lock()
	defer f.mu.Unlock()
	w.recordNewBaseLocked(newest)
	return err
}
