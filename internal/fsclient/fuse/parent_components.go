package fuse

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The kernel resolves ".." from its own dentries, without a request, also after another mount has moved a working
// directory. The first request after such a component finds it in the caller's path. If it has led to the wrong
// directory, the mount moves the dentry and replies ESTALE, after which the kernel repeats the walk.

// splitParentLevels returns by how many levels a path without symbolic links rises above its start, and the name
// that follows, if any.
func splitParentLevels(walkedPath string) (levelCount int, nextName string) {
	for name := range strings.SplitSeq(path.Clean(walkedPath), "/") {
		if name != ".." {
			return levelCount, name
		}
		levelCount++
	}
	return levelCount, ""
}

// checkParentComponents returns ESTALE if the caller has reached the node of a request through ".." components
// that lead to another directory now. name is that of a LOOKUP, or "". It also returns the request's descent.
func (fs *fileSystem) checkParentComponents(ctx *requestContext, name string) (descent, error) {
	if !ctx.node.inode.isDirectory() {
		return descent{}, nil
	}
	current := fs.takeDescent(ctx, name)
	if current.depth > 0 || !ctx.node.hasSubdirectory.Load() {
		return current, nil
	}
	if current = inspectDescent(ctx.thread); current.call.HasUnknownPaths() {
		return current, fs.checkWorkingDirectory(ctx)
	}
	for _, walk := range current.walks {
		levelCount, nextName := splitParentLevels(walk.Path)
		if levelCount == 0 || nextName != name {
			continue
		}
		for _, n := range fs.listStartNodes(walk.ReadStart()) {
			if ancestry := n.listAncestry(); len(ancestry) > levelCount && ancestry[levelCount] == ctx.node {
				if err := fs.checkAncestry(ctx, ancestry[:levelCount+1], getMoveWait(current.call, name)); err != nil {
					return current, err
				}
			} else if fs.moves.wasAncestor(ctx.node, ancestry, levelCount) {
				return current, syscall.ESTALE // The dentry has moved during the walk.
			}
		}
	}
	return current, nil
}

func (fs *fileSystem) listStartNodes(start procfs.WalkStart) []*kernelNode {
	if device, _ := fs.getDevice(); start.Device != device { // After an error, no walk starts on this mount.
		return nil
	}
	return fs.listNodes(ids.Inode(start.Inode))
}

// checkWorkingDirectory is checkParentComponents for a call with unknown paths. It assumes that the caller has
// reached the node from its working directory, whenever that is possible.
func (fs *fileSystem) checkWorkingDirectory(ctx *requestContext) error {
	if ctx.thread == 0 || fs.getUse(ctx.node)&useEntered == 0 {
		return nil
	}
	tracked := fs.threads.get(ctx.thread)
	wasRefused := tracked.staleParent == ctx.node.id
	tracked.staleParent = 0
	defer func() { fs.threads.set(ctx.thread, tracked) }()
	for _, n := range fs.listStartNodes(procfs.ReadWorkingDirectory(ctx.thread)) {
		ancestry := n.listAncestry()
		if levelCount := slices.Index(ancestry, ctx.node); levelCount >= 0 {
			if err := fs.checkAncestry(ctx, ancestry[:levelCount+1], deadlockCheckInterval); err != nil {
				tracked.staleParent = ctx.node.id
				return err
			}
		} else if wasRefused || fs.moves.hasLeftDuring(ctx.id, ctx.node, ancestry) {
			return syscall.ESTALE // The kernel repeats a failed revalidation in the same parent.
		}
	}
	return nil
}

// getMoveWait returns how long the LOOKUP of name by call can wait for a move.
func getMoveWait(call systemcall.Call, name string) time.Duration {
	if call.MayLockParentOf(name) {
		return 0
	}
	return moveTimeout
}

// checkLinkTarget is checkParentComponents for the target of a symbolic link that a LOOKUP has found at name.
func (fs *fileSystem) checkLinkTarget(ctx *requestContext, name, target string, depth int) error {
	levelCount, _ := splitParentLevels(target)
	if levelCount <= depth {
		return nil
	}
	ancestry := ctx.node.listAncestry()
	ancestry = ancestry[min(depth, len(ancestry)-1):min(levelCount+1, len(ancestry))]
	if len(fs.listMovedDirectories(ctx, ancestry)) == 0 {
		return nil
	}
	// The kernel has not followed the link yet, so a successful move needs no second walk.
	err := fs.checkAncestry(ctx, ancestry, getMoveWait(systemcall.Wait(int(ctx.thread)), name))
	if errors.Is(err, syscall.ESTALE) && len(fs.listMovedDirectories(ctx, ctx.node.listAncestry())) == 0 {
		return nil
	}
	return err
}

// checkAncestry returns ESTALE unless the last node of ancestry is still that many levels above the first.
// It starts to move the outdated dentries, and waits up to maxWait for that.
func (fs *fileSystem) checkAncestry(ctx context.Context, ancestry []*kernelNode, maxWait time.Duration) error {
	moved := fs.listMovedDirectories(ctx, ancestry)
	if len(moved) == 0 {
		return nil
	}
	number := ancestry[0].inode.number
	for range ancestry[1:] {
		var err error
		if number, err = fs.readParent(ctx, number); errors.Is(err, syscall.ENOENT) {
			return nil // A removed directory keeps its parent.
		} else if err != nil {
			return err
		}
	}
	if number == ancestry[len(ancestry)-1].inode.number {
		return nil
	}
	for _, n := range moved {
		if move := fs.startMove(n, *n.dentryKey.Load(), toCurrentPath, time.Now()); maxWait > 0 {
			waitContext, cancel := context.WithTimeout(ctx, maxWait)
			fs.moves.waitForSuccess(waitContext, move, dentryKey{}) // A failure gives the next walk ESTALE too.
			cancel()
		}
	}
	return syscall.ESTALE
}

// listMovedDirectories returns those nodes of ancestry, except its last, that may have left their dentry keys.
func (fs *fileSystem) listMovedDirectories(ctx context.Context, ancestry []*kernelNode) []*kernelNode {
	return slices.DeleteFunc(slices.Clone(ancestry[:len(ancestry)-1]), func(n *kernelNode) bool {
		return fs.isEntryCurrent(ctx, n)
	})
}

// isEntryCurrent reports whether directory is known to be at its dentry key. A lease usually answers that.
func (fs *fileSystem) isEntryCurrent(ctx context.Context, directory *kernelNode) bool {
	at := directory.dentryKey.Load()
	state, err := fs.client.Meta.Lookup(ctx, nil, at.parent.inode.number, at.name)
	return err == nil && state.GetInode() == directory.inode.number
}
