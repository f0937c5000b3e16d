package openfile

import "fmt"

// Before Linux 6.6, an open that precedes the evidence of a mapping keeps a private working copy, where
// later kernels let it join. A save of either side fails rather than undo the other's.

// unsharedState holds the fields of a working copy for that check. File.mu guards them.
type unsharedState struct {
	// cachedCopy is the working copy whose assumed mapping the opener could not share, or nil.
	cachedCopy *workingCopy
	// hasStores is set once the kernel has written back a mapping of this copy.
	hasStores bool
	// otherSavedID is the last version that was saved by a working copy whose cachedCopy is this one.
	otherSavedID uint64
}

// recordUnsharedOpenLocked links the working copy of a new handle to an assumed mapping of its version.
func (h *Handle) recordUnsharedOpenLocked() {
	if v := h.file.findAssumedMappingLocked(); v != nil && v.mapping.copy != h.copy && needsUpdateView(h.flags) {
		h.copy.unshared.cachedCopy = v.mapping.copy
	}
}

func (w *workingCopy) recordUnsharedSaveLocked() {
	if cached := w.unshared.cachedCopy; cached != nil {
		cached.unshared.otherSavedID = w.savedID
	}
}

// checkUnsharedSaveLocked makes w fail if its save would discard that of the other side.
func (w *workingCopy) checkUnsharedSaveLocked() error {
	cached, baseID := w.unshared.cachedCopy, w.status.Base.ID
	if w.unshared.hasStores && w.unshared.otherSavedID > baseID ||
		cached != nil && cached.unshared.hasStores && cached.savedID > baseID {
		w.failure, w.preview = fmt.Errorf("inode %d was changed through a mapping and through an open that "+
			"preceded it, which share no pages before Linux 6.6", w.file.number), nil
	}
	return w.failure
}
