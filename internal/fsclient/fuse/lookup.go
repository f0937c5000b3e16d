package fuse

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Lookup resolves one path component.
func (fs *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	ctx, parent, err := fs.beginPathRequest(header)
	defer ctx.finish()
	at := dentryKey{parent, name}
	status := cmp.Or(fs.toStatus(err), fs.getDeferredError(header))
	if status.Ok() {
		status = fs.admitNameChange(ctx, header, at)
	}
	if status.Ok() {
		status = fs.lookUpName(ctx, header, at, out)
	}
	if !status.Ok() && fs.hasSealedNodes.Load() {
		fs.forgetRefusedRequest(ctx.thread)
	}
	if status.Ok() || status == fuse.ENOENT || status == fuse.EINTR || status == fuse.Status(syscall.ENOMEM) {
		return status
	}
	return fs.keepDentry(header, at, status, out)
}

func (fs *fileSystem) lookUpName(
	ctx *requestContext, header *fuse.InHeader, at dentryKey, out *fuse.EntryOut,
) fuse.Status {
	if aliased := fs.findAliasedNode(header, at.name); aliased != nil {
		return aliased.replyWithAlias(out)
	}
	if moving := fs.moves.findHelperNode(ctx.thread); moving != nil {
		return fs.lookUpForMove(ctx, header, at, moving, out)
	}
	fs.threads.dropAbandonedRetry(ctx.thread)
	caller := fs.getSearcher(header, at.parent)
	descent, err := fs.checkParentComponents(ctx, at.name)
	if err != nil {
		return fs.toStatus(err)
	}
	if fs.isReplacedDestination(ctx.thread, at) || fs.isCreatedName(ctx, caller, at) {
		return fuse.ENOENT
	}
	read, err := fs.readName(ctx, caller, at)
	if errors.Is(err, syscall.EACCES) && caller != fs.getCaller(header) {
		read, err = fs.readName(ctx, fs.getCaller(header), at)
	}
	if status, isAnswered := fs.moveDisplacedDirectory(ctx, header, at, read.state, err, out); isAnswered {
		return status
	}
	if err != nil || read.state.Attributes.GetType() == syscall.S_IFREG {
		fs.finishWalkAt(ctx.thread, at)
	}
	switch {
	case err == nil && read.state.IsDirectory():
		err = cmp.Or(fs.checkSearchBeforeDot(ctx, header, at, read.state.Attributes),
			fs.checkUnsealKeepsMounts(at, read.state))
	case err == nil:
		err = fs.checkLinkTarget(ctx, at.name, string(read.state.SymlinkTarget), descent.depth)
	case read.isCacheable:
		out.SetEntryTimeout(sealedCacheTimeout) // The node id 0 stands for an absent name.
		return fuse.OK
	}
	if err != nil {
		return fs.toStatus(err)
	}
	state := read.state
	var call systemcall.Call
	switch fileType := state.Attributes.GetType(); fileType {
	case syscall.S_IFDIR:
	case syscall.S_IFLNK:
		at.parent.recordUse(classifyUse(fs.getCall(ctx.thread, descent, at), fileType))
	default:
		call = fs.getCall(ctx.thread, descent, at)
		at.parent.recordUse(classifyUse(call, fileType))
		if fileType != syscall.S_IFREG {
			caller = fs.getCaller(header) // For checkSpecialFileLookup.
		}
	}
	if call.IsLink() {
		fs.refreshHelperDirectory(ctx)
	} else if call.MayLink() && state.Attributes.GetType() == syscall.S_IFREG && fs.fileHandles.size.Load() > 0 {
		go fs.refreshHelperDirectory(context.Background()) // An unknown call may hold the root's lock.
	}
	if fs.shouldHideRenameDestination(ctx, threadID(header.Pid), call, newFoundEntry(at, state)) {
		return fuse.ENOENT
	}
	if status, isAccepted := fs.offerLookup(header, at, state, out); isAccepted {
		return status
	}
	if state.Attributes.GetType() == syscall.S_IFREG {
		fs.adoptRetry(ctx.thread, call, state.GetInode())
	}
	if err := fs.replyWithEntry(ctx, threadID(header.Pid), call, caller, at, state, out); err != nil {
		return fs.toStatus(err)
	}
	n := fs.nodes.get(nodeID(out.NodeId))
	if n.view != nil && call.MayKeepReference() {
		fs.recordOpener(n, ctx.thread)
	}
	if read.sealed != nil {
		fs.cacheSealedEntry(ctx.thread, n, read, out)
	} else if fs.prefetchListedNames(ctx.thread, at, n.inode.number); n.view != nil {
		fs.recordFileRead(ctx.thread, n, read)
		fs.prefetchSiblingStates(ctx, at.parent.inode, state)
		out.SetAttrTimeout(max(out.AttrTimeout()-ctx.startTime.Sub(read.startTime), 0))
	}
	if state.IsDirectory() {
		fs.prepareNextLookups(ctx, header, n)
		fs.recordDescent(ctx, n, at.name, descent)
		fs.clearDeferredError(deferredErrorKey{ctx.thread, n.id})
	}
	return fuse.OK
}

