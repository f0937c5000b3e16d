package fuse

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// If the LOOKUP of a name that the kernel remembers returns another node, or any error but ENOMEM and EINTR, the
// kernel drops the dentry. That detaches all mounts on and below it, in every mount namespace, so that writes reach
// the directories that they covered. It also makes getcwd fail there. See journal/dentry-retention.md.

// keepDentry answers a LOOKUP that has failed with status, although the name may still exist.
func (fs *fileSystem) keepDentry(
	header *fuse.InHeader, at dentryKey, status fuse.Status, out *fuse.EntryOut,
) fuse.Status {
	directory := fs.directoryNodes.get(at)
	if directory == nil && fs.coveredFiles.get(at) == nil && fs.moves.findMove(at) == nil &&
		!procfs.IsOwnMountPointName(at.name) && !fs.predecessors.mayKeepFileIn(at.parent) {
		return status
	}
	fs.requests.EnsureReader()
	now := time.Now()
	isUnused := sync.OnceValue(func() bool {
		// A mount that cannot see its caller cannot see the mounts of other jobs either.
		return header.Pid != 0 &&
			(directory == nil || !fs.listWorkingDirectories(directory)[uint64(directory.inode.number)]) &&
			!fs.hasMounts(at, now) && !fs.moves.findMove(at).mayFollow(header.Unique)
	})
	// A deferred denial can reveal that the directory exists.
	if status == fuse.EACCES && (directory == nil || !fs.hasWorkingDirectory(directory)) && isUnused() {
		return status
	}
	call := systemcall.Wait(int(header.Pid))
	if directory != nil && fs.canDeferError(header, call, at, now) {
		return fs.deferError(header, call, directory, status, out)
	}
	if isUnused() {
		return status
	}
	if fs.getDeferredError(header) == fuse.Status(syscall.ESTALE) {
		return fuse.EINTR // A parent has just moved, so the caller's next walk takes another way.
	}
	fs.options.Logger.Warn("a lookup fails with ENOMEM, because its own error would detach mounts or break getcwd",
		"path", at.getPath(), "error", syscall.Errno(status), "pid", header.Pid)
	return fuse.Status(syscall.ENOMEM)
}

// moveDisplacedDirectory answers a LOOKUP whose result, state or readErr, would make the kernel drop a renamed
// directory that is in use.
func (fs *fileSystem) moveDisplacedDirectory(
	ctx *requestContext, header *fuse.InHeader, at dentryKey, state metaclient.State, readErr error, out *fuse.EntryOut,
) (_ fuse.Status, isAnswered bool) {
	if former, move := fs.findMoveDuringLookup(ctx, at); move != nil && former.parent == nil {
		return fuse.EINTR, true
	} else if move != nil {
		if status, isAnswered := fs.replyAfterMove(ctx, header, former, move, move.startTime, out); isAnswered {
			return status, true
		}
		return fuse.ENOENT, true // state belongs to the wrong name. The kernel now looks up the caller's.
	}
	if readErr != nil && !errors.Is(readErr, syscall.ENOENT) {
		return fuse.OK, false
	}
	current := ids.Inode(state.GetAttributes().GetInode())
	if status, isAnswered := fs.replyForRenamedName(ctx, header, at, current, out); isAnswered {
		return status, true
	}
	return fuse.EINTR, fs.mayHoldMovedMounts(ctx, at, current)
}

// mayHoldMovedMounts reports whether a LOOKUP may revalidate the dentry of a directory with mounts that is not the
// inode current, although directoryNodes has that directory elsewhere.
func (fs *fileSystem) mayHoldMovedMounts(ctx *requestContext, at dentryKey, current ids.Inode) bool {
	for left := range fs.moves.departures.All {
		if left.dentryKey != at || left.move.node.inode.number == current {
			continue
		}
		if left.move.mayFollow(ctx.id) {
			return true
		}
		// The kernel moves no dentry for a LOOKUP that it has sent as a revalidation.
		if fs.directoryNodes.get(at) == nil && fs.findsMounts(at, ctx.startTime) {
			if !fs.moves.mayHideMounts(at, ctx.startTime) { // Otherwise a running move may take them away.
				fs.startMove(left.move.node, at, toCurrentPath, ctx.startTime)
			}
			return true
		}
	}
	return false
}

