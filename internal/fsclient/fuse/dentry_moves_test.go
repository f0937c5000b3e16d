package fuse

import (
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// directoryTree is a file system with the directories /old and /old/child, and no connection.
type directoryTree struct {
	fs                     *fileSystem
	root, directory, child *kernelNode
}

func newDirectoryTree() directoryTree {
	const unusedDevice = math.MaxUint32
	tree := directoryTree{
		fs:   &fileSystem{getDevice: func() (uint64, error) { return unusedDevice, nil }},
		root: new(kernelNode), directory: new(kernelNode), child: new(kernelNode),
	}
	tree.fs.setDentryKey(tree.directory, dentryKey{tree.root, "old"})
	tree.fs.setDentryKey(tree.child, dentryKey{tree.directory, "child"})
	return tree
}

// beginMove records a running move of /old to /new, whose LOOKUP has been answered.
func (tree directoryTree) beginMove(hasMounts bool) *dentryMove {
	former := *tree.directory.dentryKey.Load()
	move := &dentryMove{
		node: tree.directory, startTime: time.Now(), hasMounts: hasMounts, finished: make(chan struct{}),
	}
	move.endRequestID.Store(math.MaxUint64)
	tree.fs.moves.addMove(former, move)
	tree.fs.moves.recordReply(tree.directory, former)
	tree.fs.directoryNodes.remove(former)
	tree.fs.setDentryKey(tree.directory, dentryKey{tree.root, "new"})
	return move
}

func TestOnlyAReferencedDirectoryCausesAScan(t *testing.T) {
	tree := newDirectoryTree()
	at := dentryKey{tree.root, "old"}
	require.False(t, tree.fs.hasMounts(at, time.Now()))
	require.Nil(t, tree.fs.mountScanner.lastScan.Load())

	tree.child.recordUse(useOpened)
	requestTime := time.Now()
	require.False(t, tree.fs.hasMounts(at, requestTime))
	scan := tree.fs.mountScanner.lastScan.Load()
	require.NotNil(t, scan)

	tree.fs.hasMounts(at, requestTime)
	require.Same(t, scan, tree.fs.mountScanner.lastScan.Load(), "one request needs one scan")
	tree.fs.hasMounts(at, time.Now())
	require.NotSame(t, scan, tree.fs.mountScanner.lastScan.Load(), "a mount may have followed the first scan")
}

func TestRenamedFileTakesItsUseToTheDestination(t *testing.T) {
	tree := newDirectoryTree()
	tree.root.recordUse(useUntracked)
	tree.fs.mirrorRename(dentryKey{tree.root, "file"}, dentryKey{tree.child, "file"}, false)
	require.True(t, tree.fs.mayGetMounts(tree.directory))
}

func TestScanThatOverlapsAMoveCountsItsMountsAtBothPaths(t *testing.T) {
	tree := newDirectoryTree()
	move := tree.beginMove(true)
	affected := []dentryKey{{tree.root, "old"}, {tree.root, "new"}, {tree.directory, "child"}}
	for _, at := range affected {
		require.True(t, tree.fs.hasMounts(at, time.Now()), at.getPath())
	}
	require.False(t, tree.fs.hasMounts(dentryKey{tree.root, "other"}, time.Now()))

	move.endTime = time.Now()
	close(move.finished)
	for _, at := range affected {
		require.True(t, tree.fs.moves.mayHideMounts(at, move.startTime), at.getPath())
		require.False(t, tree.fs.hasMounts(at, time.Now()), at.getPath())
	}
}

// Linux 6.1 and 6.12 copy the name of a queued LOOKUP from the dentry, which may have moved meanwhile.
func TestUninspectedLookupOfANameThatAMoveMayHaveChangedIsInterrupted(t *testing.T) {
	const endRequestID = 100
	tree := newDirectoryTree()
	tree.beginMove(false).endRequestID.Store(endRequestID)
	lookUp := func(requestID uint64, name string) (fuse.Status, bool) {
		ctx := &requestContext{fs: tree.fs, id: requestID}
		state := metaclient.State{InodeState: new(namespacepb.InodeState)}
		return tree.fs.moveDisplacedDirectory(ctx, new(fuse.InHeader), dentryKey{tree.root, name}, state, nil, nil)
	}
	tree.directory.inode = new(inode)
	status, isAnswered := lookUp(endRequestID-1, "new")
	require.True(t, isAnswered)
	require.Equal(t, fuse.EINTR, status)
	_, isAnswered = lookUp(endRequestID+1, "new")
	require.False(t, isAnswered, "the kernel has sent this request after the move")
	_, isAnswered = lookUp(endRequestID-1, "other")
	require.False(t, isAnswered)
}

func TestLookupThatMayHoldAMovedDentryWithMountsIsInterrupted(t *testing.T) {
	const endRequestID = 100
	tree := newDirectoryTree()
	tree.directory.inode = &inode{number: 1}
	move := tree.beginMove(true)
	// The directory leaves /new during the same move, and another one with a finished move has left /old too.
	tree.fs.moves.recordReply(tree.directory, dentryKey{tree.root, "new"})
	tree.fs.directoryNodes.remove(dentryKey{tree.root, "new"})
	tree.fs.setDentryKey(tree.directory, dentryKey{tree.root, "newest"})
	other := &dentryMove{node: &kernelNode{inode: &inode{number: 2}}, finished: make(chan struct{})}
	tree.fs.moves.addMove(dentryKey{tree.root, "old"}, other)
	move.replyTime.Store(nil) // No LOOKUP has a changed name.
	move.endRequestID.Store(endRequestID)
	close(move.finished)
	close(other.finished)
	for _, name := range []string{"old", "new"} {
		for requestID, isInterrupted := range map[uint64]bool{endRequestID - 1: true, endRequestID + 1: false} {
			ctx := &requestContext{fs: tree.fs, id: requestID, startTime: time.Now()}
			_, isAnswered := tree.fs.moveDisplacedDirectory(ctx, new(fuse.InHeader), dentryKey{tree.root, name},
				metaclient.State{}, syscall.ENOENT, nil)
			require.Equal(t, isInterrupted, isAnswered, "request %d for %s", requestID, name)
		}
	}
}
