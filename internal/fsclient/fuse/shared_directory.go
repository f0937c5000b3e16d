package fuse

import (
	"context"
	"iter"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
)

// A path walk gives the mount the attributes of each directory in it, and so the marks of shared directories. The
// directories above its start are read again only for a read-write open of an existing file.
const (
	maxMarkAge = time.Second
	// markReadTimeout keeps the outage of an ancestor's shard from failing that open.
	markReadTimeout = time.Second
)

// listAncestors yields the file of directory and those of all directories above it.
func (fs *fileSystem) listAncestors(directory *kernelNode) iter.Seq[*openfile.File] {
	return func(yield func(*openfile.File) bool) {
		// The bound ends a walk that concurrent renames keep in a cycle.
		for n, depth := directory, 0; depth < unix.PathMax; depth++ {
			if !yield(n.inode.file) {
				return
			}
			at := n.dentryKey.Load()
			if at == nil {
				break
			}
			n = at.parent
		}
		for _, file := range fs.rootAncestors {
			if !yield(file) {
				return
			}
		}
	}
}

// isSharedDirectory reports whether directory or an ancestor is known to be marked. A mount that was started
// read-only has no writer whose pages its readers could share.
func (fs *fileSystem) isSharedDirectory(directory *kernelNode) bool {
	for file := range fs.listAncestors(directory) {
		if file.GetState().Attributes.IsSharedDirectory {
			return !fs.options.ReadOnly
		}
	}
	return false
}

// refreshSharedMarks precedes an open of n with flags, by a thread whose state was previous.
func (fs *fileSystem) refreshSharedMarks(ctx context.Context, n *kernelNode, previous threadState, flags int) {
	if previous.lookupNode != n.id || flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDWR {
		return
	}
	directory := previous.lookupPosition.parent
	for file := range fs.listAncestors(directory) {
		if file.GetStateAge() > maxMarkAge {
			readCtx, cancel := context.WithTimeout(ctx, markReadTimeout)
			state, err := fs.client.Meta.GetDirectoryPermissions(readCtx, file.GetState().GetInode())
			if cancel(); err == nil {
				file.Observe(state)
			}
		}
	}
	n.inode.file.ObserveDirectoryMark(fs.isSharedDirectory(directory))
}

// getOpenNodeRequest is getNodeRequest for an open whose sharing is known.
func (fs *fileSystem) getOpenNodeRequest(request openfile.OpenRequest, flags int) nodeRequest {
	if fs.files.NeedsCoherentView(request.Sharing) {
		return openfile.CoherentView
	}
	return getNodeRequest(flags)
}

// chooseSharingAtCreate is File.ChooseSharing for a file that has had no lookup.
func (fs *fileSystem) chooseSharingAtCreate(
	ctx context.Context, at dentryKey, request openfile.OpenRequest,
) applications.Sharing {
	file := fs.files.AcquireFile(request.CreatedState)
	defer file.Release()
	file.SetName(at.parent.inode.number, at.name)
	file.ObserveDirectoryMark(fs.isSharedDirectory(at.parent))
	return file.ChooseSharing(ctx, request)
}
