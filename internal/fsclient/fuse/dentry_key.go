package fuse

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
)

// dentryKey identifies an entry in the kernel's directory tree by its parent and name.
//
// A directory has one node per dentry key. If LOOKUP returned a known node at a
// new dentry key, the kernel would have to move that node's only dentry. It merely
// tries the locks for that, and fails the call with ESTALE if one is held. So only a directory
// that mounts or working directories depend on keeps its node; see findMovedNode.
type dentryKey struct {
	parent *kernelNode
	name   string
}

// replyWithDirectory gives the kernel a reference to the node of the directory state at a dentry key. That is moved,
// if it is not nil and the kernel still knows it.
func (fs *fileSystem) replyWithDirectory(
	thread threadID, at dentryKey, state metaclient.State, moved *kernelNode, out *fuse.EntryOut,
) {
	i := fs.lockInode(state)
	defer i.mu.Unlock()
	if moved != nil && moved.lookupCount > 0 && !moved.hasEndedSeal() {
		fs.moves.recordReply(moved, *moved.dentryKey.Load())
		fs.directoryNodes.removeValue(*moved.dentryKey.Load(), moved)
		fs.setDentryKey(moved, at)
	}
	n := fs.selectDirectoryNode(i, at)
	fs.fillEntry(n, thread, out)
	fs.markSealedRoot(n, out)
}

// selectDirectoryNode returns the node of directory i at a dentry key. The caller
// holds i.mu.
func (fs *fileSystem) selectDirectoryNode(i *inode, at dentryKey) *kernelNode {
	if n := fs.directoryNodes.get(at); n != nil && n.inode == i && !n.hasEndedSeal() {
		return n
	}
	n := fs.addNode(i)
	fs.setDentryKey(n, at)
	return n
}

// setDentryKey records where the kernel has the directory n. The caller holds inode.mu.
func (fs *fileSystem) setDentryKey(n *kernelNode, at dentryKey) {
	n.dentryKey.Store(&at)
	n.isDisplaced.Store(false)
	at.parent.recordUse(n.use.Load())
	at.parent.hasSubdirectory.Store(true)
	fs.directoryNodes.replace(at, n)
}

// listAncestry returns the directory n and its ancestors in the kernel's tree, the root last.
func (n *kernelNode) listAncestry() []*kernelNode {
	const typicalDepth = 16 // The constant capacity lets the slice stay on the caller's stack.
	ancestry := append(make([]*kernelNode, 0, typicalDepth), n)
	// The bound ends a walk that concurrent renames keep in a cycle.
	for at := n.dentryKey.Load(); at != nil && len(ancestry) < unix.PathMax; at = at.parent.dentryKey.Load() {
		ancestry = append(ancestry, at.parent)
	}
	return ancestry
}

// mirrorRename moves directory nodes as the kernel moves their dentries.
func (fs *fileSystem) mirrorRename(source, destination dentryKey, isExchange bool) {
	moved, replaced := fs.directoryNodes.get(source), fs.directoryNodes.get(destination)
	if moved == nil { // The file may be open, or a mount point.
		destination.parent.recordUse(source.parent.use.Load() &^ useEntered)
	}
	if replaced == nil && isExchange {
		source.parent.recordUse(destination.parent.use.Load() &^ useEntered)
	}
	fs.directoryNodes.remove(source)
	fs.directoryNodes.remove(destination)
	fs.moveNode(moved, destination)
	if isExchange {
		fs.moveNode(replaced, source)
	}
}

func (fs *fileSystem) moveNode(n *kernelNode, to dentryKey) {
	if n == nil {
		return
	}
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	if n.lookupCount > 0 {
		fs.setDentryKey(n, to)
	}
}
