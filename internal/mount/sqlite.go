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

func getSQLiteRole(name string) sqliteRole {
	switch {
	case strings.HasSuffix(name, "-wal"):
		return sqliteLog
	case strings.HasSuffix(name, "-shm"):
		return sqliteIndex
	default:
		return sqliteNone
	}
}

// needsSharedWriterNode reports whether an open with these flags must use
// sharedWriterNode. The caller holds mu.
func (i *inode) needsSharedWriterNode(flags uint32) bool {
	return i.sqliteRole != sqliteNone && flags&(syscall.O_ACCMODE|syscall.O_TRUNC) == syscall.O_RDWR
}
