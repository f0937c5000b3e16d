package fuse

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// openForExec is the kernel's __FMODE_EXEC, which marks the open of an execve.
const openForExec = 0x20

// errWrongNode means that an open needs another node than the kernel chose.
var errWrongNode = errors.New("the open needs another node")

// openRequest is what OPEN and CREATE have in common.
type openRequest struct {
	header *fuse.InHeader
	flags  uint32
	// isCreator is set if the request created the file.
	isCreator bool
	// followsLookup is set if the thread's last LOOKUP returned the node, and
	// isNodeCurrent if that LOOKUP was part of this system call.
	followsLookup bool
	isNodeCurrent bool
	// isRetry is set if the kernel will not repeat the open again.
	isRetry bool
	// isSQLiteDatabase is the result of opensLargeSQLiteDatabase.
	isSQLiteDatabase bool
}

func (r *openRequest) isWritable() bool {
	return r.flags&syscall.O_ACCMODE != syscall.O_RDONLY || r.isTruncating()
}

func (r *openRequest) isTruncating() bool {
	return r.flags&syscall.O_TRUNC != 0 && !r.isCreator
}

func (r *openRequest) getAccess() namespacepb.Access {
	if r.flags&openForExec != 0 {
		return namespacepb.AccessExecute
	}
	var access namespacepb.Access
	if r.flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		access |= namespacepb.AccessRead
	}
	if r.isWritable() {
		access |= namespacepb.AccessWrite
	}
	return access
}

// Open opens an existing regular file.
func (fs *fileSystem) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, n := fs.beginRequest(&input.InHeader)
	previous := fs.finishPathWalk(threadID(input.Pid), requestVersionNode)
	request := &openRequest{
		header:        &input.InHeader,
		flags:         input.Flags,
		followsLookup: previous.lookupNode == n.id,
		isNodeCurrent: previous.hasJustLookedUp(n) && previous.lookupCall.IsOpenInProgress(),
		isRetry:       previous.isRetry(),
	}
	if !request.isNodeCurrent {
		fs.waitForReleases(ctx, n.inode.number)
		if err := n.inode.refresh(ctx); err != nil {
			return fs.toStatus(err)
		}
	}
	return fs.openNode(ctx, n, request, out)
}

// Create serves O_CREAT for a name that the preceding LOOKUP found absent.
func (fs *fileSystem) Create(_ <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, parent := fs.beginRequest(&input.InHeader)
	thread := threadID(input.Pid)
	fs.finishPathWalk(thread, requestVersionNode)
	result, err := fs.client.Meta.Create(ctx, fs.getCaller(&input.InHeader), &namespacepb.Create{
		Directory:    uint64(parent.inode.number),
		Name:         []byte(name),
		Mode:         syscall.S_IFREG | input.Mode&^syscall.S_IFMT,
		OpenExisting: input.Flags&syscall.O_EXCL == 0,
	})
	if err != nil {
		return fs.toStatus(err)
	}
	if result.State.Attributes.GetType() != syscall.S_IFREG {
		// Another mount won the race with a different type. The kernel's second
		// path walk follows a symbolic link, opens a FIFO or gives EISDIR.
		fs.finishPathWalk(thread, requestPrivateNode)
		return fuse.Status(syscall.ESTALE)
	}

	i := fs.lockInode(result.ToState())
	i.setSharedRole(position{parent, name})
	n := fs.selectNode(i, i.getNodeRequest(input.Flags))
	n.lookupCount++ // Keeps n until fillEntry adds the kernel's reference.
	i.mu.Unlock()
	defer fs.Forget(uint64(n.id), 1)

	request := &openRequest{header: &input.InHeader, flags: input.Flags, isCreator: !result.Existed, isNodeCurrent: true}
	status := fs.openNode(ctx, n, request, &out.OpenOut)
	if status.Ok() {
		i.mu.Lock()
		fs.fillEntry(n, 0, time.Now(), &out.EntryOut)
		i.mu.Unlock()
	}
	return status
}

// finishPathWalk ends the thread's path walk, sets the kind of node that its
// next walk gets, and returns its previous state.
func (fs *fileSystem) finishPathWalk(thread threadID, next nodeRequest) threadState {
	previous := fs.threads.get(thread)
	state := previous
	state.lookupNode, state.earlierNode, state.lookupTime, state.request = 0, 0, time.Now(), next
	state.lastEntry, state.earlierEntry = foundEntry{}, foundEntry{}
	fs.threads.set(thread, state)
	return previous
}

// getNodeRequest returns the kind of node on which an open with these flags
// cannot fail with errWrongNode. The caller holds mu.
func (i *inode) getNodeRequest(flags uint32) nodeRequest {
	if i.needsSharedWriterNode(flags) {
		return requestSharedWriterNode
	}
	return requestPrivateNode
}

