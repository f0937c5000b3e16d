package openfile

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The shared memory of a database refers to unsaved changes in its other files, as SQLite's index does to the frames of
// its log. Abandoning those of a killed process would corrupt the database, so they are saved however late. No
// successor can miss them: one on this mount shares the working copies, and the claim refuses any other until the
// killed process's locks end, which follows its saves.

// isInClaimedDatabase reports whether process shares w with the users of a database whose shared memory it has open.
func (w *workingCopy) isInClaimedDatabase(process procfs.ThreadID) bool {
	f := w.file
	isSharedUpdate := func(h *Handle) bool {
		return h.copy == w && needsUpdateView(h.flags) && (h.isDatabaseOpenLocked() || w.hasLockLocked())
	}
	if !evaluate(f, func() bool { return slices.ContainsFunc(f.handles, isSharedUpdate) }) {
		return false
	}
	for key := range f.table.openFiles.Range {
		sibling := key.(*File)
		if sibling.getEntry().directory == f.getEntry().directory && sibling.isClaimedMemoryOf(process) {
			return true
		}
	}
	return false
}

// isClaimedMemoryOf reports whether f is the claimed shared memory of a database, and process has opened it.
func (f *File) isClaimedMemoryOf(process procfs.ThreadID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.hasMountLockLocked() && slices.ContainsFunc(f.handles, func(h *Handle) bool {
		return h.openerProcess == process && (f.sharing.isVolatile || h.sharing == applications.SharedAfterWait)
	})
}
