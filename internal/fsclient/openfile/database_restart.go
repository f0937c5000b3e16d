package openfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A database opens its files by path, one after another. If the mount restarts in between, the earlier ones belong
// to the stopping mount and the later ones to its successor. The mount lock of one file then does not protect the
// working copies of the others.

const splitDatabaseReason = "the caller has opened another file of the database through an earlier mount"

// checkEarlierMountAtOpen fails with ENOLCK if the process has opened the file that precedes that of h through a
// replaced mount. Refusing only the lock would make SQLite close h, which ends the locks of its other connections.
func (h *Handle) checkEarlierMountAtOpen(ctx context.Context) error {
	f := h.file
	earlierName, hasEarlierFile := applications.FindEarlierName(f.getEntry().name, h.IsWritable())
	registry := f.table.lockHolders.Registry
	if !hasEarlierFile || registry == nil {
		return nil
	}
	device, err := registry.GetDevice()
	if err != nil {
		return err
	}
	state, isFound, err := f.lookUpSibling(ctx, earlierName)
	if isFound && procfs.HasFileOfReplacedMount(h.opener, device, uint64(state.GetInode()), earlierName) {
		return f.refuseClaim(splitDatabaseReason)
	}
	return err
}

// checkEarlierMountAtDotLock fails with ENOLCK if thread's process has opened the SQLite database of entry through a
// replaced mount. That mount would not notice the dot lock, and so would not refresh its working copy.
func (t *Table) checkEarlierMountAtDotLock(ctx context.Context, thread procfs.ThreadID, entry directoryEntry) error {
	inode, err := t.findDatabaseOfEarlierMount(ctx, thread, entry)
	if inode == 0 {
		return err
	}
	t.logger.Warn("refused the dot lock of a database", "inode", inode, "reason", splitDatabaseReason)
	return syscall.ENOLCK
}

// findDatabaseOfEarlierMount returns the inode of entry if that is an SQLite database which thread's process has opened
// through a replaced mount, and otherwise 0.
func (t *Table) findDatabaseOfEarlierMount(
	ctx context.Context, thread procfs.ThreadID, entry directoryEntry,
) (ids.Inode, error) {
	registry := t.lockHolders.Registry
	if registry == nil || thread == 0 {
		return 0, nil
	}
	state, isFound, err := t.lookUpRegularFile(ctx, entry)
	if !isFound {
		return 0, err
	}
	device, err := registry.GetDevice()
	if err != nil || !procfs.HasFileOfReplacedMount(thread, device, uint64(state.GetInode()), entry.name) {
		return 0, err
	}
	f := t.AcquireFile(state)
	defer f.Release()
	if isDatabase, err := f.hasMagic(ctx, applications.SQLiteDatabaseMagic); !isDatabase {
		return 0, err
	}
	return f.number, nil
}

// errUnreachableDatabase means that a transaction cannot be saved before the end of its dot lock.
var errUnreachableDatabase = fmt.Errorf("a transaction spans a restart of the mount, which may not trace its process; "+
	"open the database again: %w", syscall.EIO)

// saveDatabaseInPredecessor saves the database of the dot lock name in directory, if that lock exists and thread's
// process has opened the database through a stopping mount.
func (t *Table) saveDatabaseInPredecessor(
	ctx context.Context, thread procfs.ThreadID, directory ids.Inode, name string,
) error {
	registry := t.lockHolders.Registry
	databaseName, isLockName := strings.CutSuffix(name, applications.SQLiteDotLockSuffix)
	if !isLockName || thread == 0 || !registry.IsRestarting() {
		return nil
	}
	process := procfs.FindProcess(thread)
	state, isFound, err := t.lookUpRegularFile(ctx, directoryEntry{directory, databaseName})
	if !isFound || registry.FindWriter(thread, state.GetInode(), syscall.O_RDWR) != process {
		return err
	}
	if _, err := t.client.Meta.Lookup(ctx, nil, directory, name); errors.Is(err, syscall.ENOENT) {
		return nil
	}
	f := t.AcquireFile(state)
	defer f.Release()
	// A database is empty until its first transaction is saved.
	isDatabase, err := f.hasMagic(ctx, applications.SQLiteDatabaseMagic)
	if !isDatabase && state.Attributes.Size > 0 {
		return err
	}
	device, err := registry.GetDevice()
	if err == nil {
		err = procfs.SyncDescriptors(process, databaseName, uint64(f.number), device)
	}
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("database %q: %w", databaseName, errUnreachableDatabase)
	}
	return err
}

// checkEarlierMountAtLock is checkEarlierMountAtOpen for an SQLite connection whose descriptors are not visible. Each
// connection locks the database before the index, so a caller without that lock here has it through another mount.
func (c *lockCall) checkEarlierMountAtLock(ctx context.Context) error {
	f := c.handle.file
	name, isIndex := strings.CutSuffix(f.getEntry().name, applications.SQLiteIndexSuffix)
	if !isIndex || !applications.IsSQLiteIndexLock(f.getEntry().name, c.Lock) ||
		c.Lock.Start != applications.SQLiteAttachByte ||
		c.IsDescriptionLock == nil || c.IsDescriptionLock() {
		return nil
	}
	state, isFound, err := f.lookUpSibling(ctx, name)
	if !isFound {
		return err
	}
	database := f.table.FindFile(state.GetInode())
	if database != nil && database.getHeldLock(getOwner(c.Lock)) != nil {
		return nil
	}
	probe := lockOwner{}.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
	probe.Start, probe.End = applications.SQLiteReservedByte+1, applications.SQLiteReservedByte+1
	if holder, err := f.table.client.Meta.GetConflictingLock(ctx, state.GetInode(), probe); holder == nil {
		return err
	}
	return f.refuseClaim(splitDatabaseReason)
}