func (fs *fileSystem) openNode(ctx context.Context, n *node, request *openRequest, out *fuse.OpenOut) fuse.Status {
	thread := threadID(request.header.Pid)
	if !request.isCreator && (!fs.isRoot(request.header) || request.flags&openForExec != 0) {
		if err := fs.checkAccess(request.header, n.loadAttributes(), request.getAccess()); err != nil {
			return fs.toStatus(err)
		}
	}
	request.isSQLiteDatabase = fs.opensLargeSQLiteDatabase(ctx, n.inode, request.flags)
	h := &fileHandle{node: n, isWritable: request.isWritable(), hasTruncateFlag: request.flags&syscall.O_TRUNC != 0, opener: thread}
	n.lockContent()
	var err error
	if n.workingCopy != nil || h.isWritable {
		err = fs.openWriterNode(ctx, h, request, out)
	} else {
		err = fs.openVersionNode(ctx, h, request, out)
	}
	if err == nil {
		n.handles = append(n.handles, h)
	}
	if n.replyThread == thread {
		n.replyThread = 0
	}
	nextRequest := n.inode.getNodeRequest(request.flags)
	isShared := h.isOnWriterNode && n == n.inode.sharedWriterNode
	fs.unlockContent(n)

	// ESTALE from filedata means that the node's version was reclaimed.
	if errors.Is(err, errWrongNode) || errors.Is(err, syscall.ESTALE) {
		if !request.isRetry {
			fs.metrics.openRetryCount.Inc()
			fs.finishPathWalk(thread, nextRequest)
		}
		return fuse.Status(syscall.ESTALE)
	}
	if err != nil {
		return fs.toStatus(err)
	}
	out.Fh = fs.lastID.Add(1)
	fs.fileHandles.add(out.Fh, h)
	if request.isTruncating() {
		err = fs.truncateAtOpen(ctx, request, h)
	} else if isShared {
		err = fs.refreshSharedNode(ctx, n)
	}
	if err != nil {
		fs.releaseHandle(ctx, out.Fh)
	}
	return fs.toStatus(err)
}

func (fs *fileSystem) truncateAtOpen(ctx context.Context, request *openRequest, h *fileHandle) error {
	w := h.node.acquireWorkingCopy()
	defer w.release(ctx)
	if err := fs.editWorkingCopy(ctx, request.header, h.node, w, 0, func() error { return w.writer.Truncate(0) }); err != nil {
		return err
	}
	// An unsaved truncation would make the first save replace what others append (F4).
	if request.flags&syscall.O_APPEND != 0 {
		return w.save(ctx)
	}
	w.inode.mu.Lock()
	defer w.inode.mu.Unlock()
	w.isOnlyTruncated = len(h.node.handles) == 1 && w.status.Size == 0 && w.pending.mode == nil
	return nil
}

// openVersionNode gives h a reader of its node's content. The caller holds inode.mu.
func (fs *fileSystem) openVersionNode(ctx context.Context, h *fileHandle, request *openRequest, out *fuse.OpenOut) error {
	n := h.node
	// A second path walk, unlike updateContent, also gives the kernel the new size.
	if !request.isNodeCurrent && request.followsLookup && !request.isRetry && !n.inode.getContent().equals(n.content) {
		return errWrongNode
	}
	// A saved version stays readable after it is replaced, but a preview does not.
	if (!request.isNodeCurrent || n.content.preview != nil) && !fs.updateContent(ctx, n) {
		return errWrongNode
	}
	if n.content.preview == nil {
		reader, err := fs.client.Files.OpenReader(ctx, toVersion(n.content.state))
		if err != nil {
			return err
		}
		h.reader = reader
		if n.hasCachedPages {
			out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
		}
	} else if n.previewReader == nil {
		n.readerMu.Lock()
		n.previewReader = n.content.preview.workingCopy.writer.OpenReader()
		n.readerMu.Unlock()
	}
	n.hasCachedPages = true
	// FLUSH has nothing to save, but it ends the closing process's fcntl locks.
	if len(n.inode.locks) == 0 {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	return nil
}

// openWriterNode makes h's node a writer node, or joins its working copy. The
// caller holds inode.mu.
func (fs *fileSystem) openWriterNode(ctx context.Context, h *fileHandle, request *openRequest, out *fuse.OpenOut) error {
	n, i := h.node, h.node.inode
	isShared := i.needsSharedWriterNode(request.flags)
	switch {
	case isShared && n != i.sharedWriterNode && (request.followsLookup || i.sharedWriterNode != nil) && !request.isRetry:
		return errWrongNode
	case n.workingCopy != nil && request.followsLookup && n != i.sharedWriterNode:
		// Another thread converted the node after this one looked it up.
		return errWrongNode
	case n.workingCopy != nil:
		// A reopened descriptor, such as /dev/stdout, joins the working copy (F2).
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	case len(n.handles) > 0:
		if n == i.sharedWriterNode {
			i.sharedWriterNode = nil
		}
		return errWrongNode
	case !n.isPrivate && !request.isRetry && !n.isExclusiveTo(h.opener, time.Now()):
		return errWrongNode
	default:
		if err := fs.attachNewWorkingCopy(ctx, n, request); err != nil {
			return err
		}
	}
	h.isOnWriterNode = true
	// Direct I/O halves the cost of a write, and no cached page can outlive a
	// change of the base version. Old kernels refuse to map such a file, but would
	// cache an append at an offset that another writer has taken.
	needsCacheForMapping := !fs.canMapDirectIO && request.flags&syscall.O_ACCMODE != syscall.O_WRONLY && request.flags&syscall.O_APPEND == 0
	if n == i.sharedWriterNode || request.isSQLiteDatabase || needsCacheForMapping {
		n.hasCachedWrites = true
	} else {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	return nil
}
