package fuse

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The mount does not use default_permissions, with which the kernel sends a
// GETATTR for every path component. It checks opens itself. The shards check
// mutations atomically, and lookups unless leases answer them.

// anonymousID is the user and group that root becomes under root squash.
const anonymousID = 65534

// isRoot reports whether the request bypasses permission checks.
func (fs *fileSystem) isRoot(header *fuse.InHeader) bool {
	return header.Uid == 0 && !fs.options.RootSquash
}

// getCaller returns the credentials of the request.
func (fs *fileSystem) getCaller(header *fuse.InHeader) *namespacepb.Caller {
	switch {
	case fs.isRoot(header):
		return &namespacepb.Caller{Gid: header.Gid}
	case header.Uid == 0:
		return &namespacepb.Caller{Uid: anonymousID, Gid: anonymousID, CheckPermissions: true}
	}
	thread := threadID(header.Pid)
	state := fs.threads.get(thread)
	if cached := state.caller; cached.GetUid() == header.Uid && cached.GetGid() == header.Gid &&
		state.callerRequest == header.Unique {
		return cached
	}
	state.callerTime, state.callerRequest = time.Now(), header.Unique
	state.caller = readCaller(thread, header.Uid, header.Gid, fs.getFallbackGroupSource())
	if fs.options.RootSquash && posix.IDRanges(state.caller.UserNamespace.GetUidRanges()).Contains(0) {
		state.caller.UserNamespace = nil
	}
	fs.threads.set(thread, state)
	return state.caller
}

// getFallbackGroupSource returns how to treat a caller whose groups /proc does not show.
func (fs *fileSystem) getFallbackGroupSource() posix.GroupSource {
	if fs.options.KernelPermissions {
		return posix.GroupsCheckedByKernel
	}
	return posix.GroupsUnknown
}

// needsKernelCheck reports whether the permission for an open with flags may depend on
// groups that only the kernel knows.
func (fs *fileSystem) needsKernelCheck(header *fuse.InHeader, attributes *namespacepb.Attributes, flags int) bool {
	credentials := fs.getCaller(header).ToCredentials()
	if credentials.GroupSource != posix.GroupsCheckedByKernel {
		return false
	}
	credentials.GroupSource = posix.GroupsUnknown
	return !credentials.HasAccess(attributes.ToFile(), getRequiredAccess(flags))
}

// checkAccess returns EACCES unless attributes grant all of access to the request.
func (fs *fileSystem) checkAccess(
	header *fuse.InHeader, attributes *namespacepb.Attributes, access namespacepb.Access,
) error {
	if !fs.getCaller(header).HasAccess(attributes, access) {
		return syscall.EACCES
	}
	return nil
}

// checkDirectoryAccess is checkAccess for a directory. It makes no RPC while
// the client has a lease on the directory's mode and owner (N5).
func (fs *fileSystem) checkDirectoryAccess(
	ctx context.Context, header *fuse.InHeader, directory *inode, access namespacepb.Access,
) error {
	if fs.isRoot(header) {
		return nil
	}
	attributes, err := fs.getDirectoryPermissions(ctx, directory)
	if err != nil {
		return err
	}
	return fs.checkAccess(header, attributes, access)
}

func (fs *fileSystem) getDirectoryPermissions(ctx context.Context, directory *inode) (*namespacepb.Attributes, error) {
	state, err := fs.client.Meta.GetDirectoryPermissions(ctx, directory.number)
	if errors.Is(err, syscall.ESTALE) {
		// The directory was removed and reclaimed, and may be a working directory.
		state, err = directory.file.GetState(), nil
	}
	return state.GetAttributes(), err
}

// getPermissions returns attributes of n whose mode, owner and ACLs are current. It
// makes no RPC if a lease or the LOOKUP of the same system call has supplied them.
func (fs *fileSystem) getPermissions(
	ctx context.Context, thread threadID, n *kernelNode,
) (*namespacepb.Attributes, error) {
	if state := n.findSealedState(ctx); state != nil {
		return state.Attributes, nil
	}
	if n.inode.isDirectory() {
		return fs.getDirectoryPermissions(ctx, n.inode)
	}
	if !fs.threads.get(thread).hasJustLookedUp(n) {
		if err := n.inode.file.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	return n.loadAttributes(), nil
}

// Access serves access(2) and chdir(2).
func (fs *fileSystem) Access(_ <-chan struct{}, input *fuse.AccessIn) fuse.Status {
	ctx, n, err := fs.beginPathRequest(&input.InHeader)
	defer ctx.finish()
	if err != nil {
		return fs.toStatus(err)
	}
	access := namespacepb.Access(input.Mask)
	if n.inode.isDirectory() {
		if access == namespacepb.AccessExecute {
			n.recordEntering()
		}
		if n.sealed.Load() != nil {
			return fs.toStatus(fs.checkSealedDirectory(ctx, &input.InHeader, n, access))
		}
		return fs.toStatus(fs.checkDirectoryAccess(ctx, &input.InHeader, n.inode, access))
	}
	attributes, err := fs.getPermissions(ctx, threadID(input.Pid), n)
	if err != nil {
		return fs.toStatus(err)
	}
	if access&namespacepb.AccessWrite != 0 && n.view != nil && attributes.Seal != nil {
		return fuse.EPERM
	}
	return fs.toStatus(fs.checkAccess(&input.InHeader, attributes, access))
}
