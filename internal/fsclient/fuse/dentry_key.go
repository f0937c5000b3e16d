package fuse

// dentryKey identifies an entry in the kernel's directory tree by its parent and name.
//
// A directory has one node per dentry key. If LOOKUP returned a known node at a
// new dentry key, the kernel would have to move that node's only dentry. It merely
// tries the locks for that, and fails the call with ESTALE if one is held.
type dentryKey struct {
	parent *kernelNode
	name   string
}

// selectDirectoryNode returns the node of directory i at a dentry key. The caller
// holds i.mu.
func (fs *fileSystem) selectDirectoryNode(i *inode, at dentryKey) *kernelNode {
	if n := fs.directoryNodes.get(at); n != nil && n.inode == i {
		return n
	}
	n := fs.addNode(i)
	n.dentryKey.Store(new(at))
	fs.directoryNodes.replace(at, n)
	return n
}

// mirrorRename moves directory nodes as the kernel moves their dentries.
func (fs *fileSystem) mirrorRename(source, destination dentryKey, isExchange bool) {
	moved, replaced := fs.directoryNodes.get(source), fs.directoryNodes.get(destination)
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
		n.dentryKey.Store(&to)
		fs.directoryNodes.replace(to, n)
	}
}
