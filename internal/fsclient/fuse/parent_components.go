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
)

// The kernel resolves ".." from its own dentries, without a request, also after another mount has moved a working
// directory. The first request after such a component finds it in the caller's path. If it has led to the wrong
// directory, the mount moves the dentry and replies ESTALE, after which the kernel repeats the walk.

// descent is a thread's latest series of LOOKUPs, each in the directory that the previous one has returned.
type descent struct {
	end     nodeID
	depth   int
	endTime time.Time
}

// takeDescentDepth returns how many entries above the node of a request its caller has just looked up.
func (fs *fileSystem) takeDescentDepth(ctx *requestContext) int {
	tracked := fs.threads.get(ctx.thread)
	last := tracked.descent
	if last.end == 0 {
		return 0
	}
	tracked.descent = descent{}
	fs.threads.set(ctx.thread, tracked)
	if last.end != ctx.node.id || ctx.startTime.Sub(last.endTime) > maxLookupAge {
		return 0
	}
	return last.depth
}

// recordDescent notes that the LOOKUP ctx returns directory.
func (fs *fileSystem) recordDescent(ctx *requestContext, directory *kernelNode, depth int) {
	tracked := fs.threads.get(ctx.thread)
	tracked.descent = descent{directory.id, depth, time.Now()}
	fs.threads.set(ctx.thread, tracked)
}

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
// that lead to another directory now. name is that of a LOOKUP, or "". It also returns the result of takeDescentDepth.
func (fs *fileSystem) checkParentComponents(ctx *requestContext, name string) (depth int, _ error) {
	if !ctx.node.inode.isDirectory() {
		return 0, nil
	}
	if depth = fs.takeDescentDepth(ctx); depth > 0 || !ctx.node.hasSubdirectory.Load() {
		return depth, nil
	}
	call := systemcall.Wait(int(ctx.thread))
	for _, walk := range call.ReadWalks() {
		levelCount, nextName := splitParentLevels(walk.Path)
		if levelCount == 0 || nextName != name {
			continue
		}
		start := walk.ReadStart()
		if device, _ := fs.getDevice(); start.Device != device { // After an error, no walk starts on this mount.
			continue
		}
		for _, n := range fs.listNodes(ids.Inode(start.Inode)) {
			if ancestry := n.listAncestry(); len(ancestry) > levelCount && ancestry[levelCount] == ctx.node {
				if err := fs.checkAncestry(ctx, ancestry[:levelCount+1], !call.MayLockParentOf(name)); err != nil {
					return 0, err
				}
			} else if fs.moves.wasAncestor(ctx.node, ancestry, levelCount) {
				return 0, syscall.ESTALE // The dentry has moved during the walk.
			}
		}
	}
	return 0, nil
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
	err := fs.checkAncestry(ctx, ancestry, !systemcall.Wait(int(ctx.thread)).MayLockParentOf(name))
	if errors.Is(err, syscall.ESTALE) && len(fs.listMovedDirectories(ctx, ctx.node.listAncestry())) == 0 {
		return nil
	}
	return err
}

// checkAncestry returns ESTALE unless the last node of ancestry is still that many levels above the first.
// It starts to move the outdated dentries, and waits for that if canWait is set.
func (fs *fileSystem) checkAncestry(ctx context.Context, ancestry []*kernelNode, canWait bool) error {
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
		if move := fs.startMove(n, *n.dentryKey.Load()); canWait {
			fs.moves.waitForSuccess(ctx, move, dentryKey{}) // After a failure, the repeated walk gets ESTALE too.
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
