package mount

import (
	"context"
	"strings"
	"syscall"
	"time"
)

const (
	sqliteHeader       = "SQLite format 3\x00"
	sqliteMinPageBytes = 512
	// A database below sqliteLargeBytes fits the connection's own cache.
	sqliteLargeBytes = 1 << 20
	// sqliteHeaderTimeout bounds the delay that the optional read adds to an open.
	sqliteHeaderTimeout = 5 * time.Second
)

// sqliteRole marks the two files through which the connections to an SQLite
// database in WAL mode communicate without locking them first. On one mount,
// their read-write opens share one writer node, and so one page cache (F6).
// SQLite sends no other signal than the file names.
type sqliteRole uint8

const (
	sqliteNone sqliteRole = iota
	// sqliteLog is the write-ahead log.
	sqliteLog
	// sqliteIndex is the index of the log, which every connection maps. A mapping
	// cannot span machines, so only one mount at a time may hold locks on it.
	sqliteIndex
)

// setSQLiteRole records that the inode was found at a position. The caller holds mu.
func (i *inode) setSQLiteRole(at position) {
	i.sqliteDatabase = nil
	switch {
	case strings.HasSuffix(at.name, "-wal"):
		i.sqliteRole = sqliteLog
	case strings.HasSuffix(at.name, "-shm"):
		i.sqliteRole = sqliteIndex
		i.sqliteDatabase = &sqliteDatabase{directory: at.parent.inode.number, name: strings.TrimSuffix(at.name, "-shm")}
	default:
		i.sqliteRole = sqliteNone
	}
}

// needsSharedWriterNode reports whether an open with these flags must use
// sharedWriterNode. The caller holds mu.
func (i *inode) needsSharedWriterNode(flags uint32) bool {
	return i.sqliteRole != sqliteNone && flags&(syscall.O_ACCMODE|syscall.O_TRUNC) == syscall.O_RDWR
}

// opensLargeSQLiteDatabase reports whether a read-write open should use the page
// cache. SQLite opens so by default, and reads a page again for each row that an
// index finds. Unlike other programs it is sure to lock and fstat before it reads,
// which refreshes the cached pages and the size.
func (fs *fileSystem) opensLargeSQLiteDatabase(ctx context.Context, i *inode, flags uint32) bool {
	if flags&(syscall.O_ACCMODE|syscall.O_TRUNC|syscall.O_APPEND) != syscall.O_RDWR {
		return false
	}
	i.mu.Lock()
	version := toVersion(i.newest)
	i.mu.Unlock()
	if version.Size < sqliteLargeBytes || version.Size%sqliteMinPageBytes != 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, sqliteHeaderTimeout)
	defer cancel()
	reader, err := fs.client.Files.OpenReader(ctx, version)
	if err != nil {
		return false
	}
	defer reader.Close()
	header := make([]byte, len(sqliteHeader))
	_, err = reader.ReadAt(ctx, header, 0)
	return err == nil && string(header) == sqliteHeader
}
