package fuse

import (
	"slices"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/sliceedit"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
)

// nodeID identifies a kernel inode.
type nodeID uint64

// kernelNode is the mount's state for one kernel inode. inode.mu guards its fields.
type kernelNode struct {
	id    nodeID
	inode *inode

	// view is set for a regular file, and has the same id.
	view *openfile.View
	// pages, users and readCount, the number of READ requests in progress, need no lock.
	pages     pageRetention
	users     pageUsers
	readCount atomic.Int64
	// mayHavePages is set by the first READ or buffered WRITE. Until then, each read causes a request.
	mayHavePages atomic.Bool
	// wasOpened needs no lock, nor does lastUpdateOpen, the time when a read-write open last used the node.
	wasOpened      atomic.Bool
	lastUpdateOpen eventTime

	// lookupCount is the kernel's reference count. replyCount also counts forgotten references.
	lookupCount, replyCount uint64

	// dentryKey belongs to a directory other than the root. Reading it needs no lock.
	dentryKey atomic.Pointer[dentryKey]
	// sealed is set if the node was reached in a sealed tree. A directory keeps that seal permanently.
	sealed atomic.Pointer[sealedtree.Node]
	// hasRefusedDescriptorCall is set once a call on a descriptor has failed with ESTALE because that seal has ended.
	hasRefusedDescriptorCall atomic.Bool
	// use is the directoryUse of a directory.
	use atomic.Uint32
	// isDisplaced is set if a directory has got another node at its new name, while this one can get mounts.
	isDisplaced atomic.Bool
	// hasSubdirectory is set once ".." can lead to the node.
	hasSubdirectory atomic.Bool
	isOverlayLayer  atomic.Bool

	// isPrivate is set for a special file or a symbolic link if LOOKUP must not return the node again.
	isPrivate bool
	// mayBeBound is set if a bind mount may refer to the node, so that stat can reach it without a LOOKUP.
	mayBeBound bool
	// lookupDirectory is where the last LOOKUP found the node, unless that is a directory. It is 0 before the first.
	lookupDirectory ids.Inode
	// lastEntry is where the kernel last received the node, unless that is a directory.
	lastEntry dentryKey

	// watch is nil unless the node may have an inotify watch.
	watch *fileWatch
	replyHistory
	kernelLinkCount
}

// addNode returns a new node without references or a view. The caller holds i.mu.
func (fs *fileSystem) addNode(i *inode) *kernelNode {
	return fs.insertNode(&kernelNode{id: nodeID(fs.lastID.Add(1)), inode: i})
}

// selectViewNode returns the node of view, and takes over the caller's reference to view.
// The caller holds i.mu.
func (fs *fileSystem) selectViewNode(i *inode, view *openfile.View) *kernelNode {
	if n := fs.nodes.get(nodeID(view.ID)); n != nil {
		view.Release()
		return n
	}
	return fs.insertNode(&kernelNode{id: nodeID(view.ID), inode: i, view: view})
}

func (fs *fileSystem) insertNode(n *kernelNode) *kernelNode {
	n.inode.nodes = append(n.inode.nodes, n)
	return fs.nodes.add(n.id, n)
}

// listNodes returns the nodes of the inode number, oldest first.
func (fs *fileSystem) listNodes(number ids.Inode) []*kernelNode {
	i := fs.inodes.get(number)
	if i == nil {
		return nil
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	return slices.Clone(i.nodes)
}

// Forget drops kernel references to a node. It must not block: the request loop starts no other
// reader during a FORGET, and the holder of a lock of the file may be waiting for a shard.
// The kernel's references bound the number of these goroutines.
func (fs *fileSystem) Forget(id, count uint64) {
	if n := fs.nodes.get(nodeID(id)); n != nil {
		go fs.dropReferences(n, count)
	} else {
		fs.forwardForget(id, count)
	}
}

func (fs *fileSystem) dropReferences(n *kernelNode, count uint64) {
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	n.lookupCount -= count
	fs.removeIfUnused(n)
}

// removeIfUnused deletes an unreferenced node. The caller holds inode.mu.
func (fs *fileSystem) removeIfUnused(n *kernelNode) {
	if n.lookupCount > 0 {
		return
	}
	i := n.inode
	fs.nodes.remove(n.id)
	if at := n.dentryKey.Load(); at != nil {
		fs.directoryNodes.removeValue(*at, n)
	}
	i.nodes = sliceedit.RemoveElement(i.nodes, n)
	i.dentries = slices.DeleteFunc(i.dentries, func(dentry fileDentry) bool {
		if dentry.namespaces != nil || dentry.openers != nil {
			fs.coveredFiles.removeValue(dentry.dentryKey, n)
		}
		return dentry.node == n
	})
	if n.view != nil {
		n.view.Release()
	}
	if len(i.nodes) == 0 {
		i.isRemoved = true
		fs.inodes.remove(i.number)
		i.file.Release()
	}
}
