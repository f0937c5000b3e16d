package openfile

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A connection in WAL mode opens the log and locks the database before it locks the index. If another mount uses the
// database meanwhile, the connection would recover an old log, checkpoint it, and delete the newer one.

// isSQLiteAttachLock reports whether lock is the one that each user of an index holds. The first user takes it
// exclusively before that, and resets the index.
func isSQLiteAttachLock(lock *namespacepb.Lock) bool {
	return lock.Type == namespacepb.LockType_LOCK_TYPE_SHARED && lock.Start == applications.SQLiteAttachByte
}

// findSQLiteLog returns the log whose index is f, or nil if the client knows none.
func (f *File) findSQLiteLog(ctx context.Context) (*File, error) {
	name, isIndex := strings.CutSuffix(f.getEntry().name, applications.SQLiteIndexSuffix)
	if !isIndex {
		return nil, nil
	}
	return f.findSibling(ctx, name+applications.SQLiteLogSuffix)
}

// takeOverSQLiteDatabase moves the connections of this mount to the newest versions of the database and of its log,
// after the mount has locked their index for c. None of them has used the log yet.
func (c *lockCall) takeOverSQLiteDatabase(ctx context.Context) error {
	f := c.handle.file
	if isSQLiteAttachLock(c.Lock) {
		// The caller has seen another user, who has since gone. It would trust an index that may be outdated.
		if isValid, err := f.hasMagic(ctx, applications.SQLiteIndexMagic); isValid || err != nil {
			return cmp.Or[error](err, syscall.ENOLCK)
		}
	}
	log, err := f.findSQLiteLog(ctx)
	if log == nil {
		return err
	}
	database, err := f.findSibling(ctx, strings.TrimSuffix(f.getEntry().name, applications.SQLiteIndexSuffix))
	if database == nil {
		return err
	}
	for _, h := range evaluate(log, func() []*Handle { return slices.Clone(log.handles) }) {
		if !needsUpdateView(h.flags) {
			continue
		}
		if err := h.joinLockingCopy(ctx); err != nil && !h.isClosing.Load() {
			return err
		}
	}
	if err := log.rebaseLockingCopy(ctx); err != nil {
		return err
	}
	return database.rebaseLockingCopy(ctx)
}

// listOpenSiblings returns the open files that were last found under name in the directory of f. It needs no shard.
func (f *File) listOpenSiblings(name string) (siblings []*File) {
	entry := directoryEntry{f.getEntry().directory, name}
	for key := range f.table.openFiles.Range {
		if sibling := key.(*File); sibling.getEntry() == entry {
			siblings = append(siblings, sibling)
		}
	}
	return siblings
}

// rebaseLockingCopy fails if File.lockingCopy exists and cannot move to the newest version.
func (f *File) rebaseLockingCopy(ctx context.Context) error {
	w := evaluate(f, func() *workingCopy { return f.lockingCopy })
	if w == nil {
		return nil
	}
	defer f.SynchronizeViews(ctx)
	return w.runIfOpen(ctx, func() error {
		newestID := evaluate(f, f.getNewestIDLocked)
		if err := w.rebase(ctx); err != nil || w.writer.GetStatus().Base.ID >= newestID {
			return err
		}
		return f.refuseClaim("this mount has unsaved changes of an older version")
	})
}

// saveSQLiteLog saves the log before the mount unlocks its index f, which SQLite closes first. The close of the log
// reports any failure.
func (f *File) saveSQLiteLog(ctx context.Context) {
	name, isIndex := strings.CutSuffix(f.getEntry().name, applications.SQLiteIndexSuffix)
	if !isIndex {
		return
	}
	// A lookup could fail during an outage, whereas the unlock is repeated.
	for _, log := range f.listOpenSiblings(name + applications.SQLiteLogSuffix) {
		copies := evaluate(log, func() []*workingCopy { return slices.Clone(log.copies) })
		log.saveSelected(ctx, copies, (*workingCopy).hasCurrentChangesLocked)
	}
}

// checkReadOnlyIndex runs after each grant. A user without write permission maps the saved version of
// the index, so it is refused while a writer has a newer one. Otherwise it reads the log itself, which must be current.
func (c *lockCall) checkReadOnlyIndex(ctx context.Context) error {
	f := c.handle.file
	if !c.handle.isReader || !applications.IsSQLiteIndexLock(f.getEntry().name, c.Lock) {
		return nil
	}
	if isSQLiteAttachLock(c.Lock) || evaluate(f, func() bool { return len(f.copies) > 0 }) {
		return f.refuseClaim("a user without write permission cannot share the index of a writer")
	}
	log, err := f.findSQLiteLog(ctx)
	if log == nil {
		return err
	}
	for _, h := range evaluate(log, func() []*Handle { return slices.Clone(log.handles) }) {
		if err == nil && h.isReader && h.openerProcess == c.process {
			err = h.refreshLockedReader(ctx)
		}
	}
	return err
}

// checkHotJournal refuses the shared lock of a database whose journal must be rolled back, if paths may not resolve.
// SQLite takes a failed stat of the journal for its absence, and would read the uncommitted transaction.
func (c *lockCall) checkHotJournal(ctx context.Context) error {
	f, meta := c.handle.file, c.handle.file.table.client.Meta
	if !c.IsMountStopping || c.Lock.Start != applications.SQLiteReservedByte+1 || len(c.addedRanges) == 0 {
		return nil
	}
	// The journal of a running transaction is not hot, and the granted lock keeps that from changing the database.
	probe := lockOwner{}.newLock(namespacepb.LockType_LOCK_TYPE_SHARED)
	probe.Start, probe.End = applications.SQLiteReservedByte, applications.SQLiteReservedByte
	if writer, err := meta.GetConflictingLock(ctx, f.number, probe); writer != nil || err != nil {
		return err
	}
	state, isFound, err := f.lookUpSibling(ctx, f.getEntry().name+applications.SQLiteJournalSuffix)
	if !isFound {
		return err
	}
	journal := f.table.AcquireFile(state)
	defer journal.Release()
	if isHot, err := journal.hasMagic(ctx, applications.SQLiteHotJournalMagic); !isHot {
		return err
	}
	return syscall.EAGAIN
}
