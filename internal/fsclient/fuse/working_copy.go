package fuse

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// workingCopy is the unsaved state of a file that is open for writing (F2). It
// has one node, unless the handles of several nodes take fcntl locks.
type workingCopy struct {
	inode  *inode
	writer *filedata.Writer
	// skipsRemoteCheck is set if the first write does not depend on what
	// another mount has saved since the open.
	skipsRemoteCheck bool

	// mu serializes edits, saves and changes of the base version.
	mu sync.Mutex
	// invalidationMu is held by a cached write while it invalidates other nodes.
	invalidationMu sync.Mutex

	// inode.mu guards the remaining fields.

	// referenceCount counts nodes and requests in progress.
	referenceCount int
	nodes          []*node
	// status is the writer's status after the last completed operation. It
	// changes together with inode.newest, so that sizes never go backward.
	status filedata.Status
	// base is the state whose version is status.Base.
	base        metaclient.State
	pending     pendingAttributes
	preview     *preview
	refreshTime time.Time
	// lockSession is the session in which the copy's handles hold locks, or 0.
	lockSession ids.SessionID
	// isOnlyTruncated is set while the only change is the O_TRUNC of the open.
	isOnlyTruncated bool
	// hasMovedBytes is set from a save that put the appended bytes after those of
	// another writer until the nodes' pages are invalidated.
	hasMovedBytes bool
	// failure is the error of a failed save, which every later save repeats (F3).
	failure error
}

// pendingAttributes travel with the next commit.
type pendingAttributes struct {
	mode         *uint32
	atime, mtime *int64
	// ctime is the time of the last change to these.
	ctime int64
}

// attachNewWorkingCopy converts n to a writer node. The caller holds inode.mu.
func (fs *fileSystem) attachNewWorkingCopy(ctx context.Context, n *node, request *openRequest) error {
	i := n.inode
	writer, err := fs.client.Files.OpenWriter(ctx, toVersion(i.newest))
	if err != nil {
		return err
	}
	w := &workingCopy{
		inode:  i,
		writer: writer,
		skipsRemoteCheck: request.flags&(syscall.O_TRUNC|syscall.O_APPEND) != 0 ||
			request.isCreator && request.flags&syscall.O_ACCMODE == syscall.O_WRONLY,
		status:      writer.GetStatus(),
		base:        i.newest,
		refreshTime: time.Now(),
	}
	i.copies = append(i.copies, w)
	n.attachWorkingCopy(w)
	n.content, n.isPrivate, n.hasCachedPages, n.hasCachedWrites = content{}, true, false, false
	if !request.isCreator && !request.isTruncating() {
		fs.invalidateAttributes(n)
	}
	return nil
}

func (n *node) attachWorkingCopy(w *workingCopy) {
	n.workingCopy = w
	w.nodes = append(w.nodes, n)
	w.referenceCount++
}

// detachWorkingCopy converts a writer node to a version node of the working
// copy's base, so that the next LOOKUP keeps the node id. It passes the
// node's reference, if any, to the caller, who holds inode.mu.
func (n *node) detachWorkingCopy() *workingCopy {
	w := n.workingCopy
	if w != nil {
		w.nodes = removeElement(w.nodes, n)
		n.workingCopy, n.content = nil, newSavedContent(w.base)
		n.isPrivate = n == n.inode.sharedWriterNode || n.isSizeUnsent
	}
	return w
}

// markSizeUnsent follows a change of the size that the kernel did not request. The
// caller holds inode.mu.
func (w *workingCopy) markSizeUnsent() {
	for _, n := range w.nodes {
		n.isSizeUnsent = true
	}
}

// acquireWorkingCopy returns a reference to the node's working copy, or nil.
func (n *node) acquireWorkingCopy() *workingCopy {
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	if n.workingCopy != nil {
		n.workingCopy.referenceCount++
	}
	return n.workingCopy
}

// release drops a reference. The last one saves what remains (F3).
func (w *workingCopy) release(ctx context.Context) {
	i := w.inode
	i.mu.Lock()
	w.referenceCount--
	if w.referenceCount > 0 {
		i.mu.Unlock()
		return
	}
	if i.lockingCopy == w {
		i.lockingCopy = nil
	}
	i.mu.Unlock()
	_ = w.save(ctx) // The writer logs a failure. No caller is left to tell.
	i.mu.Lock()
	i.copies = removeElement(i.copies, w)
	i.mu.Unlock()
	w.writer.Close()
}

// getAttributes returns what fstat shows. The caller holds inode.mu.
func (w *workingCopy) getAttributes() *namespacepb.Attributes {
	newest := w.inode.newest
	if w.base.Version.GetNumber() == newest.Version.GetNumber() {
		w.base = newest
	}
	attributes := mergeAttributes(newest.Attributes, w.base.Attributes)
	if !w.status.Dirty {
		return attributes
	}
	// Tools take a low block count to mean holes, so count unsaved bytes in full.
	attributes.Size, attributes.AllocatedBytes = uint64(w.status.Size), uint64(w.status.Size)
	attributes.MtimeNs = w.status.ModifyTime
	attributes.CtimeNs = max(attributes.CtimeNs, w.status.ModifyTime, w.pending.ctime)
	if w.pending.mode != nil {
		attributes.Mode = attributes.GetType() | *w.pending.mode
	}
	if w.pending.atime != nil {
		attributes.AtimeNs = *w.pending.atime
	}
	if w.pending.mtime != nil {
		attributes.MtimeNs = *w.pending.mtime
	}
	return attributes
}

// refresh prepares for fstat. A working copy that was neither read
// nor written follows the newest version (F2).
func (w *workingCopy) refresh(ctx context.Context) error {
	isUsed := w.writer.GetStatus().Used
	w.inode.mu.Lock()
	isRecent := time.Since(w.refreshTime) < attributeTimeout
	if !isRecent {
		w.refreshTime = time.Now()
	}
	w.inode.mu.Unlock()
	switch {
	case !isUsed:
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.followNewestVersion(ctx, true)
	case isRecent:
		return nil
	default:
		return w.inode.refresh(ctx)
	}
}

// followNewestVersion rebases a working copy that was neither read nor written
// (F2). Without checksRemote it sees only the saves that the mount knows of.
// The caller holds w.mu.
func (w *workingCopy) followNewestVersion(ctx context.Context, checksRemote bool) error {
	if w.writer.GetStatus().Used {
		return nil
	}
	if checksRemote {
		if err := w.inode.refresh(ctx); err != nil {
			return err
		}
	}
	_, err := w.rebase(ctx)
	return err
}

// rebase moves a clean working copy to the newest version that the mount knows
// of, and reports whether its bytes changed. The caller holds w.mu.
func (w *workingCopy) rebase(ctx context.Context) (bool, error) {
	w.inode.mu.Lock()
	newest, status := w.inode.newest, w.status
	w.inode.mu.Unlock()
	if status.Dirty || status.Base.ID >= newest.Version.GetNumber() {
		return false, nil
	}
	if isMoved, err := w.writer.Rebase(ctx, toVersion(newest)); !isMoved {
		return false, err
	}
	w.inode.mu.Lock()
	defer w.inode.mu.Unlock()
	w.base, w.status = newest, w.writer.GetStatus()
	w.markSizeUnsent()
	return true, nil
}
