package mount

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// newReleasedHandle returns what a request has if it listed a handle just before its RELEASE.
func newReleasedHandle() *fileHandle {
	return &fileHandle{node: new(fileSystem).addNode(new(inode)), isWritable: true, isOnWriterNode: true}
}

func TestF3ReleasedHandleSavesNothing(t *testing.T) {
	released := newReleasedHandle()
	require.False(t, released.needsSave())

	// The next writer reuses the node. failure shows whether a save reaches its working copy.
	n, failure := released.node, errors.New("saved the next writer's working copy")
	next := &fileHandle{node: n, isWritable: true, isOnWriterNode: true}
	n.handles = append(n.handles, next)
	n.attachWorkingCopy(&workingCopy{inode: n.inode, failure: failure})
	require.NoError(t, released.save(t.Context()))
	require.False(t, released.needsSave())
	require.True(t, next.needsSave())
	require.ErrorIs(t, next.save(t.Context()), failure)
}

func TestReleasedHandleIsNoStaleSQLiteReader(t *testing.T) {
	require.False(t, newReleasedHandle().hasStaleContent())
}
