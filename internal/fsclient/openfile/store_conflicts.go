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

// storeSaves has versions that this client has saved, or 0. File.mu guards it.
type storeSaves struct {
	// mappedID is the last one from a mapped working copy, and readWriteID the last from any read-write open.
	mappedID, readWriteID uint64
}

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
		f.storeSaves.mappedID = w.savedID
	}
	if slices.ContainsFunc(f.handles, func(h *Handle) bool { return h.copy == w && h.canMapForWriting() }) {
		f.storeSaves.readWriteID = w.savedID
	}
}

// checkStoreConflictLocked returns errStoreConflict if w must not replace the saves that it has missed, and
// mergeDisjointSaves has not merged. The caller holds w.mu.
func (w *workingCopy) checkStoreConflictLocked() error {
	f, base := w.file, w.status.Base
	if f.storeSaves.mappedID <= base.ID && (!w.isMappedLocked() || f.savedID <= base.ID) {
		return nil
	}
	truncations := w.writeSet.truncations
	// One store marks all of a small file as written, so it is no rewrite beside an open that could have shared it.
	isRewrite := len(truncations) > 0 && truncations[0].offset == 0 ||
		base.Size > 0 && w.writeSet.getWrittenRanges().Contains(0, min(base.Size, w.status.Size)) &&
			(!w.hasStores || f.storeSaves.readWriteID <= base.ID)
	if !isRewrite {
		return errStoreConflict
	}
	return nil
}
