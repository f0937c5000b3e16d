package fuse

import (
	"context"
	"errors"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// SetAttr serves truncate, chmod, chown and utimens.
func (fs *fileSystem) SetAttr(_ <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, n, err := fs.beginPathRequest(&input.InHeader)
	if err != nil {
		return fs.toStatus(err)
	}
	w := n.acquireWorkingCopy()
	if w != nil {
		defer w.release(ctx)
	}
	if size, isTruncate := input.GetSize(); isTruncate {
		err = fs.truncate(ctx, input, n, w, size)
	} else if changes := toAttributeChanges(input); changes.SizeVT() > 0 {
		caller := fs.getCaller(&input.InHeader)
		if w == nil || !fs.deferChanges(w, caller, changes) {
			err = fs.changeAttributes(ctx, n.inode, caller, changes)
		}
	}
	if err != nil {
		return fs.toStatus(err)
	}
	n.lockContent()
	defer fs.unlockContent(n)
	// After a truncate by path, a version node still replies with its own size.
	// The new size would make the kernel cut the pages of its readers (F1).
	n.fillAttributeReply(threadID(input.Pid), out)
	return fuse.OK
}

// truncate resizes the working copy w, or the newest version if w is nil.
func (fs *fileSystem) truncate(ctx context.Context, input *fuse.SetAttrIn, n *node, w *workingCopy, size uint64) error {
	if size > namespacepb.MaxFileSize {
		return syscall.EFBIG
	}
	header, attributes := &input.InHeader, n.loadAttributes()
	if id, hasHandle := input.GetFh(); hasHandle {
		fs.fileHandles.get(id).recordWriter(threadID(input.Pid), input.LockOwner)
	} else if err := fs.checkAccess(header, attributes, namespacepb.AccessWrite); err != nil {
		return err
	}
	if w != nil {
		return fs.editWorkingCopy(ctx, header, n, w, int64(size), func() error { return w.writer.Truncate(int64(size)) })
	}
	if mode := removeSetIDBits(attributes.Mode); mode != attributes.Mode && !fs.isRoot(header) {
		if err := fs.changeAttributes(ctx, n.inode, nil, &namespacepb.AttributeChanges{Mode: new(mode &^ syscall.S_IFMT)}); err != nil {
			return err
		}
	}
	result, err := fs.client.Meta.Truncate(ctx, fs.getCaller(header), n.inode.number, size)
	if err == nil {
		fs.observeState(result.ToState())
	}
	return err
}

// deferChanges makes chmod and utimens on a dirty working copy travel with its
// commit. It reports false for changes that a shard must check or apply.
func (fs *fileSystem) deferChanges(w *workingCopy, caller *namespacepb.Caller, changes *namespacepb.AttributeChanges) bool {
	if changes.Uid != nil || changes.Gid != nil || changes.GetMode()&(syscall.S_ISUID|syscall.S_ISGID) != 0 {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inode.mu.Lock()
	defer w.inode.mu.Unlock()
	if !w.status.Dirty || w.isOnlyTruncated || caller.Uid != 0 && caller.Uid != w.inode.newest.Attributes.Uid {
		return false
	}
	now := fs.client.Clock.Now()
	if changes.Mode != nil {
		w.pending.mode = changes.Mode
	}
	if changes.AtimeNow {
		w.pending.atime = &now
	} else if changes.AtimeNs != nil {
		w.pending.atime = changes.AtimeNs
	}
	if changes.MtimeNow {
		w.pending.mtime = &now
	} else if changes.MtimeNs != nil {
		w.pending.mtime = changes.MtimeNs
	}
	w.pending.ctime = now
	return true
}

// changeAttributes applies changes at once, and keeps the next commits of local
// working copies from undoing them.
func (fs *fileSystem) changeAttributes(ctx context.Context, i *inode, caller *namespacepb.Caller, changes *namespacepb.AttributeChanges) error {
	result, err := fs.client.Meta.SetAttributes(ctx, caller, i.number, changes)
	if errors.Is(err, syscall.ESTALE) {
		return i.changeReclaimedAttributes(caller, changes, fs.client.Clock.Now())
	}
	if err != nil {
		return err
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	i.observe(result.ToState())
	for _, w := range i.copies {
		if changes.Mode != nil {
			w.pending.mode = nil
		}
		if changes.AtimeNs != nil || changes.AtimeNow {
			w.pending.atime = nil
		}
		if w.status.Dirty && (changes.MtimeNs != nil || changes.MtimeNow) {
			w.pending.mtime = new(result.State.Attributes.MtimeNs)
		}
	}
	return nil
}

// changeReclaimedAttributes changes an inode that only the mount still has, such
// as a removed working directory.
func (i *inode) changeReclaimedAttributes(caller *namespacepb.Caller, changes *namespacepb.AttributeChanges, now int64) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	if err := caller.CheckChanges(i.newest.Attributes, changes); err != nil {
		return err
	}
	i.newest.InodeState = i.newest.CloneVT()
	i.newest.Attributes.LinkCount, i.newest.Attributes.CtimeNs = 0, now
	i.newest.Attributes.ApplyChanges(caller, changes)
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
		changes.AtimeNs = new(toNanoseconds(int64(input.Atime), input.Atimensec))
	}
	if input.Valid&fuse.FATTR_MTIME != 0 && !changes.MtimeNow {
		changes.MtimeNs = new(toNanoseconds(int64(input.Mtime), input.Mtimensec))
	}
	return changes
}

// toNanoseconds clamps a time to the years 1677 to 2262, as Linux does for a
// time that a file system cannot store.
func toNanoseconds(seconds int64, nanoseconds uint32) int64 {
	const maxSeconds = math.MaxInt64/int64(time.Second) - 1
	return min(max(seconds, -maxSeconds), maxSeconds)*int64(time.Second) + int64(nanoseconds)
}
