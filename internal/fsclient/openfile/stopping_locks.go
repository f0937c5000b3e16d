package openfile

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The holder of a stopping mount's lock opens further files through the successor, whose working copies this mount
// does not know. Their saves must precede the end of the lock all the same.

// MarkStopping records that paths may lead into a successor from now on.
func (t *Table) MarkStopping() { t.isStopping.Store(true) }

// deferReleaseUntilExit reports whether the mount is stopping and the caller in ctx is exiting. If so, it ends the
// locks of held after the caller's other closes, which do not start until the present one has returned.
func (f *File) deferReleaseUntilExit(ctx context.Context, held *heldLock) bool {
	if !f.table.isStopping.Load() {
		return false
	}
	threads := getThreads(ctx)
	if !slices.ContainsFunc(threads, procfs.IsExiting) {
		return false
	}
	done := make(chan struct{})
	held.release.flushCount.Add(1)
	held.release.orphanedFlush.Store(&done)
	go func() {
		defer close(done)
		defer held.release.flushCount.Add(-1)
		for slices.ContainsFunc(threads, procfs.IsExiting) {
			time.Sleep(closeNoticePollInterval)
		}
		isSameOwner := func(_ lockOwner, current *heldLock) bool { return current.release == held.release }
		_ = f.releaseLocks(context.Background(), isSameOwner) // The client repeats an unlock that fails.
	}()
	return true
}

// saveJournalInSuccessor is saveSQLiteJournal for a journal that the caller has opened through another mount.
func (c *lockCall) saveJournalInSuccessor(ctx context.Context, held *heldLock) error {
	f := c.handle.file
	registry := f.table.lockHolders.registry
	if !c.IsMountStopping || registry == nil || held == nil || !evaluate(f, held.isSQLiteWriterLocked) {
		return nil
	}
	name := f.getEntry().name + "-journal"
	journal, isFound, err := f.lookUpSibling(ctx, name)
	if !isFound {
		return err
	}
	device, err := registry.getDevice()
	if err == nil {
		err = procfs.SyncDescriptors(c.process, name, uint64(journal.GetInode()), device)
	}
	if err != nil {
		return fmt.Errorf("%w: save the journal of inode %d through the successor: %w", syscall.EIO, f.number, err)
	}
	return nil
}
