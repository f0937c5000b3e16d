package openfile

import (
	"fmt"
	"slices"
	"syscall"
)

// A writeback has whole pages, and names neither the stored bytes nor their mapping. So stores can conflict with a
// writer of other bytes. The later save then fails rather than undo the earlier one, unless it rewrites the file.

const sharedDirectoryAdvice = "mark its directory with 'vulcan shared set DIRECTORY'"

var errStoreConflict = fmt.Errorf("the save would undo another open's save, and one of them has mapped the "+
	"file; lock the ranges with fcntl, or %s: %w", sharedDirectoryAdvice, syscall.EIO)

func (w *workingCopy) isMappedLocked() bool {
	return w.hasStores ||
		slices.ContainsFunc(w.file.views, func(v *View) bool { return v.mapping.copy == w && v.mapping.isShared })
}

// recordStoreSaveLocked follows a save of w, whose base was previousID.
func (w *workingCopy) recordStoreSaveLocked(previousID uint64) {
	f := w.file
	if w.savedID != previousID+1 {
		w.originID = w.savedID
	}
	if w.isMappedLocked() {
		f.mappedSaveID = w.savedID
	}
}

// checkStoreConflictLocked returns errStoreConflict if w must not replace the saves that it has missed, and
// mergeDisjointSaves has not merged. The caller holds w.mu.
func (w *workingCopy) checkStoreConflictLocked() error {
	f, base := w.file, w.status.Base
	if f.mappedSaveID <= base.ID && (!w.isMappedLocked() || f.savedID <= base.ID) {
		return nil
	}
	truncations := w.writeSet.truncations
	// One store marks all of a small file as written, so stores are no rewrite.
	isRewrite := len(truncations) > 0 && truncations[0].offset == 0 ||
		!w.hasStores && base.Size > 0 && w.writeSet.getWrittenRanges().Contains(0, min(base.Size, w.status.Size))
	if !isRewrite {
		return errStoreConflict
	}
	return nil
}
