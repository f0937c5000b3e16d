package mount

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/filedata"
)

// maxRecordedWriters bounds fileHandle.writers.
const maxRecordedWriters = 16

// fileHandle is an open file description of a regular file.
type fileHandle struct {
	node           *node
	isWritable     bool
	isOnWriterNode bool
	// hasTruncateFlag is set by O_TRUNC, also if the open created the file.
	hasTruncateFlag bool
	opener          threadID

	// isFlushed and isReleased are set by the first FLUSH and by RELEASE.
	isFlushed, isReleased atomic.Bool
	// writebackCount counts the writes of mapped pages since the last save, or the
	// last wait for a RELEASE that did not come.
	writebackCount atomic.Int64

	// reader is set if the node is a version node that shows a saved version.
	// Each handle has its own, so that read-ahead sees one access pattern.
	// node.readerMu guards it.
	reader *filedata.Reader

	mu sync.Mutex
	// writers changed the file through this handle since the handle last saved.
	writers []writerIdentity
}

// writerIdentity identifies a process. The zero value is an unknown process.
type writerIdentity struct {
	thread threadID
	// lockOwner is the kernel's id of the process's descriptor table, or 0.
	lockOwner uint64
}

func (h *fileHandle) recordWriter(thread threadID, lockOwner uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	isRecorded := slices.ContainsFunc(h.writers, func(writer writerIdentity) bool {
		return writer.lockOwner == lockOwner && (lockOwner != 0 || writer.thread == thread)
	})
	switch {
	case isRecorded:
	case len(h.writers) < maxRecordedWriters:
		h.writers = append(h.writers, writerIdentity{thread, lockOwner})
	default:
		h.writers[0] = writerIdentity{}
	}
}

// isUnrelatedProcess reports whether the closing process certainly neither opened nor
// wrote the handle. Its close must not publish half a file (F3).
func (h *fileHandle) isUnrelatedProcess(thread threadID, lockOwner uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, writer := range h.writers {
		if writer.lockOwner == lockOwner || writer.lockOwner == 0 && !areSeparateProcesses(thread, writer.thread) {
			return false
		}
	}
	return areSeparateProcesses(thread, h.opener)
}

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

// Release arrives some time after the last descriptor and mapping are gone.
func (fs *fileSystem) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	fs.releaseHandle(ctx, input.Fh)
}

// needsSave reports whether save would commit something or fail.
func (h *fileHandle) needsSave() bool {
	if !h.isWritable {
		return false
	}
	h.node.inode.mu.Lock()
	defer h.node.inode.mu.Unlock()
	return h.node.workingCopy.status.Dirty || h.node.workingCopy.failure != nil
}

func (h *fileHandle) save(ctx context.Context) error {
	if !h.isOnWriterNode {
		return nil
	}
	h.mu.Lock()
	h.writers = nil
	h.mu.Unlock()
	h.writebackCount.Store(0)
	w := h.node.acquireWorkingCopy()
	if w == nil {
		return nil // The caller is another handle's request, and RELEASE has saved h.
	}
	defer w.release(ctx)
	return w.save(ctx)
}

func (fs *fileSystem) releaseHandle(ctx context.Context, id uint64) {
	fs.releasingCount.Add(1)
	defer fs.releasingCount.Add(-1)
	h := fs.fileHandles.get(id)
	fs.fileHandles.remove(id)
	h.isReleased.Store(true)
	n, i := h.node, h.node.inode
	if h.needsSave() {
		_ = h.save(ctx) // The writer logs a failure. No caller is left to tell.
	}
	fs.releaseLocks(ctx, i, func(_ lockOwner, held *heldLock) bool { return held.handle == h })

	i.mu.Lock()
	n.handles = removeElement(n.handles, h)
	closeReaders(h.reader)
	var detached *workingCopy
	if len(n.handles) == 0 {
		closeReaders(n.previewReader)
		n.previewReader = nil
		detached = n.detachWorkingCopy()
		fs.removeIfUnused(n)
	}
	i.mu.Unlock()
	if detached != nil {
		detached.release(ctx)
	}
}
