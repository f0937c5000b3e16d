package fuse

// position is a name in the kernel's directory tree.
//
// A directory has one node per position. If LOOKUP returned a known node at a
// new position, the kernel would have to move that node's only dentry. It merely
// tries the locks for that, and fails the call with ESTALE if one is held.
type position struct {
	parent *node
	name   string
}

// selectDirectoryNode returns the node of directory i at a position. The caller
// holds i.mu.
func (fs *fileSystem) selectDirectoryNode(i *inode, at position) *node {
	if n := fs.positions.get(at); n != nil && n.inode == i {
		return n
	}
	n := fs.addNode(i)
	n.position.Store(new(at))
	fs.positions.replace(at, n)
	return n
}

// mirrorRename moves directory nodes as the kernel moves their dentries.
func (fs *fileSystem) mirrorRename(source, destination position, isExchange bool) {
	moved, replaced := fs.positions.get(source), fs.positions.get(destination)
	fs.positions.remove(source)
	fs.positions.remove(destination)
	fs.moveNode(moved, destination)
	if isExchange {
		fs.moveNode(replaced, source)
	}
}

func (fs *fileSystem) moveNode(n *node, to position) {
	if n == nil {
		return
	}
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	if n.lookupCount > 0 {
		n.position.Store(&to)
		fs.positions.replace(to, n)
	}
}
