package fuse

import (
	"errors"
	"testing"
	"time"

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

func TestLookupWaitsForARunningWriteback(t *testing.T) {
	fs, h := new(fileSystem), newReleasedHandle()
	n, i := h.node, h.node.inode
	fs.inodes.add(i.number, i)
	n.handles = append(n.handles, h)
	i.copies = append(i.copies, &workingCopy{inode: i})
	n.attachWorkingCopy(i.copies[0])
	h.isFlushed.Store(true)

	h.writebackMu.RLock()
	done := make(chan struct{}, 1)
	go func() {
		fs.waitForReleases(t.Context(), i.number)
		done <- struct{}{}
	}()
	require.Never(t, func() bool { return len(done) > 0 }, 200*time.Millisecond, time.Millisecond)
	h.writebackMu.RUnlock()
	<-done
}

func TestReleasedHandleIsNoStaleSQLiteReader(t *testing.T) {
	require.False(t, newReleasedHandle().hasStaleContent())
}
