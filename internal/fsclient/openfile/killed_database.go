package openfile

import (
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The shared memory of a database refers to unsaved changes in its other files, as SQLite's index does to the frames of
// its log. Abandoning those of a killed process would corrupt the database, so they are saved however late. No
// successor can miss them: one on this mount shares the working copies, and the claim refuses any other until the
// killed process's locks end, which follows its saves.

// isInClaimedDatabase reports whether a process shares w with the users of a database whose shared memory it has open.
// listMemories is from newClaimedMemoryLister of that process.
func (w *workingCopy) isInClaimedDatabase(listMemories func() []*File) bool {
	f := w.file
	var hasUpdater, isShared bool
	f.mu.Lock()
	for _, h := range f.handles {
		if h.copy == w && needsUpdateView(h.flags) {
			hasUpdater, isShared = true, isShared || h.isDatabaseOpenLocked() || w.hasLockLocked()
		}
	}
	f.mu.Unlock()
	if !hasUpdater {
		return false
	}
	entry := f.getEntry()
	for _, sibling := range listMemories() {
		// The creator of an LMDB environment opens its data file before the claim, so that open is not shared.
		dataName, isLMDBLock := applications.FindLMDBDataName(sibling.getEntry().name)
		if sibling.getEntry().directory == entry.directory && (isShared || isLMDBLock && dataName == entry.name) {
			return true
		}
	}
	return false
}

// newClaimedMemoryLister returns a function that lists the claimed shared memories that process has open. Only its
// first call scans the open files.
func (t *Table) newClaimedMemoryLister(process procfs.ThreadID) func() []*File {
	return sync.OnceValue(func() (memories []*File) {
		for key := range t.openFiles.Range {
			if f := key.(*File); f.isClaimedMemoryOf(process) {
				memories = append(memories, f)
			}
		}
		return memories
	})
}

// isClaimedMemoryOf reports whether f is the claimed shared memory of a database, and process has opened it.
func (f *File) isClaimedMemoryOf(process procfs.ThreadID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.hasMountLockLocked() && slices.ContainsFunc(f.handles, func(h *Handle) bool {
		return h.openerProcess == process && (f.sharing.isVolatile || h.sharing == applications.SharedAfterWait)
	})
}
