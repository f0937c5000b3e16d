package mount

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base"
)

const (
	// releaseTimeout is how long a RELEASE that the kernel has queued is assumed to
	// need, at most, to reach its handler.
	releaseTimeout      = 250 * time.Millisecond
	releasePollInterval = time.Millisecond
)

// waitForReleases returns once the inode's handles that have no descriptor and no
// mapping left are saved. munmap and exit write back a mapping that has outlived
// its descriptor, but send no FLUSH and do not wait for the RELEASE.
func (fs *fileSystem) waitForReleases(ctx context.Context, number base.Inode) {
	i := fs.inodes.get(number)
	if i == nil {
		return
	}
	var dirtyHandles []*fileHandle
	i.mu.Lock()
	for _, w := range i.copies {
		for _, n := range w.nodes {
			if w.status.Dirty && n != i.sharedWriterNode {
				dirtyHandles = append(dirtyHandles, n.handles...)
			}
		}
	}
	i.mu.Unlock()
	for _, h := range dirtyHandles {
		if h.waitForRelease() && h.needsSave() {
			_ = h.save(ctx) // The writer logs a failure, which leaves the previous version.
		}
	}
}

// waitForRelease waits for a RELEASE that may be queued, and reports whether it
// has arrived. A mapping that is still in use costs one timeout per writeback.
func (h *fileHandle) waitForRelease() bool {
	deadline := time.Now().Add(releaseTimeout)
	for count := h.writebackCount.Load(); h.writebackCount.Load() > 0 && h.isFlushed.Load() && !h.isReleased.Load(); {
		if time.Now().After(deadline) {
			h.writebackCount.CompareAndSwap(count, 0)
			break
		}
		time.Sleep(releasePollInterval)
	}
	return h.isReleased.Load()
}
