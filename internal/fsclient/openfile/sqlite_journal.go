package openfile

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
)

// saveSQLiteJournal saves the rollback journal of the database f, if held is the lock of its writer. In the modes
// TRUNCATE and PERSIST a change of the journal commits the transaction, and SQLite may neither sync nor close
// it before the unlock. The next connection would roll that transaction back.
func (f *File) saveSQLiteJournal(ctx context.Context, held *heldLock) error {
	if !evaluate(f, held.isSQLiteWriterLocked) {
		return nil
	}
	return f.saveJournalCopies(ctx)
}

func (f *File) saveJournalCopies(ctx context.Context) error {
	entry := f.getEntry()
	entry.name += applications.SQLiteJournalSuffix
	var copies []*workingCopy
	for key := range f.table.openFiles.Range {
		if journal := key.(*File); journal.getEntry() == entry {
			journal.mu.Lock()
			for _, w := range journal.copies {
				copies = append(copies, w.retainLocked())
			}
			journal.mu.Unlock()
		}
	}
	return saveAndRelease(ctx, copies)
}

func (held *heldLock) isSQLiteWriterLocked() bool {
	return held.exclusive.Contains(applications.SQLiteReservedByte, applications.SQLiteReservedByte+1) &&
		held.exclusive[0].Start >= applications.SQLiteDatabaseLockStart
}
