package openfile

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A read-only SQLite connection in WAL mode keeps its version of the database (F1) but shares the
// log. After a checkpoint has moved pages from the log to the database, it would mix transactions.
// So it moves to the newest version at each read lock on the index, and checkpoints report "busy" during that lock.

// sqliteDatabase locates the database of an index.
type sqliteDatabase struct {
	directory ids.Inode
	name      string
	// number caches the inode number, or is 0.
	number atomic.Uint64
}

// findSQLiteDatabase returns the database whose index is f, or nil if the client knows none.
func (f *File) findSQLiteDatabase(ctx context.Context) (*File, error) {
	database := evaluate(f, func() *sqliteDatabase { return f.sqliteDatabase })
	if database == nil {
		return nil, nil
	}
	if database.number.Load() == 0 {
		state, err := f.table.client.Meta.Lookup(ctx, nil, database.directory, database.name)
		if errors.Is(err, syscall.ENOENT) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		database.number.Store(uint64(state.GetInode()))
	}
	return f.table.FindFile(ids.Inode(database.number.Load())), nil
}

func isSQLiteCheckpointLock(lock *namespacepb.Lock) bool {
	return lock.Start == applications.SQLiteCheckpointByte && lock.End == lock.Start
}

func isSQLiteReadLock(lock *namespacepb.Lock) bool {
	return lock.Type == namespacepb.LockType_LOCK_TYPE_SHARED &&
		lock.Start >= applications.SQLiteFirstReadByte && lock.End <= applications.SQLiteLastReadByte
}

// checkSQLiteLock fails if lock, which thread has just taken on f, would let a read-only
// connection mix transactions.
func (f *File) checkSQLiteLock(ctx context.Context, thread procfs.ThreadID, lock *namespacepb.Lock) error {
	if !isSQLiteReadLock(lock) && !isSQLiteCheckpointLock(lock) {
		return nil
	}
	database, err := f.findSQLiteDatabase(ctx)
	if database == nil {
		return err
	}
	readers := evaluate(database, func() []*Handle {
		return slices.DeleteFunc(slices.Clone(database.handles),
			func(h *Handle) bool { return !h.isSQLiteReaderLocked() })
	})
	if !isSQLiteCheckpointLock(lock) {
		return f.checkSQLiteReaders(ctx, thread, readers)
	}
	for _, h := range readers {
		if f.hasSQLiteReadLock(h.openerProcess) {
			return syscall.EAGAIN
		}
	}
	return nil
}

// isSQLiteReaderLocked reports whether h is a read-only connection. Each locks the database before the index.
func (h *Handle) isSQLiteReaderLocked() bool {
	for _, held := range h.file.locks {
		if h.isReader && held.isSQLiteConnectionLocked(h) && (held.process == 0 || held.extendsToHandleLocked(h) ||
			slices.Contains(held.handles, h)) {
			return true
		}
	}
	return false
}

// hasSQLiteReadLock reports whether process may be in a read transaction of the index f.
func (f *File) hasSQLiteReadLock(process procfs.ThreadID) bool {
	readBytes := filedata.RangeSet{{Start: applications.SQLiteFirstReadByte, End: applications.SQLiteLastReadByte + 1}}
	f.mu.Lock()
	defer f.mu.Unlock()
	for owner, held := range f.locks {
		if owner.class == namespacepb.LockClass_LOCK_CLASS_FCNTL && cmp.Or(held.process, process) == process &&
			held.ranges.Overlaps(readBytes) {
			return true
		}
	}
	return false
}

// checkSQLiteReaders moves the readers of the process of thread past the last checkpoint. It fails with EAGAIN
// while one is running.
func (f *File) checkSQLiteReaders(ctx context.Context, thread procfs.ThreadID, readers []*Handle) error {
	readers = slices.DeleteFunc(readers, func(h *Handle) bool { return procfs.AreSeparateProcesses(thread, h.opener) })
	if len(readers) == 0 {
		return nil
	}
	probe := lockOwner{}.newLock(namespacepb.LockType_LOCK_TYPE_SHARED)
	probe.Start, probe.End = applications.SQLiteCheckpointByte, applications.SQLiteCheckpointByte
	checkpoint, err := f.table.client.Meta.GetConflictingLock(ctx, f.number, probe)
	if checkpoint != nil || err != nil {
		return cmp.Or[error](err, syscall.EAGAIN)
	}
	for _, h := range readers {
		if !evaluate(h.file, h.hasStaleContentLocked) {
			continue
		}
		if err := h.refreshLockedReader(ctx); err != nil && !h.isClosing.Load() {
			return err
		}
	}
	return nil
}

// hasStaleContentLocked reports whether h is open and a new reader would see other bytes.
func (h *Handle) hasStaleContentLocked() bool {
	return slices.Contains(h.view.handles, h) && !h.view.content.equals(h.file.getContentLocked())
}

// saveSQLiteCheckpoint saves the database before a lock on its index is released. SQLite does not sync the
// database after every checkpoint, but the next read-only open needs its pages.
func (f *File) saveSQLiteCheckpoint(ctx context.Context, unlock *namespacepb.Lock) error {
	if !isSQLiteCheckpointLock(unlock) {
		return nil
	}
	database, err := f.findSQLiteDatabase(ctx)
	if database == nil {
		return err
	}
	if w := evaluate(database, func() *workingCopy { return database.lockingCopy.retainLocked() }); w != nil {
		return saveAndRelease(ctx, []*workingCopy{w})
	}
	return nil
}
