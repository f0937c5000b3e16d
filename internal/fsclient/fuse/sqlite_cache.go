package fuse

import (
	"context"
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
	// A read at offset 0 would prefetch the whole first chunk.
	header := make([]byte, len(sqliteHeader)-1)
	_, err = reader.ReadAt(ctx, header, 1)
	return err == nil && string(header) == sqliteHeader[1:]
}
