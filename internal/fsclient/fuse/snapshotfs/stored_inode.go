package snapshotfs

import (
	"context"
	"encoding/binary"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const kernelCacheTimeout = 365 * 24 * time.Hour

// storedInode is an entry of a snapshot. Its methods ignore interrupts, as those of a local disk do.
type storedInode struct {
	fs.Inode
	system  *fileSystem
	entry   *snapshotpb.Entry
	openers openers
}

// deriveIdentity returns 127 bits that depend only on an inode's path.
func deriveIdentity(parent fs.StableAttr, name []byte, mode uint32) fs.StableAttr {
	prefix := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, parent.Ino), parent.Gen)
	hash := block.Sum(append(prefix, name...))
	return fs.StableAttr{Mode: mode & syscall.S_IFMT, Ino: hash.Prefix() >> 1, Gen: binary.BigEndian.Uint64(hash[8:])}
}

func (n *storedInode) fillAttributes(out *fuse.Attr) {
	entry, mtime := n.entry, time.Unix(0, n.entry.MtimeNs)
	out.Mode, out.Nlink, out.Uid, out.Gid, out.Rdev = entry.Mode, 1, entry.Uid, entry.Gid, entry.Device
	out.Size = entry.Size + uint64(len(entry.SymlinkTarget))
	out.SetTimes(&mtime, &mtime, &mtime)
}

func (n *storedInode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.fillAttributes(&out.Attr)
	out.SetTimeout(kernelCacheTimeout)
	return 0
}

func (n *storedInode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	entry, err := snapshottree.Entries.FindItem(context.Background(), n.system.readNode, n.entry, []byte(name))
	if err != nil {
		return nil, n.system.convertError(&n.Inode, err)
	}
	if entry == nil {
		return nil, syscall.ENOENT
	}
	child := &storedInode{system: n.system, entry: entry}
	child.fillAttributes(&out.Attr)
	out.SetEntryTimeout(kernelCacheTimeout)
	out.SetAttrTimeout(kernelCacheTimeout)
	return n.NewInode(ctx, child, deriveIdentity(n.StableAttr(), entry.Name, entry.Mode)), 0
}

func (n *storedInode) Readlink(context.Context) ([]byte, syscall.Errno) {
	return n.entry.SymlinkTarget, 0
}

func (n *storedInode) Open(ctx context.Context, _ uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return n.openers.addOpen(getRequestUser(ctx)), fuse.FOPEN_KEEP_CACHE, 0
}

func (n *storedInode) Read(
	ctx context.Context, _ fs.FileHandle, buffer []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	system := n.system
	ctx = n.admitRead(ctx, int(min(int64(len(buffer)), max(int64(n.entry.Size)-offset, 0))))
	data, err := snapshottree.ReadFile(ctx, system.readNode, system.blocks, n.entry, buffer, offset)
	return fuse.ReadResultData(data), system.convertError(&n.Inode, err)
}

func maySeeXattr(ctx context.Context, name string) bool {
	caller, isKnown := fuse.FromContext(ctx)
	return !posix.IsRootXattr(name) || isKnown && caller.Uid == 0
}

func copyXattrResult(buffer, result []byte) (uint32, syscall.Errno) {
	if copy(buffer, result) < len(result) {
		return uint32(len(result)), syscall.ERANGE
	}
	return uint32(len(result)), 0
}

func (n *storedInode) Getxattr(ctx context.Context, name string, buffer []byte) (uint32, syscall.Errno) {
	if !maySeeXattr(ctx, name) {
		return 0, syscall.ENODATA
	}
	if posix.IsACLXattr(name) {
		if acl := n.entry.ToAttributes().GetACLXattr(name); len(acl) > 0 {
			return copyXattrResult(buffer, acl)
		}
	}
	xattr, err := snapshottree.Xattrs.FindItem(context.Background(), n.system.readNode, n.entry, []byte(name))
	if err != nil {
		return 0, n.system.convertError(&n.Inode, err)
	}
	if xattr == nil {
		return 0, syscall.ENODATA
	}
	return copyXattrResult(buffer, xattr.Value)
}

func (n *storedInode) Listxattr(ctx context.Context, buffer []byte) (uint32, syscall.Errno) {
	var names []byte
	for _, name := range []string{posix.AccessACLXattr, posix.DefaultACLXattr} {
		if len(n.entry.ToAttributes().GetACLXattr(name)) > 0 {
			names = append(append(names, name...), 0)
		}
	}
	for xattr, err := range snapshottree.Xattrs.ReadItems(context.Background(), n.system.readNode, n.entry, nil) {
		if err != nil {
			return 0, n.system.convertError(&n.Inode, err)
		}
		if maySeeXattr(ctx, string(xattr.Name)) {
			names = append(append(names, xattr.Name...), 0)
		}
	}
	return copyXattrResult(buffer, names)
}
