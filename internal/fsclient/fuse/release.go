package fuse

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const (
	// releaseTimeout is how long a RELEASE that the kernel has queued is assumed to
	// need, at most, to reach its handler.
	releaseTimeout      = 250 * time.Millisecond
	releasePollInterval = time.Millisecond
)

// Release arrives some time after the last descriptor and mapping are gone.
func (fs *fileSystem) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, _ := fs.beginRequest(&input.InHeader)
	fs.releaseHandle(ctx, input.Fh)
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

// waitForReleases returns once the inode's handles that have no descriptor and no
// mapping left are saved. munmap and exit write back a mapping that has outlived
// its descriptor, but send no FLUSH and do not wait for the RELEASE.
func (fs *fileSystem) waitForReleases(ctx context.Context, number ids.Inode) {
	i := fs.inodes.get(number)
	if i == nil {
		return
	}
	var handles []*fileHandle
	i.mu.Lock()
	for _, w := range i.copies {
		for _, n := range w.nodes {
			if n != i.sharedWriterNode {
				handles = append(handles, n.handles...)
			}
		}
	}
	i.mu.Unlock()
	for _, h := range handles {
		if h.isFlushed.Load() && h.needsSaveAfterWriteback() && h.waitForRelease() && h.needsSave() {
			_ = h.save(ctx) // The writer logs a failure, which leaves the previous version.
		}
	}
}

// needsSaveAfterWriteback first waits for the running writes of mapped pages. Kernels
// that write back from temporary pages, as Linux 6.12 does, return from munmap before them.
func (h *fileHandle) needsSaveAfterWriteback() bool {
	h.writebackMu.Lock()
	defer h.writebackMu.Unlock()
	return h.needsSave()
}

// waitForRelease waits for a RELEASE that may be queued, and reports whether it
// has arrived. A mapping that is still in use costs one timeout per writeback.
func (h *fileHandle) waitForRelease() bool {
	deadline, initialCount := time.Now().Add(releaseTimeout), h.writebackCount.Load()
	for h.writebackCount.Load() > 0 && h.isFlushed.Load() && !h.isReleased.Load() {
		if time.Now().After(deadline) {
			h.writebackCount.CompareAndSwap(initialCount, 0)
			break
		}
		time.Sleep(releasePollInterval)
	}
	return h.isReleased.Load()
}
