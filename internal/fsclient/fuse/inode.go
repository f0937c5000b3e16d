package fuse

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
)

// inode is what the nodes of one file system object share. It exists as long
// as it has a node.
type inode struct {
	number   ids.Inode
	fileType uint32
	// file has the newest state that the mount has seen, whatever the type.
	file *openfile.File
	// lastRename is this mount's last rename into or out of a directory. lastCreate is
	// its last successful CREATE there, unless that opened an existing file.
	lastRename, lastCreate eventTime
	// hasDisplacedNode is set while a directory may have a node with isDisplaced.
	hasDisplacedNode atomic.Bool
	// dataReads and stateReads are the latest series of each kind in a directory, or nil.
	dataReads, stateReads atomic.Pointer[siblingReads]

	// mu guards the fields below, and the mutable fields of the inode's nodes. It is
	// acquired before any lock of package openfile.
	mu sync.Mutex
	// isRemoved is set when the inode leaves fileSystem.inodes.
	isRemoved bool
	nodes     []*kernelNode
	dentries  []fileDentry
}

// eventTime is the time of the last occurrence of an event. The zero value means never.
type eventTime struct{ atomic.Pointer[time.Time] }

// isRecent reports whether the event is likely enough to recur that LOOKUPs inspect their system calls for it.
func (e *eventTime) isRecent(now time.Time) bool {
	const maxAge = 5 * time.Second
	last := e.Load()
	return last != nil && now.Sub(*last) < maxAge
}

func (i *inode) isDirectory() bool {
	return i.fileType == syscall.S_IFDIR
}

// lockInode returns the inode of state with mu held, after observing state.
// The caller must ensure that it has a node before unlocking it.
func (fs *fileSystem) lockInode(state metaclient.State) *inode {
	number, file := state.GetInode(), fs.files.AcquireFile(state)
	for {
		i := fs.inodes.get(number)
		if i == nil {
			i = fs.inodes.add(number, &inode{number: number, fileType: state.Attributes.GetType(), file: file})
		}
		i.mu.Lock()
		if i.isRemoved {
			i.mu.Unlock()
			continue
		}
		if len(i.nodes) > 0 {
			file.Release() // The inode keeps only the reference that came with its first node.
		}
		return i
	}
}

// observeState records state if the kernel knows its inode.
func (fs *fileSystem) observeState(state metaclient.State) {
	if file := fs.files.FindFile(state.GetInode()); file != nil {
		file.Observe(state)
	}
}
