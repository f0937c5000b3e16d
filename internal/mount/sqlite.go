package mount

import (
	"strings"
	"syscall"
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
