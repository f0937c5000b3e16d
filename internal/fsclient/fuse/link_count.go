package fuse

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/cachehelper"
)

// link gives ENOENT without a request if the kernel's link count of the node is 0. The kernel subtracts 1 when it
// processes the reply that has removed a name. Until then, it must store no count that already omits this name.

// maxRemovalPollInterval ends the wait for a thread whose progress /proc does not show.
const maxRemovalPollInterval = 2 * time.Second

// kernelLinkCount is what the mount knows of the kernel's link count of a node. inode.mu guards it.
type kernelLinkCount struct {
	// minLinkCount is the lowest count of any reply since the last LINK, less this mount's later removals.
	minLinkCount int64
	// removal is nil unless the kernel may yet subtract a name. Its lock of the inode allows only one at a time.
	removal *nameRemoval
}

// nameRemoval is an UNLINK or a RENAME by thread, before which the file had linkCount names.
type nameRemoval struct {
	thread    threadID
	linkCount uint32
}

// beginNameRemoval runs before thread, whose state was previous, removes the name at a dentry key. The caller passes
// the result to finish before it replies.
func (fs *fileSystem) beginNameRemoval(thread threadID, at dentryKey, previous threadState) (finish func(error)) {
	n := fs.nodes.get(previous.lookupNode)
	if n == nil || previous.lookupPosition != at || n.loadAttributes().LinkCount < 2 {
		return func(error) {}
	}
	removal := &nameRemoval{thread, n.loadAttributes().LinkCount}
	endRemoval := func() {
		n.inode.mu.Lock()
		defer n.inode.mu.Unlock()
		if n.removal == removal {
			n.removal = nil
		}
	}
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	n.removal = removal
	return func(err error) {
		if err != nil {
			endRemoval()
			return
		}
		isProcessed := newReplyCheck(thread)
		go func() {
			defer endRemoval()
			for interval := time.Millisecond; interval < maxRemovalPollInterval; interval *= 2 {
				if time.Sleep(interval); isProcessed() {
					return
				}
			}
		}()
	}
}

// chooseStoredLinkCount returns the link count that the kernel may store from a reply to thread about a file with
// linkCount names. It must precede recordReply. The caller holds inode.mu.
func (n *kernelNode) chooseStoredLinkCount(thread threadID, linkCount uint32) uint32 {
	if n.removal != nil && n.removal.thread == thread {
		n.removal = nil
	}
	if n.removal != nil {
		linkCount = max(linkCount, n.removal.linkCount)
	}
	if n.replyTime.IsZero() || int64(linkCount) < n.minLinkCount {
		n.minLinkCount = int64(linkCount)
	}
	return linkCount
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

// mayLookUnlinked reports whether the kernel's link count of n may be 0. The caller holds inode.mu.
func (n *kernelNode) mayLookUnlinked() bool {
	return !n.replyTime.IsZero() && n.minLinkCount <= 0
}

// mayLoseLastLink reports whether an unlink through n may lower the kernel's link count to 0, although the file has
// linkCount names. A link that has already looked up n would then fail.
func (n *kernelNode) mayLoseLastLink(linkCount uint32) bool {
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	return linkCount > 1 && !n.replyTime.IsZero() && n.minLinkCount <= 1
}

// canLinkNode reports whether link can use n, the node of a regular file. Another node would make the paths of its
// descriptors end in "(deleted)". The mount does not learn which replies the kernel has stored, so it asks.
func (fs *fileSystem) canLinkNode(ctx context.Context, n *kernelNode) bool {
	n.inode.mu.Lock()
	mayLookUnlinked, hasRemoval := n.mayLookUnlinked(), n.removal != nil
	n.inode.mu.Unlock()
	if !mayLookUnlinked || !n.view.HasOnlyReaders() {
		return !mayLookUnlinked
	}
	ctx, cancel := context.WithTimeout(ctx, linkHelperTimeout)
	defer cancel()
	request := cachehelper.Request{Operation: cachehelper.ReadLinkCount, PrefersDescriptors: true}
	linkCount, err := fs.runHelperCall(ctx, n.id, helperCall{Request: request})
	return err == nil && (linkCount > 1 || linkCount == 1 && !hasRemoval)
}

// protectLinkCount completes the attributes out of a GETATTR or SETATTR. Unless a program receives them, which
// isForProgram says, they may still count a name that is being removed. The caller holds inode.mu.
func (fs *fileSystem) protectLinkCount(n *kernelNode, thread threadID, isForProgram bool, out *fuse.Attr) {
	if stored := n.chooseStoredLinkCount(thread, out.Nlink); !isForProgram {
		out.Nlink = stored
	} else if stored != out.Nlink {
		fs.invalidateAttributes(n)
	}
}
