package openfile

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/workerpool"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A job may be restarted as soon as its killed process has exited, so no save of that process may take effect later.
// The kernel does not let it exit during a request. The mount therefore replies only once its changes are committed,
// or once their deadline has passed. They are then abandoned, as abandoned_changes.go describes.

// killedExitTimeout is how long an outage usually delays the exit of a killed process.
const killedExitTimeout = filedata.CommitTimeout + filedata.DeadlineTolerance

// callerKey has the context of the caller in the context of the work of runDetached.
type callerKey struct{}

// runDetached runs work, which saves copies, to its end. In a mount, the end of ctx means that the caller was killed or
// has timed out. It then waits only for the caller's own changes. copies may belong to other files.
func (f *File) runDetached(ctx context.Context, copies []*workingCopy, work func(context.Context) error) error {
	if f.table.cache == nil || ctx.Done() == nil {
		return work(ctx)
	}
	result := make(chan error, 1)
	workerpool.Go(func() { result <- work(context.WithValue(context.WithoutCancel(ctx), callerKey{}, ctx)) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	if threads := procfs.GetThreads(ctx); len(threads) > 0 && errors.Is(ctx.Err(), context.Canceled) {
		f.table.waitForChangesOfKilledThread(ctx, threads[0], copies)
	}
	return ctx.Err()
}

// waitForChangesOfKilledThread returns when no change of thread's process to copies can still be committed.
func (t *Table) waitForChangesOfKilledThread(ctx context.Context, thread procfs.ThreadID, copies []*workingCopy) {
	process := procfs.FindProcess(thread)
	hasOwnChangesLocked := func(w *workingCopy) bool {
		isClosedByThread := func(h *Handle) bool { return w.isUsedByLocked(h) && h.lastCloser.Load() == uint32(thread) }
		return w.isSavedAtExitLocked(process) ||
			w.hasMappedStoresLocked() && slices.ContainsFunc(w.file.handles, isClosedByThread)
	}
	copies = slices.DeleteFunc(slices.Clone(copies), func(w *workingCopy) bool {
		return !evaluate(w.file, func() bool { return hasOwnChangesLocked(w) })
	})
	if len(copies) == 0 {
		return
	}
	// All files of the process have one deadline, so their saves start now. The Flush of a locked file must order
	// its save after the others.
	deadline := time.Now().Add(filedata.CommitTimeout)
	otherCopies := t.listEditedCopies(func(w *workingCopy) bool {
		earlier, hasDeadline := w.killed.deadlines[process]
		if hasDeadline {
			deadline = earlier
		}
		return !hasDeadline && w.isSavedAtExitLocked(process) && !w.hasLockLocked() && !slices.Contains(copies, w)
	})
	listMemories := t.newClaimedMemoryLister(process)
	for _, w := range slices.Concat(copies, otherCopies) {
		w.setDeadline(process, deadline, listMemories)
	}
	for _, w := range otherCopies {
		go func() { // The Flush of w reports a failure.
			_ = w.saveCompletedCalls(context.WithValue(context.WithoutCancel(ctx), callerKey{}, ctx),
				func() bool { return true })
		}()
	}
	for _, w := range copies {
		for evaluate(w.file, func() bool { return w.mayCommitChangesOfLocked(process) }) {
			time.Sleep(CloseDelay)
		}
	}
}

// killedWriters has the killed processes with unsaved changes in a working copy. File.mu guards it.
type killedWriters struct {
	deadlines map[procfs.ThreadID]time.Time
	// onlyOpen is the open of those processes if no other one used the working copy, and otherwise nil.
	onlyOpen *Handle
	// isInDatabase is set if the deadlines limit only the exits, and no commit. See isInClaimedDatabase.
	isInDatabase bool
}

// setDeadline limits the commits of the unsaved changes that the killed process has made.
func (w *workingCopy) setDeadline(process procfs.ThreadID, deadline time.Time, listMemories func() []*File) {
	f, isInDatabase := w.file, w.isInClaimedDatabase(listMemories)
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, hasDeadline := w.killed.deadlines[process]; hasDeadline || !w.status.Dirty {
		return
	}
	if w.killed.deadlines == nil {
		w.killed.deadlines = make(map[procfs.ThreadID]time.Time)
		opens := slices.DeleteFunc(slices.Clone(f.handles), func(h *Handle) bool { return h.copy != w || h.isReopen })
		if len(opens) == 1 {
			w.killed.onlyOpen = opens[0]
		}
	}
	w.killed.deadlines[process] = deadline
	w.killed.isInDatabase = w.killed.isInDatabase || isInDatabase && !w.isAbandonedLocked()
	w.updateCommitLimitLocked()
}

// updateCommitLimitLocked must follow each change of w.killed.deadlines.
func (w *workingCopy) updateCommitLimitLocked() {
	var limit time.Time
	if len(w.killed.deadlines) == 0 {
		w.killed = killedWriters{}
	} else if !w.killed.isInDatabase {
		limit = slices.MinFunc(slices.Collect(maps.Values(w.killed.deadlines)), time.Time.Compare)
	}
	w.commitDeadline.SetLimit(limit)
}

func (w *workingCopy) clearDeadlinesLocked() {
	w.killed.deadlines = nil
	w.updateCommitLimitLocked()
}

// mayCommitChangesOfLocked reports whether a shard may still accept changes of the killed process to w. In a
// database it reports false after the deadline, so that the process can exit.
func (w *workingCopy) mayCommitChangesOfLocked(process procfs.ThreadID) bool {
	deadline, hasDeadline := w.killed.deadlines[process]
	now := time.Now() // If this is past deadline, no attempt can follow that of sentDeadline.
	// A commit from before the kill may have a later deadline.
	sentDeadline := w.commitDeadline.GetSentDeadline().Add(filedata.DeadlineTolerance)
	return hasDeadline && (w.status.Dirty && w.failure == nil && now.Before(deadline) ||
		w.isCommitting && !w.killed.isInDatabase && now.Before(sentDeadline))
}