// replyWithEntry gives the kernel a reference to a node of state.
func (fs *fileSystem) replyWithEntry(
	ctx context.Context, thread threadID, call systemcall.Call, caller *namespacepb.Caller,
	at dentryKey, state metaclient.State, out *fuse.EntryOut,
) (err error) {
	if state.IsDirectory() {
		fs.replyWithDirectory(thread, at, state, fs.findMovedNode(thread, state.GetInode(), at), out)
		return nil
	}
	if err := fs.retireUnsealedNodes(ctx, state.GetInode()); err != nil {
		return err
	}
	tracked := fs.threads.get(thread)
	if thread == 0 {
		tracked.request = requestVersionNode
		if fs.anonymousRetries.needsPrivateNodes(state.GetInode()) {
			tracked.request = requestPrivateNode
		}
	}
	needsIsolatedNode, err := checkSpecialFileLookup(thread, caller, state.Attributes)
	if err != nil {
		return err
	}
	// If both lookups of a rename give one node, the kernel reports success and sends no RENAME. But another
	// mount may have moved the file between them, so the two lookups must return different nodes.
	if tracked.lookupPosition != at {
		tracked.earlierNode = tracked.lookupNode
	}
	var view *openfile.View
	if state.Attributes.GetType() == syscall.S_IFREG {
		dentry := fs.findFileDentry(state.GetInode(), at)
		var kind openfile.ViewKind
		view, kind, err = fs.selectViewForCall(ctx, thread, call, tracked, at, state, dentry.getConfirmedNode())
		if err != nil {
			return err
		}
		if dentry.node != nil && dentry.node.view != view {
			mustKeep, err := fs.mustKeepNode(dentry, thread, call, kind)
			if err != nil || mustKeep && fs.replyWithCoveredNode(dentry, thread, out) {
				view.Release()
				return err
			}
		}
	}
	mounter := findMounter(thread, call)
	i := fs.lockInode(state)
	defer i.mu.Unlock()
	var n *kernelNode
	if view != nil {
		n = fs.selectViewNode(i, view)
		fs.recordDentry(n, at, mounter)
		if call.AddsWatch() && n.watch == nil {
			n.watch = &fileWatch{state.Version.GetNumber()}
		}
	} else {
		n = fs.selectSpecialNode(i, call, needsIsolatedNode, tracked.earlierNode)
	}
	n.lookupDirectory, n.lastEntry = at.parent.inode.number, at
	if flags, isOpen := call.GetOpenFlags(); isOpen {
		if tracked.openedState = state; openfile.IsWritable(flags) {
			tracked.openedState = metaclient.State{}
		}
		n.recordUpdateOpen(flags)
	}
	if call.IsStatByPath() || call == (systemcall.Call{}) {
		tracked.examinedInode = i.number
		tracked.hasExaminedLink = tracked.hasExaminedLink || i.fileType == syscall.S_IFLNK
	}
	tracked.lookupNode, tracked.lookupPosition, tracked.lookupTime, tracked.lookupCall = n.id, at, time.Now(), call
	tracked.sambaStat = sambaStat{}
	fs.threads.set(thread, tracked)
	fs.fillEntryWithAttributes(n, thread, call, n.getAttributes(), out)
	return nil
}

// selectViewForCall is selectView for a LOOKUP by thread, whose state is tracked. dentryNode is what the
// previous LOOKUP of the name has returned, or nil. It also returns the kind that it has requested.
func (fs *fileSystem) selectViewForCall(
	ctx context.Context, thread threadID, call systemcall.Call, tracked threadState,
	at dentryKey, state metaclient.State, dentryNode *kernelNode,
) (view *openfile.View, kind openfile.ViewKind, err error) {
	flags, isOpen := call.GetOpenFlags()
	if flags&(syscall.O_DIRECTORY|syscall.O_EXCL) != 0 {
		flags = syscall.O_RDONLY // The kernel will refuse this open.
	}
	// The writable open may be that of an overlay's copy, and overlayfs fails if its lower file changes
	// nodes. So a dentry with a current view stays until an OPEN has refused it.
	kind = openfile.ChooseViewKind(flags)
	if kind != openfile.AnchorView && dentryNode != nil && dentryNode.view.CanServeNewReader() {
		kind = openfile.SharedView
	}
	if kind != openfile.SharedView && at.isInOverlayLayer() {
		kind = openfile.SharedView
	}
	kind = cmp.Or(tracked.request, kind)
	request := openfile.ViewRequest{Kind: kind, Thread: thread, AcceptsReservedView: func() bool {
		mayAddReader := isOpen || call == systemcall.Call{} || call.MayPrepareMount()
		return !mayAddReader || at.isInOverlayLayer()
	}}
	if view, err = fs.selectView(ctx, at, state, request); err != nil || kind != openfile.SharedView {
		return view, kind, err
	}
	n := fs.nodes.get(nodeID(view.ID))
	if n == nil {
		return view, kind, nil
	}
	if call.MayRename() && n.id == tracked.earlierNode || call.MayLink() && !fs.canLinkNode(ctx, n) ||
		call.IsUnlink() && n.mayLoseLastLink(state.Attributes.LinkCount) {
		view.Release()
		kind = openfile.AnchorView
		view, err = fs.selectView(ctx, at, state, openfile.ViewRequest{Kind: kind, Thread: thread, NeedsOwnView: true})
	}
	return view, kind, err
}

