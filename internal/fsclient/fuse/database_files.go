package fuse

import (
	"context"
	"errors"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// sharedRole marks the files through which the users of an embedded database
// communicate without locking them first. On one mount, their read-write opens share
// one writer node, and so one page cache (F6). The file names are the only signal.
type sharedRole uint8

const (
	sharedNone sharedRole = iota
	// sharedData is SQLite's write-ahead log, or LMDB's data file.
	sharedData
	// sharedMemory is a file that every user maps. A mapping cannot span machines,
	// so only one mount at a time may hold locks on it.
	sharedMemory
)

const sqliteIndexSuffix = "-shm"

var sharedSuffixes = []struct {
	suffix string
	role   sharedRole
}{
	{"-wal", sharedData},
	{sqliteIndexSuffix, sharedMemory},
	{".mdb", sharedData},
	{".mdb-lock", sharedMemory},
	{".lmdb", sharedData},
	{".lmdb-lock", sharedMemory},
}

func getSharedRole(name string) sharedRole {
	if name == "lock.mdb" {
		return sharedMemory
	}
	for _, entry := range sharedSuffixes {
		if strings.HasSuffix(name, entry.suffix) {
			return entry.role
		}
	}
	return sharedNone
}

// setSharedRole records that the inode was found at a position. The caller holds mu.
func (i *inode) setSharedRole(at position) {
	i.sharedRole, i.sqliteDatabase = getSharedRole(at.name), nil
	if name, isIndex := strings.CutSuffix(at.name, sqliteIndexSuffix); isIndex {
		i.sqliteDatabase = &sqliteDatabase{directory: at.parent.inode.number, name: name}
	}
}

// needsSharedWriterNode reports whether an open with these flags must use
// sharedWriterNode. LMDB commits through a second, synchronous open. The caller holds mu.
func (i *inode) needsSharedWriterNode(flags uint32) bool {
	access := flags & (syscall.O_ACCMODE | syscall.O_TRUNC)
	isSynchronousOverwrite := access == syscall.O_WRONLY && flags&(syscall.O_DSYNC|syscall.O_APPEND) == syscall.O_DSYNC
	return i.sharedRole != sharedNone && (access == syscall.O_RDWR || isSynchronousOverwrite)
}

// refreshSharedNode shows a new handle of n what other mounts have saved since
// the node's earlier opens.
func (fs *fileSystem) refreshSharedNode(ctx context.Context, n *node) error {
	w := n.acquireWorkingCopy()
	defer w.release(ctx)
	w.mu.Lock()
	isChanged, err := w.rebase(ctx)
	w.mu.Unlock()
	if isChanged {
		fs.invalidatePages(n, 0, 0)
	}
	return err
}

func (i *inode) isSharedMemory() bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.sharedRole == sharedMemory
}

// mountOwner owns the lock that keeps other mounts off a sharedMemory file.
var mountOwner = lockOwner{class: namespacepb.LockClass_LOCK_CLASS_MOUNT}

// acquireMountLock precedes each lock call. It fails with ENOLCK if i is a
// sharedMemory file on which another mount has locks. The caller holds i.lockMu.
func (fs *fileSystem) acquireMountLock(ctx context.Context, i *inode) error {
	if !i.isSharedMemory() || i.getHeldLock(mountOwner) != nil {
		return nil
	}
	mountLock := mountOwner.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
	_, err := fs.client.Meta.SetLock(ctx, i.number, mountLock)
	if errors.Is(err, syscall.EAGAIN) {
		fs.options.Logger.Warn("refused a lock: another mount uses this LMDB database, or SQLite database in WAL mode", "inode", i.number)
		return syscall.ENOLCK
	}
	if err == nil {
		i.recordLock(nil, mountOwner, mountLock)
	}
	return err
}
