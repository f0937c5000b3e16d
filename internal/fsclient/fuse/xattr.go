package fuse

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/mountcall"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// GetXAttr reads an extended attribute.
func (fs *fileSystem) GetXAttr(
	_ <-chan struct{}, header *fuse.InHeader, name string, buffer []byte,
) (uint32, fuse.Status) {
	ctx, n, err := fs.beginPathRequest(header)
	defer ctx.finish()
	if err != nil {
		return 0, fs.toStatus(err)
	}
	if posix.IsACLXattr(name) {
		return fs.getACLXattr(ctx, threadID(header.Pid), n, name, buffer)
	}
	// After ENOTSUP, ls stops asking for security labels.
	if !posix.IsStoredXattr(name) {
		return 0, fuse.ENOTSUP
	}
	if attributes := fs.findAttributesWithoutXattrs(ctx, n); attributes != nil &&
		fs.checkAccess(header, attributes, namespacepb.AccessRead) == nil {
		return 0, fuse.ENODATA
	}
	if err := fs.checkCachedPathOnce(ctx, n, attributeChange{}); err != nil {
		return 0, fs.toStatus(err)
	}
	value, err := fs.client.Meta.GetXattr(ctx, fs.getCaller(header), n.inode.number, name)
	if err != nil {
		return 0, fs.toStatus(err)
	}
	return copyXattrReply(buffer, value)
}

func (fs *fileSystem) getACLXattr(
	ctx context.Context, thread threadID, n *kernelNode, name string, buffer []byte,
) (uint32, fuse.Status) {
	attributes, err := fs.getPermissions(ctx, thread, n)
	if err != nil {
		return 0, fs.toStatus(err)
	}
	if value := attributes.GetACLXattr(name); len(value) > 0 {
		return copyXattrReply(buffer, value)
	}
	return 0, fuse.ENODATA
}

// findAttributesWithoutXattrs returns the current attributes of n if they are known without a call,
// and show no extended attribute and no ACL. Otherwise it returns nil.
func (fs *fileSystem) findAttributesWithoutXattrs(
	ctx *requestContext, n *kernelNode,
) (attributes *namespacepb.Attributes) {
	thread := ctx.thread
	if sealed := n.findSealedState(ctx); sealed != nil {
		attributes = sealed.Attributes
	} else if state, isLeased := fs.client.Meta.GetLeasedState(n.inode.number); isLeased && !state.IsPartial {
		attributes = state.Attributes
	} else if tracked := fs.threads.get(thread); tracked.hasJustLookedUp(n) && tracked.lookupCall.ReadsXattrsByPath() {
		fs.finishPathWalk(thread, requestVersionNode)
		if tracked.lookupCall == systemcall.Read(int(thread)) {
			attributes = n.loadAttributes()
		}
	}
	if attributes.GetXattrCount() > 0 || len(attributes.GetAccessAcl())+len(attributes.GetDefaultAcl()) > 0 {
		return nil
	}
	return attributes
}

// ListXAttr lists the names of the extended attributes.
func (fs *fileSystem) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, buffer []byte) (uint32, fuse.Status) {
	ctx, n, err := fs.beginPathRequest(header)
	defer ctx.finish()
	if err != nil {
		return 0, fs.toStatus(err)
	}
	if fs.findAttributesWithoutXattrs(ctx, n) != nil {
		return 0, fuse.OK
	}
	names, err := fs.client.Meta.ListXattrs(ctx, n.inode.number)
	if err != nil {
		return 0, fs.toStatus(err)
	}
	var list []byte
	credentials := fs.getCaller(header).ToCredentials()
	for _, name := range names {
		if credentials.MaySeeXattr(string(name)) {
			list = append(append(list, name...), 0)
		}
	}
	return copyXattrReply(buffer, list)
}

func copyXattrReply(buffer, reply []byte) (uint32, fuse.Status) {
	if copy(buffer, reply) < len(reply) {
		return uint32(len(reply)), fuse.ERANGE
	}
	return uint32(len(reply)), fuse.OK
}

// SetXAttr writes an extended attribute.
func (fs *fileSystem) SetXAttr(_ <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return fs.changeXattr(&input.InHeader, name, &namespacepb.SetXattr{
		Value:      value,
		MustCreate: input.Flags&unix.XATTR_CREATE != 0,
		MustExist:  input.Flags&unix.XATTR_REPLACE != 0,
	})
}

// RemoveXAttr removes an extended attribute.
func (fs *fileSystem) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.changeXattr(header, name, &namespacepb.SetXattr{Remove: true})
}

func (fs *fileSystem) changeXattr(header *fuse.InHeader, name string, change *namespacepb.SetXattr) fuse.Status {
	ctx, n, err := fs.beginPathRequest(header)
	defer ctx.finish()
	if err != nil {
		return fs.toStatus(err)
	}
	if name == mountcall.WritableXattr {
		return fs.markCallWritable(n, change.Value)
	}
	if !posix.IsStoredXattr(name) {
		return fuse.ENOTSUP
	}
	change.Inode, change.Name = uint64(n.inode.number), []byte(name)
	result, err := fs.client.Meta.SetXattr(ctx, fs.getCaller(header), change)
	if err == nil {
		fs.observeState(result.ToState())
		if name == posix.AccessACLXattr {
			fs.invalidateAttributes(n) // The kernel does not expect a change of the mode.
		}
	}
	return fs.toStatus(err)
}
