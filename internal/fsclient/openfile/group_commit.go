package openfile

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/sliceedit"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// Samba serves each pipelined write with a pwrite and an fsync on a thread pool. The kernel holds the
// inode lock during both requests, so they arrive one at a time, and alternate. Each fsync then finds its
// own bytes saved, but would save the one write before it in the queue, and no batch would ever form.
//
// An fsync has to cover only the writes from before its system call began. So the threads that wait in
// fsync while nothing is unsaved are covered, and their requests return at once (journal/smb-ingest.md).

// groupCommit tracks the fsync calls of one view. File.mu guards it.
type groupCommit struct {
	// coveredThreads wait in an fsync that needs no save, and whose request has not arrived.
	coveredThreads []procfs.ThreadID
	// isServing is set during a request. hasOverlap is set once two have overlapped, which the inode lock
	// prevents. Without that lock, a thread that waits in fsync may already have sent its request.
	isServing, hasOverlap bool
}

// beginRequest reports whether the fsync of thread is covered.
func (g *groupCommit) beginRequest(thread procfs.ThreadID) (isCovered bool) {
	g.isServing, g.hasOverlap = true, g.hasOverlap || g.isServing
	isCovered = !g.hasOverlap && slices.Contains(g.coveredThreads, thread)
	g.coveredThreads = sliceedit.RemoveElement(g.coveredThreads, thread)
	return isCovered
}

// recordWrite ends the coverage of thread. /proc also shows an fsync for a thread that was stopped or throttled
// while it returned from one, and whose next fsync needs a save.
func (g *groupCommit) recordWrite(thread procfs.ThreadID) {
	g.coveredThreads = sliceedit.RemoveElement(g.coveredThreads, thread)
}

// SyncForThread is Sync for the fsync of thread. listWaitingThreads returns other threads that are now
// in an fsync of this handle.
func (h *Handle) SyncForThread(
	ctx context.Context, thread procfs.ThreadID, listWaitingThreads func() []procfs.ThreadID,
) error {
	f, group := h.file, &h.view.groupCommit
	if !f.table.isGateway {
		return h.Sync(ctx)
	}
	isCovered := evaluate(f, func() bool { return group.beginRequest(thread) })
	defer func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		group.isServing = false
	}()
	if isCovered {
		return nil
	}
	if err := h.Sync(ctx); err != nil {
		return err
	}
	waitingThreads := listWaitingThreads()
	f.mu.Lock()
	defer f.mu.Unlock()
	// Another handle may have written since the save, and a mapping may have dirty pages.
	if h.copy.status.Dirty || h.view.mapping.copy != nil {
		waitingThreads = nil
	}
	group.coveredThreads = waitingThreads
	return nil
}
