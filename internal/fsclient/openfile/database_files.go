package openfile

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// databaseRole marks the files through which the users of an embedded database communicate
// without locking them first. It follows from the file name.
type databaseRole uint8

const (
	roleNone databaseRole = iota
	// roleLog is SQLite's write-ahead log, which counts as mapped from the start (exception 2).
	roleLog
	// Every user of a database maps its SQLite index or LMDB lock file. A mapping cannot span
	// machines, so only one mount at a time may hold the database's locks on it.
	roleSQLiteIndex
	roleLMDBLock
)

const (
	sqliteIndexSuffix  = "-shm"
	sqliteHeader       = "SQLite format 3\x00"
	sqliteMinPageBytes = 512
	// SQLite locks these bytes of a database.
	sqliteDatabaseLockStart = 1 << 30
	sqliteDatabaseLockEnd   = sqliteDatabaseLockStart + 512
	// A database below sqliteLargeBytes fits the connection's own cache.
	sqliteLargeBytes = 1 << 20
	// sqliteHeaderTimeout bounds the delay that the optional read adds to an open.
	sqliteHeaderTimeout = 5 * time.Second
	// lmdbMagic begins a lock file, and follows the first page header of a data file.
	lmdbMagic = "\xde\xc0\xef\xbe"
)

func getDatabaseRole(name string) databaseRole {
	switch {
	case strings.HasSuffix(name, "-wal"):
		return roleLog
	case strings.HasSuffix(name, sqliteIndexSuffix):
		return roleSQLiteIndex
	case name == "lock.mdb", strings.HasSuffix(name, "-lock"):
		return roleLMDBLock
	default:
		return roleNone
	}
}

// needsMountLock reports whether lock is one that a database takes on a file of this role. Any
// other lock means that the name is a coincidence.
func needsMountLock(role databaseRole, lock *namespacepb.Lock) bool {
	if lock.Class != namespacepb.LockClass_LOCK_CLASS_FCNTL {
		return false
	}
	return role == roleSQLiteIndex && lock.Start >= sqliteFirstLockByte && lock.End <= sqliteLastLockByte ||
		role == roleLMDBLock && lock.End == 0
}

// SetName records that the file was found under name in directory.
func (f *File) SetName(directory ids.Inode, name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.role, f.sqliteDatabase = getDatabaseRole(name), nil
	if databaseName, isIndex := strings.CutSuffix(name, sqliteIndexSuffix); isIndex {
		f.sqliteDatabase = &sqliteDatabase{directory: directory, name: databaseName}
	}
}

// mountOwner owns the lock that excludes other mounts from a database.
var mountOwner = lockOwner{class: namespacepb.LockClass_LOCK_CLASS_MOUNT}

// isCoordinatingDatabase reports whether the file is in use as a database's shared memory. No other
// mount reads it then, so its frequent unlocks need not save it.
func (f *File) isCoordinatingDatabase() bool {
	return f.getHeldLock(mountOwner) != nil
}

// confirmMountLock checks again, after lock was granted, whether the file needs the mount lock, because the
// previous holder of lock may have created a database.
func (f *File) confirmMountLock(ctx context.Context, lock *namespacepb.Lock) error {
	if evaluate(f, func() bool { return f.role != roleLMDBLock }) {
		return nil
	}
	f.lockMu.Lock()
	defer f.lockMu.Unlock()
	return f.acquireMountLock(ctx, lock)
}

// acquireMountLock takes the lock of mountOwner if lock requires it, and runs before each lock call. It fails
// with ENOLCK if lock belongs to a database that another mount uses. The caller holds lockMu.
func (f *File) acquireMountLock(ctx context.Context, lock *namespacepb.Lock) error {
	role := evaluate(f, func() databaseRole { return f.role })
	if !needsMountLock(role, lock) || f.isCoordinatingDatabase() {
		return nil
	}
	// Other programs use the names and the lock range of LMDB too. Its first user stores the magic
	// number under an exclusive lock, whose conversion to a shared lock saves it.
	if role == roleLMDBLock {
		if isLMDB, err := f.hasSavedBytes(ctx, lmdbMagic, 0); !isLMDB {
			return err
		}
	}
	mountLock := mountOwner.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
	_, err := f.table.client.Meta.SetLock(ctx, f.number, mountLock)
	if errors.Is(err, syscall.EAGAIN) {
		f.table.logger.Warn("refused a lock: another mount uses this LMDB database, or SQLite database in WAL mode",
			"inode", f.number)
		return syscall.ENOLCK
	}
	if err == nil {
		f.recordLock(nil, mountLock, true)
	}
	return err
}

// releaseUnusedMountLock releases the lock of mountOwner if no other owner remains. The caller holds lockMu.
func (f *File) releaseUnusedMountLock(ctx context.Context) error {
	if len(f.locks) != 1 {
		return nil
	}
	return f.unlock(ctx, mountOwner.newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK))
}

// isSQLiteConnectionLocked reports whether the owner has locked an SQLite database, and may use the reader h for
// another connection to it. SQLite makes no call for a lock that its process already holds. Its recent releases
// open every connection with O_NOFOLLOW, which distinguishes them from the other readers of the process.
func (held *heldLock) isSQLiteConnectionLocked(h *Handle) bool {
	return held.ranges[0].Start >= sqliteDatabaseLockStart && held.ranges.GetEnd() <= sqliteDatabaseLockEnd &&
		held.handle.flags&^h.flags&syscall.O_NOFOLLOW == 0
}

// opensLargeSQLiteDatabase reports whether a read-write open should use the page cache. SQLite opens
// so by default, and reads a page again for each row that an index finds. Unlike other programs it
// is sure to lock and fstat before it reads, which refreshes the cached pages and the size.
func (f *File) opensLargeSQLiteDatabase(ctx context.Context, flags int) bool {
	version := toVersion(f.GetState())
	if flags&(syscall.O_ACCMODE|syscall.O_TRUNC|syscall.O_APPEND) != syscall.O_RDWR ||
		version.Size < sqliteLargeBytes || version.Size%sqliteMinPageBytes != 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, sqliteHeaderTimeout)
	defer cancel()
	// A read at offset 0 would prefetch the whole first chunk. After an error the open uses direct I/O.
	isSQLite, _ := f.hasSavedBytes(ctx, sqliteHeader[1:], 1)
	return isSQLite
}

// isPostgresOpen reports whether PostgreSQL makes request, for a file that it opens or has opened with O_RDWR.
// Its processes read each other's pages through separate opens, without fsync or file locks, so private
// working copies would corrupt the database. The file names are plain numbers, so only the command name
// identifies it.
func (f *File) isPostgresOpen(request OpenRequest) bool {
	isShared := func() bool { return slices.ContainsFunc(f.handles, func(h *Handle) bool { return h.sharesCopy }) }
	if request.Flags&syscall.O_ACCMODE != syscall.O_RDWR && !evaluate(f, isShared) {
		return false
	}
	name := procfs.ReadCommandName(request.Thread)
	return name == "postgres" || name == "postmaster"
}

// hasSavedBytes reports whether the newest known version has expected at offset.
func (f *File) hasSavedBytes(ctx context.Context, expected string, offset int64) (bool, error) {
	reader, err := f.table.client.Files.OpenReader(ctx, toVersion(f.GetState()))
	if err != nil {
		return false, err
	}
	defer reader.Close()
	actual := make([]byte, len(expected))
	count, err := reader.ReadAt(ctx, actual, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	return string(actual[:count]) == expected, nil
}
