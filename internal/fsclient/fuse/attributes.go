package fuse

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// attributeTimeout lets stat and fstat use the attributes that the LOOKUP
	// of their path walk or open has just returned. It is also the longest that
	// fstat of a read-only descriptor lags behind another mount.
	attributeTimeout = 100 * time.Millisecond

	// preferredIOBytes is st_blksize. htslib and coreutils size their buffers
	// by it, and each write call is one request.
	preferredIOBytes = 128 << 10
	statBlockBytes   = 512
	statfsBlockBytes = 4096
	// freeInodeCount is what statfs reports: inodes have no fixed limit.
	freeInodeCount = 1 << 40
)

// GetAttr serves fstat, stat of a directory, and a read at the end of a file.
func (fs *fileSystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, n, err := fs.beginPathRequest(&input.InHeader)
	if err != nil {
		return fs.toStatus(err)
	}
	if w := n.acquireWorkingCopy(); w != nil {
		defer w.release(ctx)
		if err := w.refresh(ctx); err != nil {
			return fs.toStatus(err)
		}
	} else if err := n.inode.refresh(ctx); err != nil {
		return fs.toStatus(err)
	}
	n.lockContent()
	defer fs.unlockContent(n)
	switch {
	case n.workingCopy != nil: // A concurrent WRITE may void the reply, so isSizeUnsent stays.
	case n.isSizeUnsent:
		n.isSizeUnsent = false
	case n.inode.isRegular():
		fs.updateContent(ctx, n)
	}
	n.fillAttributeReply(threadID(input.Pid), out)
	return fuse.OK
}

// getAttributes returns the inode's newest attributes with the size and mtime
// of the node's own bytes. The caller holds inode.mu.
func (n *node) getAttributes() *namespacepb.Attributes {
	switch {
	case n.workingCopy != nil:
		return n.workingCopy.getAttributes()
	case !n.inode.isRegular():
		return n.inode.newest.Attributes
	}
	current := n.inode.getContent()
	if current.equals(n.content) {
		return current.attributes
	}
	return mergeAttributes(n.inode.newest.Attributes, n.content.attributes)
}

// loadAttributes is getAttributes for a caller that does not hold inode.mu.
func (n *node) loadAttributes() *namespacepb.Attributes {
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	return n.getAttributes()
}

// mergeAttributes returns a copy of newest that describes the bytes of older.
func mergeAttributes(newest, older *namespacepb.Attributes) *namespacepb.Attributes {
	merged := newest.CloneVT()
	merged.Size, merged.AllocatedBytes, merged.MtimeNs = older.Size, older.AllocatedBytes, older.MtimeNs
	return merged
}

// getAttributeTimeout returns how long the kernel may use the node's attributes.
// The caller holds inode.mu.
func (n *node) getAttributeTimeout() time.Duration {
	if n.inode.isDirectory() || n.workingCopy != nil || n.content.preview != nil {
		return 0
	}
	return attributeTimeout
}

// fillAttributeReply completes a GETATTR or SETATTR. The caller holds inode.mu.
func (n *node) fillAttributeReply(thread threadID, out *fuse.AttrOut) {
	attributes := n.getAttributes()
	// A descriptor's GETATTR is not followed by an OPEN that would end the reply.
	if len(n.handles) == 0 || n.workingCopy == nil {
		n.recordReply(thread, attributes, time.Now())
	}
	out.SetTimeout(n.getAttributeTimeout())
	fillAttributes(attributes, &out.Attr)
}

func fillAttributes(attributes *namespacepb.Attributes, out *fuse.Attr) {
	*out = fuse.Attr{
		Ino:     attributes.Inode,
		Size:    attributes.Size,
		Blocks:  (attributes.AllocatedBytes + statBlockBytes - 1) / statBlockBytes,
		Mode:    attributes.Mode,
		Nlink:   attributes.LinkCount,
		Owner:   fuse.Owner{Uid: attributes.Uid, Gid: attributes.Gid},
		Rdev:    attributes.Device,
		Blksize: preferredIOBytes,
	}
	atime, mtime, ctime := time.Unix(0, attributes.AtimeNs), time.Unix(0, attributes.MtimeNs), time.Unix(0, attributes.CtimeNs)
	out.SetTimes(&atime, &mtime, &ctime)
}

// StatFs reports the cluster's logical capacity.
func (fs *fileSystem) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	defer fs.metrics.recordRequest(header.Opcode, time.Now())
	ctx, _ := fs.beginRequest(header)
	usage, err := fs.client.Control.GetUsage(ctx)
	if err != nil {
		return fs.toStatus(err)
	}
	*out = fuse.StatfsOut{
		Blocks:  usage.CapacityBytes / statfsBlockBytes,
		Bfree:   (usage.CapacityBytes - min(usage.UsedBytes, usage.CapacityBytes)) / statfsBlockBytes,
		Bavail:  usage.AvailableBytes / statfsBlockBytes,
		Files:   usage.InodeCount + freeInodeCount,
		Ffree:   freeInodeCount,
		Bsize:   statfsBlockBytes,
		Frsize:  statfsBlockBytes,
		NameLen: namespacepb.MaxNameLength,
	}
	return fuse.OK
}
