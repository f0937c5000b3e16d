package fuse

import (
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
)

// overlayfs fails with ESTALE if a name in its lower layer changes nodes. Below such a layer, LOOKUP therefore returns
// the readers' node whatever the caller's flags are. An overlay never writes it, and another writer's OPEN refuses it.

// detectOverlayLayer runs for a STATFS of directory. overlayfs sends one for each layer while it is being mounted.
func detectOverlayLayer(thread threadID, directory *kernelNode) {
	if systemcall.Wait(int(thread)).CreatesMount() {
		directory.isOverlayLayer.Store(true)
	}
}

// isInOverlayLayer reports whether a dentry key, which may be zero, is below a layer of a current or former overlay.
func (at dentryKey) isInOverlayLayer() bool {
	return at.parent != nil &&
		slices.ContainsFunc(at.parent.listAncestry(), func(n *kernelNode) bool { return n.isOverlayLayer.Load() })
}

// isOverlayOpen reports whether an overlay may be opening the file at a dentry key with flags. Its locks never
// reach the mount, so it needs no node of its own.
func (at dentryKey) isOverlayOpen(flags int) bool {
	return flags&syscall.O_NOATIME != 0 && at.isInOverlayLayer()
}
