package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/metaclient"
)

// Lookup resolves one path component.
func (fs *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	ctx, parent := fs.beginRequest(header)
	state, err := fs.client.Meta.Lookup(ctx, fs.getCaller(header), parent.inode.number, name)
	if err != nil {
		return fs.toStatus(err)
	}
	fs.replyWithEntry(header, name, state, out)
	return fuse.OK
}

// replyWithEntry gives the kernel a reference to a node of state.
func (fs *fileSystem) replyWithEntry(header *fuse.InHeader, name string, state metaclient.State, out *fuse.EntryOut) {
	thread, now := threadID(header.Pid), time.Now()
	i := fs.lockInode(state)
	defer i.mu.Unlock()
	var n *node
	switch {
	case i.isRegular():
		i.sqliteRole = getSQLiteRole(name)
		threadState := fs.threads.get(thread)
		if thread == 0 {
			// Such threads are indistinguishable, so none can ask for a retry.
			threadState.request = max(threadState.request, requestPrivateNode)
		}
		n = fs.selectFileNode(i, threadState.request)
		threadState.lookupNode, threadState.lookupTime = n.id, now
		fs.threads.set(thread, threadState)
	case len(i.nodes) == 0:
		n = fs.addNode(i)
	default:
		n = i.nodes[0]
	}
	fs.fillEntry(n, thread, now, out)
}

// selectFileNode returns the node that a LOOKUP of a regular file answers with.
// The caller holds i.mu.
func (fs *fileSystem) selectFileNode(i *inode, request nodeRequest) *node {
	if request == requestSharedWriterNode && i.sharedWriterNode != nil {
		return i.sharedWriterNode
	}
	current := i.getContent()
	if request == requestVersionNode {
		for _, n := range slices.Backward(i.nodes) {
			if !n.isPrivate && n.content.equals(current) {
				n.content = current
				return n
			}
		}
	}
	n := fs.addNode(i)
	n.content, n.isPrivate = current, request != requestVersionNode
	if request == requestSharedWriterNode {
		i.sharedWriterNode = n
	}
	return n
}

// fillEntry adds a kernel reference to n. The caller holds inode.mu.
func (fs *fileSystem) fillEntry(n *node, thread threadID, now time.Time, out *fuse.EntryOut) {
	attributes := n.getAttributes()
	// Of two concurrent replies the kernel keeps the one that it processes
	// first, which may be the older. Voiding both makes stat send GETATTR.
	if !n.inode.isDirectory() && attributes.CtimeNs != n.replyCtime && !n.isExclusiveTo(thread, now) {
		fs.invalidateAttributes(n)
	}
	n.recordReply(thread, attributes, now)
	n.lookupCount++
	out.NodeId = uint64(n.id)
	out.SetAttrTimeout(n.getAttributeTimeout())
	fillAttributes(attributes, &out.Attr)
}
