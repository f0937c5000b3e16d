package fuse

import (
	"context"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// appendOffset is the offset of an edit that only adds bytes at the end.
const appendOffset = namespacepb.MaxFileSize

// editFile runs edit, which changes no byte below offset, on h's working copy.
func (fs *fileSystem) editFile(ctx context.Context, header *fuse.InHeader, h *fileHandle, offset int64, edit func(*workingCopy) error) error {
	w := h.node.acquireWorkingCopy()
	defer w.release(ctx)
	return fs.editWorkingCopy(ctx, header, h.node, w, offset, func() error { return edit(w) })
}

// editWorkingCopy runs edit, which changes no byte below offset, on behalf of a
// request to n.
func (fs *fileSystem) editWorkingCopy(ctx context.Context, header *fuse.InHeader, n *node, w *workingCopy, offset int64, edit func() error) error {
	i := w.inode
	w.mu.Lock()
	if err := w.followNewestVersion(ctx, !w.skipsRemoteCheck); err != nil {
		w.mu.Unlock()
		return err
	}
	// A preview that begins during an overwrite may or may not contain it, so
	// the overwrite ends the preview both before and after.
	isOverwrite := offset < w.writer.GetStatus().Size
	if isOverwrite {
		i.mu.Lock()
		w.preview = nil
		i.mu.Unlock()
	}
	err := edit()

	i.mu.Lock()
	if isOverwrite {
		w.preview = nil
	}
	editedFrom := min(offset, w.status.Size)
	w.status, w.pending.mtime, w.isOnlyTruncated = w.writer.GetStatus(), nil, false
	mode := i.newest.Attributes.Mode
	if w.pending.mode == nil && mode != removeSetIDBits(mode) && !fs.isRoot(header) && header.Pid != 0 {
		w.pending.mode = new(removeSetIDBits(mode) &^ syscall.S_IFMT)
	}
	var otherNodes []*node
	// The kernel's own writeback has no thread. It may be what an invalidation
	// waits for, so it must not start another.
	if len(w.nodes) > 1 && header.Pid != 0 {
		otherNodes = removeElement(slices.Clone(w.nodes), n)
	}
	isCached := n.hasCachedWrites
	i.mu.Unlock()
	w.mu.Unlock()

	// A cached write keeps its page locked, so two that invalidate could wait for each
	// other. The other nodes see the second write once they take a lock.
	if isCached {
		if !w.invalidationMu.TryLock() {
			return err
		}
		defer w.invalidationMu.Unlock()
	}
	for _, other := range otherNodes {
		fs.invalidatePages(other, editedFrom, 0)
	}
	return err
}
