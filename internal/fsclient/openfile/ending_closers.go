package openfile

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// An exit or execve closes its other descriptors, on any mount, only after the Flush of a lock's descriptor has
// returned. The kernel may also send that descriptor's Close before them. So the unlock waits for the end of that call.

// endingCloser is a thread that is closing descriptors in an exit or execve.
type endingCloser struct {
	Actor
	process procfs.ThreadID
	// killedPeers are the other processes that the signal to its process group was ending at closeTime.
	killedPeers []procfs.ThreadID
	closeTime   time.Time
	// done is closed once the thread and those peers have closed their descriptors.
	done chan struct{}
}

// exitingClosers maps an exiting thread to a func() *endingCloser. With one poller for each of its descriptors, the
// reads of /proc would delay the Flush calls that they wait for.
var exitingClosers sync.Map

// newEndingCloser returns the same value for all descriptors of one exit.
func newEndingCloser(closer Actor) *endingCloser {
	isExit := procfs.IsExiting(closer.Thread) // After an execve, the thread can close descriptors again.
	startPolling := func() *endingCloser {
		c := &endingCloser{
			Actor: closer, process: procfs.FindProcess(closer.Thread), closeTime: time.Now(), done: make(chan struct{}),
		}
		if procfs.IsKilled(closer.Thread) {
			c.killedPeers = procfs.ListKilledPeers(closer.Thread)
		}
		go func() {
			defer close(c.done)
			if c.pollUntilClosed(); isExit {
				exitingClosers.Delete(closer.Thread)
			}
		}()
		return c
	}
	if !isExit {
		return startPolling()
	}
	getCloser, _ := exitingClosers.LoadOrStore(closer.Thread, sync.OnceValue(startPolling))
	return getCloser.(func() *endingCloser)()
}

// isClosingDescriptors reports whether closer is in an exit or execve. A thread stops only at the end of that call.
func isClosingDescriptors(closer Actor) bool {
	return procfs.IsExiting(closer.Thread) ||
		closer.IsInExecve != nil && closer.IsInExecve() && !procfs.IsStopped(closer.Thread)
}

func (c *endingCloser) pollUntilClosed() {
	// A peer that has not begun to exit may be stopped, or blocked on another file system.
	isPeerRunning := func(peer procfs.ThreadID) bool {
		return procfs.IsExiting(peer) || time.Since(c.closeTime) < killedExitTimeout && !procfs.HasEnded(peer)
	}
	for isClosingDescriptors(c.Actor) || slices.ContainsFunc(c.killedPeers, isPeerRunning) {
		time.Sleep(closeNoticePollInterval)
	}
}

// waitForSavesOfCloser returns once c and its peers have closed their descriptors, and those saves have ended.
func (t *Table) waitForSavesOfCloser(ctx context.Context, c *endingCloser) {
	<-c.done
	processes := append([]procfs.ThreadID{c.process}, c.killedPeers...)
	// The ended address spaces have been written back by now. Other files may stay open after an execve.
	var saves precedingSaves = t.listEditedCopies(func(w *workingCopy) bool {
		return w.hasMappedStoresLocked() && slices.ContainsFunc(processes, w.isSavedAtExitLocked)
	})
	saves.finishSaves(ctx)
}

// recordEndingCloser makes the Close of h wait for closer, if that is in an exit or execve and h has a lock of its own.
func (h *Handle) recordEndingCloser(closer Actor) {
	hasDescriptionLock := evaluate(h.file, func() bool {
		for _, held := range h.file.locks {
			if held.handle == h && held.process == 0 {
				return true
			}
		}
		return false
	})
	if !hasDescriptionLock || !isClosingDescriptors(closer) {
		return
	}
	c := newEndingCloser(closer)
	h.runningFlushes.Go(func() { h.file.table.waitForSavesOfCloser(context.Background(), c) })
}

// deferReleaseUntilExit reports whether the caller in ctx is in an exit or execve. If so, it ends the locks of held
// after waitForSavesOfCloser.
func (f *File) deferReleaseUntilExit(ctx context.Context, held *heldLock) bool {
	if !f.table.lockHolders.Registry.IsRestarting() && evaluate(f, func() bool { return f.role != roleNone }) {
		return false // The files of one database are on one mount.
	}
	closer, isExiting := ctx.Value(exitingCloserKey{}).(*endingCloser)
	if !isExiting {
		return false
	}
	done := make(chan struct{})
	held.release.flushCount.Add(1)
	held.release.orphanedFlush.Store(&done)
	go func() {
		defer close(done)
		defer held.release.flushCount.Add(-1)
		f.table.waitForSavesOfCloser(context.Background(), closer)
		isSameOwner := func(_ lockOwner, current *heldLock) bool { return current.release == held.release }
		_ = f.releaseLocks(context.Background(), isSameOwner) // The client repeats an unlock that fails.
	}()
	return true
}

// exitingCloserKey has the *endingCloser in the context of a Flush that ends fcntl locks in an exit or execve.
// The work of that Flush may outlive the process.
type exitingCloserKey struct{}
