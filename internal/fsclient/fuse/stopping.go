package fuse

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// stoppableFileSystem makes the root of a stopping mount fail like that of a dead one. No new
// path enters the mount, open files keep working, and a successor can already replace it.
type stoppableFileSystem struct {
	*fileSystem
}

const statusNotConnected = fuse.Status(syscall.ENOTCONN)

func (fs *stoppableFileSystem) isRefused(header *fuse.InHeader) bool {
	return header.NodeId == fuse.FUSE_ROOT_ID && fs.isStopping.Load()
}

// Lookup precedes every other request that names an entry.
func (fs *stoppableFileSystem) Lookup(
	interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut,
) fuse.Status {
	if fs.isRefused(header) {
		return statusNotConnected
	}
	return fs.fileSystem.Lookup(interrupt, header, name, out)
}

// GetAttr serves the stat of isDeadMount.
func (fs *stoppableFileSystem) GetAttr(
	interrupt <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut,
) fuse.Status {
	if fs.isRefused(&input.InHeader) {
		return statusNotConnected
	}
	return fs.fileSystem.GetAttr(interrupt, input, out)
}

// OpenDir of the root follows no Lookup.
func (fs *stoppableFileSystem) OpenDir(interrupt <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if fs.isRefused(&input.InHeader) {
		return statusNotConnected
	}
	return fs.fileSystem.OpenDir(interrupt, input, out)
}
