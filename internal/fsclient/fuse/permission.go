package fuse

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The mount does not use default_permissions, with which the kernel sends a
// GETATTR for every path component. It checks opens itself. The shards check
// mutations atomically, and lookups unless leases answer them.

const (
	// anonymousID is the user and group that root becomes under root squash.
	anonymousID = 65534
	// groupCacheTimeout is how long a thread's supplementary groups are cached.
	groupCacheTimeout = time.Second
)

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
		time.Since(state.callerTime) < groupCacheTimeout {
		return cached
	}
	state.callerTime = time.Now()
	state.caller = &namespacepb.Caller{
		Uid:              header.Uid,
		Gid:              header.Gid,
		Groups:           readSupplementaryGroups(thread),
		CheckPermissions: true,
	}
	fs.threads.set(thread, state)
	return state.caller
}

// checkAccess returns EACCES unless attributes grant all of access to the request.
func (fs *fileSystem) checkAccess(header *fuse.InHeader, attributes *namespacepb.Attributes, access namespacepb.Access) error {
	if !fs.getCaller(header).HasAccess(attributes, access) {
		return syscall.EACCES
	}
	return nil
}

// checkDirectoryAccess is checkAccess for a directory. It makes no RPC while
// the client has a lease on the directory's mode and owner (N5).
func (fs *fileSystem) checkDirectoryAccess(ctx context.Context, header *fuse.InHeader, directory *inode, access namespacepb.Access) error {
	if fs.isRoot(header) {
		return nil
	}
	state, err := fs.client.Meta.GetDirectoryPermissions(ctx, directory.number)
	if errors.Is(err, syscall.ESTALE) {
		// The directory was removed and reclaimed, and may be a working directory.
		directory.mu.Lock()
		state, err = directory.newest, nil
		directory.mu.Unlock()
	}
	if err != nil {
		return err
	}
	return fs.checkAccess(header, state.Attributes, access)
}

// Access serves access(2) and chdir(2).
func (fs *fileSystem) Access(_ <-chan struct{}, input *fuse.AccessIn) fuse.Status {
	defer fs.metrics.recordRequest(input.Opcode, time.Now())
	ctx, n, err := fs.beginPathRequest(&input.InHeader)
	if err != nil {
		return fs.toStatus(err)
	}
	access := namespacepb.Access(input.Mask)
	if n.inode.isDirectory() {
		return fs.toStatus(fs.checkDirectoryAccess(ctx, &input.InHeader, n.inode, access))
	}
	if !fs.threads.get(threadID(input.Pid)).hasJustLookedUp(n) {
		if err := n.inode.refresh(ctx); err != nil {
			return fs.toStatus(err)
		}
	}
	return fs.toStatus(fs.checkAccess(&input.InHeader, n.loadAttributes(), access))
}

// removeSetIDBits returns mode without the privileges that a write by an
// unprivileged user removes.
func removeSetIDBits(mode uint32) uint32 {
	if mode&syscall.S_IXGRP != 0 {
		mode &^= syscall.S_ISGID
	}
	return mode &^ syscall.S_ISUID
}
