package fuse

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// SetAttr serves truncate, chmod, chown and utimens.
func (fs *fileSystem) SetAttr(_ <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	ctx, n, err := fs.beginPathRequest(&input.InHeader)
	defer ctx.finish()
	handleID, hasHandle := input.GetFh()
	if err == nil && !hasHandle {
		err = fs.checkCachedPathOnce(ctx, n, describeAttributeChange(input))
	}
	if err != nil {
		return fs.toStatus(err)
	}
	h := fs.fileHandles.get(handleID)
	if !hasHandle && n.view != nil {
		h = n.view.FindHandle(threadID(input.Pid))
	}
	if size, isTruncate := input.GetSize(); isTruncate {
		err = fs.truncate(ctx, input, n, h, size)
	} else if changes := toAttributeChanges(input); changes.SizeVT() > 0 {
		caller := fs.getCaller(&input.InHeader)
		if h == nil || !h.DeferChanges(ctx, caller, changes) {
			err = fs.changeAttributes(ctx, n.inode, caller, changes)
		}
		if err == nil && (changes.AtimeNs != nil || changes.AtimeNow) {
			fs.client.AccessTimes.ForgetReads(n.inode.number)
		}
	}
	if err != nil {
		return fs.toStatus(err)
	}
	// After a truncate by path, a node with readers still replies with their size.
	// The new size would make the kernel cut their pages (F1).
	attributes, err := n.getAttributesUnderLock(ctx)
	if err == nil {
		fs.fillAttributeReply(n, threadID(input.Pid), attributes, false, out)
	}
	return fs.toStatus(err)
}

// truncate resizes the working copy of h, or the newest version if h is nil or read-only.
func (fs *fileSystem) truncate(
	ctx context.Context, input *fuse.SetAttrIn, n *kernelNode, h *openfile.Handle, size uint64,
) error {
	if size > namespacepb.MaxFileSize {
		return syscall.EFBIG
	}
	header := &input.InHeader
	if _, hasHandle := input.GetFh(); !hasHandle && !fs.isRoot(header) {
		// A bind mount or a link in /proc reaches the node without a LOOKUP.
		if err := n.inode.file.Refresh(ctx); err != nil {
			return err
		}
		if err := fs.checkAccess(header, n.loadAttributes(), namespacepb.AccessWrite); err != nil {
			return err
		}
	}
	if _, hasHandle := input.GetFh(); !hasHandle {
		if err := n.inode.file.CheckRestart(ctx, threadID(header.Pid), syscall.O_WRONLY); err != nil {
			return err
		}
		if n.view.IsCoherent() {
			return n.view.TruncateCoherently(ctx, fs.getActor(header, 0), int64(size))
		}
	}
	if h != nil && h.IsWritable() {
		if size == 0 {
			if err := h.PrepareJournalReset(ctx, threadID(header.Pid)); err != nil {
				return err
			}
		}
		// A handle that was only guessed may have been closed since.
		if err := h.Truncate(ctx, fs.getActor(header, input.LockOwner), int64(size)); !errors.Is(err, syscall.EBADF) {
			return fs.finishEdit(ctx, h, err)
		}
	}
	return n.inode.file.Truncate(ctx, fs.getCaller(header), int64(size), n.view)
}

// changeAttributes applies changes at once.
func (fs *fileSystem) changeAttributes(
	ctx context.Context, i *inode, caller *namespacepb.Caller, changes *namespacepb.AttributeChanges,
) error {
	err := i.file.SetAttributes(ctx, caller, changes)
	if errors.Is(err, syscall.ESTALE) {
		return i.changeReclaimedAttributes(caller, changes, fs.client.Clock.Now())
	}
	return err
}

// changeReclaimedAttributes changes an inode that only the mount still has, such
// as a removed working directory.
func (i *inode) changeReclaimedAttributes(
	caller *namespacepb.Caller, changes *namespacepb.AttributeChanges, now int64,
) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	state := i.file.GetState()
	if err := caller.CheckChanges(state.Attributes, changes); err != nil {
		return err
	}
	state.InodeState = state.CloneVT()
	state.Attributes.LinkCount, state.Attributes.CtimeNs = 0, max(now, state.Attributes.CtimeNs+1)
	state.Attributes.ApplyChanges(caller, changes)
	i.file.Observe(state)
	return nil
}

func toAttributeChanges(input *fuse.SetAttrIn) *namespacepb.AttributeChanges {
	changes := &namespacepb.AttributeChanges{
		AtimeNow: input.Valid&fuse.FATTR_ATIME_NOW != 0,
		MtimeNow: input.Valid&fuse.FATTR_MTIME_NOW != 0,
	}
	if mode, isSet := input.GetMode(); isSet {
		changes.Mode = &mode
	}
	if uid, isSet := input.GetUID(); isSet {
		changes.Uid = &uid
	}
	if gid, isSet := input.GetGID(); isSet {
		changes.Gid = &gid
	}
	if input.Valid&fuse.FATTR_ATIME != 0 && !changes.AtimeNow {
		changes.AtimeNs = new(posix.ToNanoseconds(int64(input.Atime), input.Atimensec))
	}
	if input.Valid&fuse.FATTR_MTIME != 0 && !changes.MtimeNow {
		changes.MtimeNs = new(posix.ToNanoseconds(int64(input.Mtime), input.Mtimensec))
	}
	return changes
}
