package snapshotfs

import (
	"context"
	"iter"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
)

func listDotEntries() []fuse.DirEntry {
	return []fuse.DirEntry{{Name: ".", Mode: syscall.S_IFDIR}, {Name: "..", Mode: syscall.S_IFDIR}}
}

// listing is an open directory of a snapshot. go-fuse serializes its calls.
type listing struct {
	directory *storedInode
	readNext  func() (*fuse.DirEntry, syscall.Errno, bool)
	stop      func()
	offset    uint64
	// errno is repeated, so that a failed listing never looks complete.
	errno syscall.Errno
}

func (n *storedInode) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	opened := &listing{directory: n}
	opened.readNext, opened.stop = iter.Pull2(n.yieldEntries)
	return opened, 0, 0
}

func (n *storedInode) yieldEntries(yield func(*fuse.DirEntry, syscall.Errno) bool) {
	for _, entry := range listDotEntries() {
		if !yield(&entry, 0) {
			return
		}
	}
	for entry, err := range snapshottree.Entries.ReadItems(context.Background(), n.system.readNode, n.entry, nil) {
		identity := deriveIdentity(n.StableAttr(), entry.GetName(), entry.GetMode())
		listed := &fuse.DirEntry{Name: string(entry.GetName()), Mode: identity.Mode, Ino: identity.Ino}
		if !yield(listed, n.system.convertError(&n.Inode, err)) {
			return
		}
	}
}

func (l *listing) Readdirent(context.Context) (entry *fuse.DirEntry, _ syscall.Errno) {
	if l.errno == 0 {
		entry, l.errno, _ = l.readNext()
	}
	if entry == nil || l.errno != 0 {
		return nil, l.errno
	}
	l.offset++
	entry.Off = l.offset
	return entry, 0
}

func (l *listing) Seekdir(ctx context.Context, offset uint64) syscall.Errno {
	if offset < l.offset {
		l.stop()
		l.readNext, l.stop = iter.Pull2(l.directory.yieldEntries)
		l.offset, l.errno = 0, 0
	}
	for l.offset < offset {
		if entry, errno := l.Readdirent(ctx); entry == nil {
			return errno
		}
	}
	return 0
}

func (l *listing) Releasedir(context.Context, uint32) { l.stop() }
