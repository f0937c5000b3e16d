package fuse

import (
	"cmp"
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// saveLockedWrites precedes the end of owner's locks, if any, through h. An fcntl
// lock may have been taken through another handle, which is saved too.
func (fs *fileSystem) saveLockedWrites(ctx context.Context, h *fileHandle, owner lockOwner) (err error) {
	i := h.node.inode
	held := i.getHeldLock(owner)
	if held == nil || i.isSharedMemory() {
		return nil
	}
	defer fs.invalidateMovedBytes(i)
	for _, handle := range slices.Compact([]*fileHandle{held.handle, h}) {
		if handle.isWritable {
			// This makes the kernel write back the dirty pages of shared mappings.
			fs.invalidatePages(handle.node, 0, 0)
			err = cmp.Or(err, handle.save(ctx))
		}
	}
	return err
}

// refreshLockedFile moves a writable handle to the version that was the newest
// when it took its lock, and ties its commits to the lock's session. A read-only
// handle moves only if that version extends its own (F1).
func (fs *fileSystem) refreshLockedFile(ctx context.Context, h *fileHandle, owner lockOwner, result metaclient.Result) error {
	n, i := h.node, h.node.inode
	fs.observeState(result.ToState())
	if !h.isOnWriterNode {
		// A GETATTR that extends the node is too late for the read that sent it.
		n.lockContent()
		defer fs.unlockContent(n)
		fs.updateContent(ctx, n)
		fs.invalidateAttributes(n)
		return nil
	}
	if owner.class == namespacepb.LockClass_LOCK_CLASS_FCNTL {
		if err := fs.joinLockingCopy(ctx, n); err != nil {
			return err
		}
	}
	w := n.acquireWorkingCopy()
	defer w.release(ctx)
	w.mu.Lock()
	isChanged, err := w.rebase(ctx)
	w.mu.Unlock()
	i.mu.Lock()
	// An older session means that earlier locks were lost, which must stay visible.
	w.lockSession = cmp.Or(w.lockSession, result.Session)
	nodes := slices.Clone(w.nodes)
	i.mu.Unlock()
	for _, other := range nodes {
		// Writeback from another node's mapping has not invalidated n.
		if isChanged || other == n && !i.isSharedMemory() {
			fs.invalidatePages(other, 0, 0)
		}
	}
	return err
}

// joinLockingCopy makes n use the working copy of the mount's other fcntl lock
// users. They coordinate by byte range, so each needs the writes of the others.
func (fs *fileSystem) joinLockingCopy(ctx context.Context, n *node) error {
	i := n.inode
	own := n.acquireWorkingCopy()
	defer own.release(ctx)
	i.mu.Lock()
	if i.lockingCopy == nil {
		i.lockingCopy = own
	}
	isJoined := i.lockingCopy == own
	i.mu.Unlock()
	if isJoined {
		return nil
	}
	if err := own.save(ctx); err != nil {
		return err
	}
	i.mu.Lock()
	if i.lockingCopy == nil || i.lockingCopy.failure != nil {
		i.lockingCopy = n.workingCopy
	}
	previous := n.workingCopy
	previous.nodes = removeElement(previous.nodes, n)
	n.attachWorkingCopy(i.lockingCopy)
	i.lockingCopy.markSizeUnsent()
	i.mu.Unlock()
	previous.release(ctx)
	fs.invalidatePages(n, 0, 0)
	return nil
}
