package openfile

import (
	"context"
	"fmt"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The holder of a stopping mount's lock opens further files through the successor, whose working copies this mount
// does not know. Their saves must precede the end of the lock all the same.

// saveJournalInSuccessor is saveSQLiteJournal for a journal that the caller has opened through another mount.
func (c *lockCall) saveJournalInSuccessor(ctx context.Context, held *heldLock) error {
	f := c.handle.file
	registry := f.table.lockHolders.Registry
	if !c.IsMountStopping || registry == nil || held == nil || !evaluate(f, held.isSQLiteWriterLocked) {
		return nil
	}
	name := f.getEntry().name + applications.SQLiteJournalSuffix
	journal, isFound, err := f.lookUpSibling(ctx, name)
	if !isFound {
		return err
	}
	device, err := registry.GetDevice()
	if err == nil {
		err = procfs.SyncDescriptors(c.process, name, uint64(journal.GetInode()), device)
	}
	if err != nil {
		return fmt.Errorf("%w: save the journal of inode %d through the successor: %w", syscall.EIO, f.number, err)
	}
	return nil
}
