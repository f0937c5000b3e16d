package fuse

import (
	"cmp"
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Flush arrives for every close of a descriptor, including duplicates.
func (fs *fileSystem) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, n := fs.beginRequest(&input.InHeader)
	h := fs.fileHandles.get(input.Fh)
	defer fs.invalidateMovedBytes(n.inode)
	h.isFlushed.Store(true)
	owner := lockOwner{id: input.LockOwner}
	err := fs.saveLockedWrites(ctx, h, owner)
	if h.needsSave() && (n.inode.getHeldLock(owner) != nil || !h.isUnrelatedProcess(threadID(input.Pid), input.LockOwner)) {
		err = cmp.Or(err, h.save(ctx))
	}
	fs.releaseLocks(ctx, n.inode, func(candidate lockOwner, _ *heldLock) bool { return candidate == owner })
	return fs.toStatus(err)
}

// Fsync saves the handle's working copy, or the unsaved bytes that a reader can see (F5).
func (fs *fileSystem) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, n := fs.beginRequest(&input.InHeader)
	defer fs.invalidateMovedBytes(n.inode)
	if h := fs.fileHandles.get(input.Fh); h.isOnWriterNode {
		return fs.toStatus(h.save(ctx))
	}
	n.inode.mu.Lock()
	preview := n.inode.getContent().preview
	n.inode.mu.Unlock()
	if preview == nil {
		return fuse.OK
	}
	return fs.toStatus(preview.workingCopy.save(ctx))
}

// needsSave reports whether save would commit something or fail.
func (h *fileHandle) needsSave() bool {
	if !h.isWritable {
		return false
	}
	h.node.inode.mu.Lock()
	defer h.node.inode.mu.Unlock()
	return h.isOpen() && (h.node.workingCopy.status.Dirty || h.node.workingCopy.failure != nil)
}

func (h *fileHandle) save(ctx context.Context) error {
	if !h.isOnWriterNode {
		return nil
	}
	h.mu.Lock()
	h.writers = nil
	h.mu.Unlock()
	h.writebackCount.Store(0)
	w := h.acquireWorkingCopy()
	if w == nil {
		return nil // The caller is another handle's request, and RELEASE has saved h.
	}
	defer w.release(ctx)
	return w.save(ctx)
}

// acquireWorkingCopy returns a reference to the working copy of a handle on a
// writer node, or nil after its RELEASE.
func (h *fileHandle) acquireWorkingCopy() *workingCopy {
	h.node.inode.mu.Lock()
	defer h.node.inode.mu.Unlock()
	if !h.isOpen() {
		return nil
	}
	h.node.workingCopy.referenceCount++
	return h.node.workingCopy
}

// save commits the unsaved changes, if any.
func (w *workingCopy) save(ctx context.Context) error {
	i := w.inode
	w.mu.Lock()
	defer w.mu.Unlock()
	if isSuperseded, err := w.isTruncationSuperseded(ctx); isSuperseded || err != nil {
		return err
	}
	i.mu.Lock()
	if !w.status.Dirty || w.failure != nil {
		defer i.mu.Unlock()
		return w.failure
	}
	options := filedata.SaveOptions{
		Changes: &namespacepb.AttributeChanges{Mode: w.pending.mode, AtimeNs: w.pending.atime, MtimeNs: w.pending.mtime},
		Session: w.lockSession,
	}
	i.mu.Unlock()

	saved, err := w.writer.Save(ctx, options)

	i.mu.Lock()
	defer i.mu.Unlock()
	previous, preview := w.status, w.preview
	w.status, w.preview, w.pending, w.isOnlyTruncated = w.writer.GetStatus(), nil, pendingAttributes{}, false
	if err != nil {
		w.failure = err
		w.markSizeUnsent()
		return err
	}
	w.base = metaclient.State{InodeState: saved.State, Epoch: saved.Version.Epoch}
	i.observe(w.base)
	// An append lands after the saves of other writers, if there were any.
	if !previous.HasPositionalChange && saved.Version.ID != previous.Base.ID+1 {
		w.hasMovedBytes = true
		w.markSizeUnsent()
	}
	if preview != nil && saved.Version.Size == previous.Size && saved.Version.ID == previous.Base.ID+1 {
		preview.savedVersion = saved.Version.ID
	}
	return nil
}

// isTruncationSuperseded reports whether the file was saved after an open that
// truncated it and did nothing else. That save must stand (F2): STAR opens its
// output twice, writes through the second handle, and closes the first at exit.
func (w *workingCopy) isTruncationSuperseded(ctx context.Context) (bool, error) {
	i := w.inode
	i.mu.Lock()
	isOnlyTruncated := w.isOnlyTruncated
	i.mu.Unlock()
	if !isOnlyTruncated {
		return false, nil
	}
	if err := i.refresh(ctx); err != nil {
		return false, err
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.newest.Version.GetNumber() > w.status.Base.ID, nil
}

// invalidateMovedBytes drops the cached pages of the working copies that have
// hasMovedBytes. RELEASE must not call it; see "Kernel notifications" in doc.go.
func (fs *fileSystem) invalidateMovedBytes(i *inode) {
	var nodes []*node
	i.mu.Lock()
	for _, w := range i.copies {
		if w.hasMovedBytes {
			nodes, w.hasMovedBytes = append(nodes, w.nodes...), false
		}
	}
	i.mu.Unlock()
	for _, n := range nodes {
		fs.invalidatePages(n, 0, 0)
	}
}
