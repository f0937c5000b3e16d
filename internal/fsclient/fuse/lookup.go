package fuse

import (
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/entrycache"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Lookup resolves one path component.
func (fs *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer fs.metrics.recordRequest(header.Opcode, time.Now())
	ctx, parent, err := fs.beginPathRequest(header)
	if err != nil {
		return fs.toStatus(err)
	}
	at := position{parent, name}
	var ticket entrycache.Ticket
	var isCacheable bool
	var known *node
	if fs.options.EntryCache && header.Pid != 0 {
		known = fs.positions.get(at)
	}
	if known != nil {
		ticket, isCacheable = fs.entries.BeginLookup(&known.entry, entrycache.Thread(header.Pid))
	}
	caller := fs.getCaller(header)
	state, err := fs.client.Meta.Lookup(ctx, caller, parent.inode.number, name)
	if err != nil {
		return fs.toStatus(err)
	}
	var call systemcall.Call
	if state.Attributes.GetType() == syscall.S_IFREG {
		fs.waitForReleases(ctx, state.GetInode())
		call = systemcall.Read(int(header.Pid))
	}
	if fs.shouldHideRenameDestination(ctx, threadID(header.Pid), call, newFoundEntry(at, state)) {
		return fuse.ENOENT
	}
	fs.replyWithEntry(threadID(header.Pid), call, caller, at, state, out)
	if isCacheable && state.IsEntryLeased && nodeID(out.NodeId) == known.id {
		out.SetEntryTimeout(fs.grantEntryTimeout(ctx, ticket, at, state.LeaseRemaining))
	}
	return fuse.OK
}

// replyWithEntry gives the kernel a reference to a node of state.
func (fs *fileSystem) replyWithEntry(
	thread threadID, call systemcall.Call, caller *namespacepb.Caller, at position, state metaclient.State, out *fuse.EntryOut,
) {
	now := time.Now()
	i := fs.lockInode(state)
	defer i.mu.Unlock()
	if i.isDirectory() {
		fs.fillEntry(fs.selectDirectoryNode(i, at), thread, now, out)
		return
	}
	tracked := fs.threads.get(thread)
	if thread == 0 {
		// Such threads are indistinguishable, so none can ask for a retry.
		tracked.request = max(tracked.request, requestPrivateNode)
	}
	if tracked.lookupPosition != at {
		tracked.earlierNode = tracked.lookupNode
	}
	i.setSharedRole(at)
	n := fs.selectNode(i, tracked.request)
	// If both lookups of a rename give one node, the kernel reports success and
	// sends no RENAME. But another mount may have moved the file between them.
	isRenameHazard := n.id == tracked.earlierNode && n != i.sharedWriterNode && (!i.isChannel() || i.newest.Attributes.LinkCount == 1)
	// The kernel opens a channel without asking. A caller without any permission
	// gets a node that has no peer.
	isForbidden := i.isChannel() && !caller.HasAccess(i.newest.Attributes, namespacepb.AccessRead) &&
		!caller.HasAccess(i.newest.Attributes, namespacepb.AccessWrite)
	if isRenameHazard || isForbidden {
		n = fs.addPrivateNode(i)
	}
	tracked.lookupNode, tracked.lookupPosition, tracked.lookupTime, tracked.lookupCall = n.id, at, now, call
	fs.threads.set(thread, tracked)
	fs.fillEntry(n, thread, now, out)
}

// selectNode returns a node for an inode that is not a directory. The caller
// holds i.mu.
func (fs *fileSystem) selectNode(i *inode, request nodeRequest) *node {
	switch {
	case !i.isRegular() || request == requestVersionNode:
		current := i.getContent()
		for _, n := range slices.Backward(i.nodes) {
			if !n.isPrivate && n.content.equals(current) {
				n.content = current
				return n
			}
		}
		n := fs.addNode(i)
		n.content = current
		return n
	case request == requestSharedWriterNode:
		if i.sharedWriterNode == nil {
			i.sharedWriterNode = fs.addPrivateNode(i)
		}
		return i.sharedWriterNode
	default:
		return fs.addPrivateNode(i)
	}
}

func (fs *fileSystem) addPrivateNode(i *inode) *node {
	n := fs.addNode(i)
	n.content, n.isPrivate = i.getContent(), true
	return n
}

// isChannel reports whether the inode is a FIFO or a socket. Its users are
// connected only if they get the same node.
func (i *inode) isChannel() bool {
	return i.fileType == syscall.S_IFIFO || i.fileType == syscall.S_IFSOCK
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
