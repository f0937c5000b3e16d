package fuse

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
)

// go-fuse has neither SYNCFS nor the capability with which a mount of root asks for it, from protocol 7.47.
const (
	opcodeSyncFS     = 50
	capabilitySyncFS = 1 << 44
)

// syncFileSystem serves sync and syncfs.
func (fs *fileSystem) syncFileSystem(header *fuse.InHeader) fuse.Status {
	ctx, _ := fs.beginRequest(header)
	defer ctx.finish()
	var handles []*openfile.Handle
	for _, h := range fs.fileHandles.All {
		handles = append(handles, h)
	}
	return fs.toStatus(openfile.SyncOwnHandles(ctx, ctx.thread, handles))
}
