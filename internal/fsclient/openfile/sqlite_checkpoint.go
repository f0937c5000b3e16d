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
// So a reader of the database makes checkpoints report "busy", as a long read transaction does.
//
// A process that also has a writer keeps the descriptors of its closed connections. Its readers delay checkpoints
// only while it has a read lock on the index, and move to the newest version when it takes one.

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
		return slices.DeleteFunc(slices.Clone(database.handles), func(h *Handle) bool { return !h.isReader })
	})
	if !isSQLiteCheckpointLock(lock) {
		return f.checkSQLiteReaders(ctx, thread, readers)
	}
	for _, h := range readers {
		if !evaluate(database, h.followCheckpointsLocked) || f.hasSQLiteReadLock(h.openerProcess) {
			return syscall.EAGAIN
		}
	}
	return nil
}

// followCheckpointsLocked reports whether the reader h is View.checkpointFollower. It becomes that if it has its own
// view, and is an SQLite connection of a process that also has a writable one.
func (h *Handle) followCheckpointsLocked() bool {
	for _, held := range h.file.locks {
		if held.extendsToHandleLocked(h) && slices.ContainsFunc(held.handles, (*Handle).IsWritable) &&
			len(h.view.handles) == 1 {
			h.view.checkpointFollower = h
		}
	}
	return h.view.checkpointFollower == h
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

// checkSQLiteReaders fails if the process of thread has a reader that misses a checkpoint: one
// that was running at its open, or on another mount.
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
		if !evaluate(h.file, func() bool { return h.view.checkpointFollower == h }) {
			return syscall.ESTALE
		}
		if err := h.refreshLockedReader(ctx); err != nil {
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
