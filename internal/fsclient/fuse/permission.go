package fuse

import (
	"context"
	"errors"
	"sync/atomic"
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

// grouplessCallers is a direct-mapped cache of immutable results of getGrouplessCaller.
var grouplessCallers [64]atomic.Pointer[namespacepb.Caller]

var squashedCaller = &namespacepb.Caller{Uid: anonymousID, Gid: anonymousID, CheckPermissions: true}

// getGrouplessCaller returns credentials that need no read of /proc. They grant only what the request's true
// credentials grant, whatever its groups and capabilities are.
func (fs *fileSystem) getGrouplessCaller(header *fuse.InHeader) *namespacepb.Caller {
	if header.Uid == 0 && fs.options.RootSquash {
		return squashedCaller
	}
	slot := &grouplessCallers[int(header.Uid)%len(grouplessCallers)]
	caller := slot.Load()
	if caller == nil || caller.Uid != header.Uid || caller.Gid != header.Gid {
		if caller = (&namespacepb.Caller{Uid: header.Uid, Gid: header.Gid}); header.Uid != 0 {
			caller.CheckPermissions, caller.GroupSource = true, uint32(posix.GroupsUnknown)
		}
		slot.Store(caller)
	}
	return caller
}

// getSearcher returns the cheapest credentials for a lookup in directory. If its permissions have changed, those
// can give a false EACCES.
func (fs *fileSystem) getSearcher(header *fuse.InHeader, directory *kernelNode) *namespacepb.Caller {
	if caller := fs.getGrouplessCaller(header); canSearch(caller, directory) {
		return caller
	}
	return fs.getCaller(header)
}

// getWriter returns the credentials for a write to n. Their groups matter only to a set-group-id bit, so without
// one it accepts those of the thread's earlier request.
func (fs *fileSystem) getWriter(header *fuse.InHeader, n *kernelNode) *namespacepb.Caller {
	if cached := fs.threads.get(threadID(header.Pid)).caller; cached != nil && cached.Uid == header.Uid &&
		cached.Gid == header.Gid && n.loadAttributes().Mode&syscall.S_ISGID == 0 {
		return cached
	}
	return fs.getCaller(header)
}

// getCaller returns the credentials of the request.
func (fs *fileSystem) getCaller(header *fuse.InHeader) *namespacepb.Caller {
	if header.Uid == 0 {
		return fs.getGrouplessCaller(header)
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
	if !fs.getGrouplessCaller(header).HasAccess(attributes, access) &&
		!fs.getCaller(header).HasAccess(attributes, access) {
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
			n.recordUse(useEntered)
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
