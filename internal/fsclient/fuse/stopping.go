package fuse

import (
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// stoppableFileSystem makes the root of a stopping mount fail like that of a dead one. No new
// path enters the mount, open files keep working, and a successor can already replace it.
type stoppableFileSystem struct {
	*fileSystem
	// useCount counts the opens in progress and the handles, plus 1 until Server.Stop and the exit of all
	// predecessors. Once it is 0, it stays 0 and unused is closed, so the mount accepts no open after its decision
	// to exit.
	useCount atomic.Int64
	unused   chan struct{}
}

func newStoppableFileSystem(fs *fileSystem) *stoppableFileSystem {
	stoppable := &stoppableFileSystem{fileSystem: fs, unused: make(chan struct{})}
	stoppable.useCount.Store(1)
	return stoppable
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
		return fs.keepDentry(header, dentryKey{fs.nodes.get(fuse.FUSE_ROOT_ID), name}, statusNotConnected, out)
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
	return fs.admitOpen(func() fuse.Status { return fs.fileSystem.OpenDir(interrupt, input, out) })
}

// Open may follow a path that starts below the root, as may Create and OpenDir.
func (fs *stoppableFileSystem) Open(interrupt <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return fs.admitOpen(func() fuse.Status { return fs.fileSystem.Open(interrupt, input, out) })
}

// Create counts its handle.
func (fs *stoppableFileSystem) Create(
	interrupt <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut,
) fuse.Status {
	return fs.admitOpen(func() fuse.Status { return fs.fileSystem.Create(interrupt, input, name, out) })
}

// Release counts its handle until the last save has ended.
func (fs *stoppableFileSystem) Release(interrupt <-chan struct{}, input *fuse.ReleaseIn) {
	defer fs.dropUse()
	fs.fileSystem.Release(interrupt, input)
}

// ReleaseDir is the counterpart of OpenDir.
func (fs *stoppableFileSystem) ReleaseDir(input *fuse.ReleaseIn) {
	defer fs.dropUse()
	fs.fileSystem.ReleaseDir(input)
}

// admitOpen calls open, which creates a handle, unless useCount is 0.
func (fs *stoppableFileSystem) admitOpen(open func() fuse.Status) fuse.Status {
	for count := fs.useCount.Load(); count > 0; count = fs.useCount.Load() {
		if fs.useCount.CompareAndSwap(count, count+1) {
			status := open()
			if !status.Ok() {
				fs.dropUse()
			}
			return status
		}
	}
	if fs.isReplaced.Load() {
		return fuse.Status(syscall.ESTALE) // The kernel repeats the path walk, which the successor serves.
	}
	return statusNotConnected
}

func (fs *stoppableFileSystem) dropUse() (isLast bool) {
	if isLast = fs.useCount.Add(-1) == 0; isLast {
		close(fs.unused)
	}
	return isLast
}
