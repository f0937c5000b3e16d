package fuse

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// replyHistory bounds what the kernel may have stored of a node's attributes. Of concurrent replies it keeps
// the one that it processes first, and after an invalidation none that was requested before it.
type replyHistory struct {
	// replyThread last received the node's attributes, at replyTime. It is 0 if that thread has since
	// opened the node.
	replyThread threadID
	replyTime   time.Time
	replyCtime  int64
	// isContended is set if another thread may not have processed a reply since the last invalidation.
	isContended bool
	// hasOutdatedReply is set if such a reply may have another ctime than replyCtime.
	hasOutdatedReply bool
	// minLinkCount is the lowest link count of any reply, adjusted by this mount's links and unlinks since.
	minLinkCount int64
}

// recordReply notes that thread receives attributes. The caller holds inode.mu.
func (h *replyHistory) recordReply(thread threadID, attributes *namespacepb.Attributes, now time.Time) {
	if linkCount := int64(attributes.LinkCount); h.replyTime.IsZero() {
		h.minLinkCount = linkCount
	} else {
		h.minLinkCount = min(h.minLinkCount, linkCount)
		// Threads outside the mount's PID namespace all have the id 0.
		h.isContended = h.isContended || thread == 0 || h.replyThread != 0 && h.replyThread != thread
	}
	h.hasOutdatedReply = h.hasOutdatedReply || h.isContended && attributes.CtimeNs != h.replyCtime
	h.replyThread, h.replyTime, h.replyCtime = thread, now, attributes.CtimeNs
}

// recordAddedName notes that the kernel raises the link count of n.
func (n *kernelNode) recordAddedName() {
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	n.minLinkCount++
}

// recordRemovedName notes that the kernel lowers the link count of a node of the inode number.
func (fs *fileSystem) recordRemovedName(number ids.Inode) {
	if i := fs.inodes.get(number); i != nil {
		i.mu.Lock()
		defer i.mu.Unlock()
		for _, n := range i.nodes {
			n.minLinkCount--
		}
	}
}

// mayLookUnlinked reports whether the kernel's link count of n may be 0, so that link would give ENOENT
// without a request. The caller holds inode.mu.
func (n *kernelNode) mayLookUnlinked() bool {
	return !n.replyTime.IsZero() && n.minLinkCount <= 0
}
