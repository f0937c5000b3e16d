package fuse

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A read-only SQLite connection in WAL mode keeps its version of the database (F1)
// but shares the log. After a checkpoint has moved pages from the log to the
// database, it would mix transactions. So a read-only handle of the database
// makes checkpoints report "busy", as a long read transaction does.

// SQLite locks these bytes of the index.
const (
	sqliteCheckpointByte = 121
	sqliteFirstReadByte  = 123
	sqliteLastReadByte   = 127
)

// sqliteDatabase locates the database of an index.
type sqliteDatabase struct {
	directory ids.Inode
	name      string
	// number caches the inode number, or is 0.
	number atomic.Uint64
}

// findSQLiteDatabase returns the database of index, or nil if the mount knows none.
func (fs *fileSystem) findSQLiteDatabase(ctx context.Context, index *inode) (*inode, error) {
	index.mu.Lock()
	database := index.sqliteDatabase
	index.mu.Unlock()
	if database == nil {
		return nil, nil
	}
	if database.number.Load() == 0 {
		state, err := fs.client.Meta.Lookup(ctx, nil, database.directory, database.name)
		if errors.Is(err, syscall.ENOENT) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		database.number.Store(uint64(state.GetInode()))
	}
	return fs.inodes.get(ids.Inode(database.number.Load())), nil
}

func isSQLiteCheckpointLock(lock *namespacepb.Lock) bool {
	return lock.Start == sqliteCheckpointByte && lock.End == lock.Start
}

func isSQLiteReadLock(lock *namespacepb.Lock) bool {
	return lock.Type == namespacepb.LockType_LOCK_TYPE_SHARED && lock.Start >= sqliteFirstReadByte && lock.End <= sqliteLastReadByte
}

// confirmSQLiteLock releases a lock that owner has just taken, and fails, if the
// lock would let a read-only connection mix transactions.
func (fs *fileSystem) confirmSQLiteLock(ctx context.Context, index *inode, thread threadID, owner lockOwner, lock *namespacepb.Lock) error {
	err := fs.checkSQLiteLock(ctx, index, thread, lock)
	if err == nil {
		return nil
	}
	unlock := lock.CloneVT()
	unlock.Type = namespacepb.LockType_LOCK_TYPE_UNLOCK
	index.lockMu.Lock()
	defer index.lockMu.Unlock()
	return cmp.Or(fs.unlock(ctx, index, owner, unlock), err)
}

func (fs *fileSystem) checkSQLiteLock(ctx context.Context, index *inode, thread threadID, lock *namespacepb.Lock) error {
	if !isSQLiteReadLock(lock) && !isSQLiteCheckpointLock(lock) {
		return nil
	}
	database, err := fs.findSQLiteDatabase(ctx, index)
	if database == nil {
		return err
	}
	readers := database.listVersionHandles()
	if len(readers) > 0 && isSQLiteCheckpointLock(lock) {
		return syscall.EAGAIN
	}
	return fs.checkSQLiteReaders(ctx, index, thread, readers)
}

// checkSQLiteReaders fails if the thread's process has a read-only handle that
// misses a checkpoint: one that was running at its open, or on another mount.
func (fs *fileSystem) checkSQLiteReaders(ctx context.Context, index *inode, thread threadID, readers []*fileHandle) error {
	readers = slices.DeleteFunc(readers, func(h *fileHandle) bool { return areSeparateProcesses(thread, h.opener) })
	if len(readers) == 0 {
		return nil
	}
	probe := lockOwner{}.newLock(namespacepb.LockType_LOCK_TYPE_SHARED)
	probe.Start, probe.End = sqliteCheckpointByte, sqliteCheckpointByte
	if checkpoint, err := fs.client.Meta.GetConflictingLock(ctx, index.number, probe); checkpoint != nil || err != nil {
		return cmp.Or[error](err, syscall.EAGAIN)
	}
	database := readers[0].node.inode
	database.mu.Lock()
	defer database.mu.Unlock()
	if slices.ContainsFunc(readers, (*fileHandle).hasStaleContent) {
		return syscall.ESTALE
	}
	return nil
}

// hasStaleContent reports whether h is open and a new reader would see other bytes.
// The caller holds inode.mu.
func (h *fileHandle) hasStaleContent() bool {
	return h.isOpen() && !h.node.content.equals(h.node.inode.getContent())
}

// saveSQLiteCheckpoint precedes an unlock. SQLite does not sync the database after
// every checkpoint, but the next read-only open needs its pages.
func (fs *fileSystem) saveSQLiteCheckpoint(ctx context.Context, index *inode, unlock *namespacepb.Lock) error {
	if !isSQLiteCheckpointLock(unlock) {
		return nil
	}
	database, err := fs.findSQLiteDatabase(ctx, index)
	if database == nil {
		return err
	}
	database.mu.Lock()
	w := database.lockingCopy
	database.mu.Unlock()
	if w == nil {
		return nil
	}
	return w.save(ctx)
}

// listVersionHandles returns the handles of the version nodes.
func (i *inode) listVersionHandles() (handles []*fileHandle) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, n := range i.nodes {
		if n.workingCopy == nil {
			handles = append(handles, n.handles...)
		}
	}
	return handles
}