// selectView returns a reference to a view of the regular file at a dentry key. It sets request.NewID.
func (fs *fileSystem) selectView(
	ctx context.Context, at dentryKey, state metaclient.State, request openfile.ViewRequest,
) (*openfile.View, error) {
	file := fs.files.AcquireFile(state)
	defer file.Release()
	file.SetName(at.parent.inode.number, at.name)
	if file.ObserveDirectoryMark(fs.isSharedDirectory(at.parent)) && !request.NeedsOwnView {
		request.Kind = openfile.CoherentView
	}
	request.NewID = fs.lastID.Add(1)
	return file.SelectView(ctx, request)
}

// selectSpecialNode returns a node for a symbolic link or a special file. The caller holds i.mu.
func (fs *fileSystem) selectSpecialNode(
	i *inode, call systemcall.Call, needsIsolatedNode bool, earlierNode nodeID,
) *kernelNode {
	attributes := i.file.GetState().Attributes
	index := slices.IndexFunc(i.nodes, func(n *kernelNode) bool { return !n.isPrivate })
	mayLink := call.IsLink() || call.MayLink() && !i.isFIFOOrSocket()
	needsIsolatedNode = needsIsolatedNode || index >= 0 && mayLink && i.nodes[index].mayLookUnlinked()
	isRenameHazard := index >= 0 && call.MayRename() && i.nodes[index].id == earlierNode &&
		(!i.isFIFOOrSocket() || attributes.LinkCount == 1)
	if index >= 0 && !isRenameHazard && !needsIsolatedNode {
		return i.nodes[index]
	}
	n := fs.addNode(i)
	n.isPrivate = isRenameHazard || needsIsolatedNode
	return n
}

// isFIFOOrSocket reports whether the inode is a FIFO or a socket. Its users are
// connected only if they get the same node.
func (i *inode) isFIFOOrSocket() bool {
	return i.fileType == syscall.S_IFIFO || i.fileType == syscall.S_IFSOCK
}

// fillEntry adds a kernel reference to n. The caller holds inode.mu.
func (fs *fileSystem) fillEntry(n *kernelNode, thread threadID, out *fuse.EntryOut) {
	fs.fillEntryWithAttributes(n, thread, systemcall.Call{}, n.getAttributes(), out)
}

func (fs *fileSystem) fillEntryWithAttributes(
	n *kernelNode, thread threadID, call systemcall.Call, attributes openfile.Attributes, out *fuse.EntryOut,
) {
	linkCount := n.chooseStoredLinkCount(thread, attributes.LinkCount)
	n.recordReply(thread, attributes.Attributes, time.Now())
	// The invalidation makes the kernel discard the outdated reply and this one, so stat sends GETATTR.
	if !n.inode.isDirectory() && n.hasOutdatedReply && !call.UsesStoredAttributes() {
		fs.invalidateAttributes(n)
		n.isContended, n.hasOutdatedReply = false, false
	}
	n.lookupCount++
	n.replyCount++
	out.NodeId = uint64(n.id)
	if !n.mayBeBound {
		out.SetAttrTimeout(getAttributeTimeout(attributes))
	}
	fillAttributes(attributes.Attributes, &out.Attr)
	fs.fillAccessTime(attributes.Attributes, &out.Attr)
	if linkCount != out.Nlink { // Without a timeout, stat asks again.
		out.Nlink = linkCount
		out.SetAttrTimeout(0)
	}
}

// replyWithLink gives the kernel another reference to n, which has got a new name.
func (fs *fileSystem) replyWithLink(ctx context.Context, n *kernelNode, thread threadID, out *fuse.EntryOut) error {
	attributes, err := n.getAttributesUnderLock(ctx)
	if err == nil {
		n.inode.mu.Lock()
		defer n.inode.mu.Unlock()
		// The kernel holds the lock of the inode, stores this reply, and discards those that it requested earlier.
		n.kernelLinkCount = kernelLinkCount{minLinkCount: int64(attributes.LinkCount)}
		fs.fillEntryWithAttributes(n, thread, systemcall.Call{}, attributes, out)
	}
	return err
}