// replyForRenamedName is moveDisplacedDirectory for the known node and the latest move of a dentry key, at which
// the shard has the inode current, or 0.
func (fs *fileSystem) replyForRenamedName(
	ctx *requestContext, header *fuse.InHeader, at dentryKey, current ids.Inode, out *fuse.EntryOut,
) (_ fuse.Status, isAnswered bool) {
	replyAfterNewMove := func(directory *kernelNode, destination moveDestination) (fuse.Status, bool) {
		move := fs.startMove(directory, at, destination, ctx.startTime)
		return fs.replyAfterMove(ctx, header, at, move, ctx.startTime, out)
	}
	if directory := fs.directoryNodes.get(at); directory != nil && directory.inode.number != current &&
		fs.getUse(directory) != 0 {
		fs.requests.EnsureReader()
		_, err := fs.readParent(ctx, directory.inode.number)
		switch {
		case errors.Is(err, syscall.ENOENT): // A local rmdir detaches the mounts of other namespaces too.
		case err != nil:
			return fs.toStatus(err), true
		case fs.hasWorkingDirectory(directory) || fs.hasMounts(at, ctx.startTime):
			return replyAfterNewMove(directory, toCurrentPath)
		case fs.mayGetMounts(directory) && fs.canOutlastMove(ctx.thread, at.name):
			// A directory that is renamed repeatedly would need a move for each rename, and its callers a walk.
			if fs.moves.hasRecentMove(directory.inode.number) {
				return replyAfterNewMove(directory, toHiddenName)
			}
			return replyAfterNewMove(directory, toCurrentPath)
		}
	}
	switch move := fs.moves.findMove(at); {
	case move == nil || move.node.inode.number == current:
	case move.mayFollow(ctx.id): // The request may revalidate the dentry that has moved since.
		return fs.replyAfterMove(ctx, header, at, move, ctx.startTime, out)
	case move.hasFailed() && fs.hasMounts(at, ctx.startTime):
		return replyAfterNewMove(move.node, toCurrentPath)
	}
	return fuse.OK, false
}

// canOutlastMove reports whether thread can wait for the move of the directory name, and then be made to walk again.
func (fs *fileSystem) canOutlastMove(thread threadID, name string) bool {
	call := systemcall.Wait(int(thread))
	return !call.MayLockParentOf(name) && call.NeedsRequestToSucceed() && !call.MayEndAtDirectory(name) &&
		fs.moves.canRestartWalk(thread, call)
}

// finishWalkAt runs after a LOOKUP that has found no directory. The kernel looks a name up again after a failed
// revalidation, so the walk continues at the name of a renamed directory.
func (fs *fileSystem) finishWalkAt(thread threadID, at dentryKey) {
	if fs.moves.restartedCalls.size.Load() > 0 && fs.moves.findMove(at) == nil && fs.directoryNodes.get(at) == nil {
		fs.moves.finishWalk(thread)
	}
}

// findMoveDuringLookup returns the move that has changed the name of a LOOKUP, and the dentry key that its caller
// meant, or nil. Older kernels copy the name from the dentry only when the mount reads the request.
// The dentry key is zero if the caller may have meant either name.
func (fs *fileSystem) findMoveDuringLookup(ctx *requestContext, at dentryKey) (dentryKey, *dentryMove) {
	if fs.moves.byFormerKey.size.Load() == 0 {
		return dentryKey{}, nil
	}
	for former, move := range fs.moves.byFormerKey.All {
		if at == former || !move.mayFollow(ctx.id) || move.replyTime.Load() == nil ||
			at.parent != former.parent && at != *move.node.dentryKey.Load() {
			continue
		}
		call := systemcall.Wait(int(ctx.thread))
		if call.HasUnknownPaths() && at.name != former.name && at.name == move.node.dentryKey.Load().name &&
			fs.moves.findHelperNode(ctx.thread) == nil {
			return dentryKey{}, move
		}
		var names []string
		for _, walk := range call.ReadWalks() {
			names = append(names, strings.Split(walk.Path, "/")...)
		}
		if slices.Contains(names, former.name) && !slices.Contains(names, at.name) {
			return former, move
		}
	}
	return dentryKey{}, nil
}

// replyAfterMove answers a LOOKUP of the dentry key that move leaves. If isAnswered is false, the kernel may drop the
// dentry, which has no mounts. The move then adds it to the tree again. The caller had found the dentry by lookupTime.
func (fs *fileSystem) replyAfterMove(
	ctx *requestContext, header *fuse.InHeader, at dentryKey, move *dentryMove, lookupTime time.Time,
	out *fuse.EntryOut,
) (_ fuse.Status, isAnswered bool) {
	call := systemcall.Wait(int(ctx.thread))
	canWait := !call.MayLockParentOf(at.name) && fs.moves.findHelperNode(ctx.thread) == nil
	hasMounts := fs.hasMounts(at, ctx.startTime) || fs.hasMounts(*move.node.dentryKey.Load(), ctx.startTime)
	canDefer := func() bool {
		return !call.MayEndAtDirectory(at.name) &&
			fs.canDeferError(header, call, *move.node.dentryKey.Load(), ctx.startTime)
	}
	if !hasMounts && (!canWait || !fs.moves.canRestartWalk(ctx.thread, call) || !canDefer()) {
		return fuse.OK, false
	}
	blocked := at
	if hasMounts { // An earlier reply could only be EINTR.
		blocked = dentryKey{}
	}
	// ESTALE makes the kernel repeat the path walk. A later LOOKUP that got the node could move the dentry back.
	if canWait && fs.moves.waitForSuccess(ctx, move, blocked) && move.certainlyFollows(lookupTime) && canDefer() {
		const status = fuse.Status(syscall.ESTALE)
		fs.moves.restartedCalls.replace(ctx.thread, &deferredError{status, call, call.ReadWalks()})
		return fs.deferError(header, call, move.node, status, out), true
	}
	if hasMounts && (move.hasFailed() || move.followsFailure) { // A program may repeat its call forever after EINTR.
		fs.options.Logger.Warn("a lookup fails with ENOMEM until the mounts below a renamed directory have moved; "+
			"use its new path, or unmount them", "path", at.getPath(), "pid", header.Pid)
		return fuse.Status(syscall.ENOMEM), true
	}
	return fuse.EINTR, hasMounts
}

// findMovedNode returns the node of the directory number that the kernel must move to a dentry key, or nil.
func (fs *fileSystem) findMovedNode(thread threadID, number ids.Inode, at dentryKey) *kernelNode {
	known, now := fs.directoryNodes.get(at), time.Now()
	isKnown := known != nil && known.inode.number == number
	canReplaceKnown := func() bool { return !isKnown || !fs.hasMounts(at, now) && !fs.hasWorkingDirectory(known) }
	if n := fs.moves.findHelperNode(thread); n != nil && n != known && n.inode.number == number && canReplaceKnown() {
		return n
	}
	i := fs.inodes.get(number)
	if i == nil || isKnown && !i.hasDisplacedNode.Load() {
		return nil
	}
	if n := fs.findNodeWithMovedMounts(number, at, isKnown); n != nil {
		return n
	}
	hasDisplacedNode := false
	for _, n := range slices.Backward(fs.listNodes(number)) {
		former := n.dentryKey.Load()
		// The kernel cannot move a directory below itself.
		if former == nil || *former == at || fs.directoryNodes.get(*former) != n || fs.getUse(n) == 0 ||
			slices.Contains(at.parent.listAncestry(), n) {
			continue
		}
		fs.requests.EnsureReader()
		isDisplaced := n.isDisplaced.Load()
		if isKnown && !isDisplaced {
			continue
		}
		// A displaced node has had its scan, but a mount through a descriptor may have followed.
		if isDisplaced && fs.seesMounts(thread, *former) && canReplaceKnown() ||
			!isDisplaced && fs.hasMounts(*former, now) {
			fs.startMove(n, *former, toCurrentPath, now) // It confirms the kernel's move, or repeats it.
			return n
		}
		// A move to another parent fails with ESTALE if the caller holds the rename lock.
		if !isKnown && fs.hasWorkingDirectory(n) &&
			(former.parent == at.parent || !systemcall.Wait(int(thread)).MayLockParentOf(at.name)) {
			return n
		}
		if isDisplaced || fs.mayGetMounts(n) {
			n.isDisplaced.Store(true)
			i.hasDisplacedNode.Store(true)
			hasDisplacedNode = true
		}
	}
	if isKnown && !hasDisplacedNode {
		i.hasDisplacedNode.Store(false)
	}
	return nil
}

// findNodeWithMovedMounts is findMovedNode for a directory that has recently moved with mounts. A scan could miss
// those, because the kernel may have the directory at another key than its node has.
func (fs *fileSystem) findNodeWithMovedMounts(number ids.Inode, at dentryKey, isKnown bool) *kernelNode {
	if isKnown || fs.moves.departures.size.Load() == 0 {
		return nil
	}
	for _, n := range fs.listNodes(number) {
		if fs.moves.hasMovedWithMounts(n) && !slices.Contains(at.parent.listAncestry(), n) {
			fs.startMove(n, *n.dentryKey.Load(), toCurrentPath, time.Now())
			return n
		}
	}
	return nil
}
