package treeclient

import (
	"context"
	"errors"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
)

// virtualTree has width entries in each directory. The first is a directory, down to depth.
type virtualTree struct {
	width, depth int
	reachBottom  func() error

	visitCount, loadedCount, maxLoadedCount int
}

func (v *virtualTree) walkDirectory(ctx context.Context, path *Path) error {
	if path.getDepth() == v.depth {
		return v.reachBottom()
	}
	readCount := 0
	return PageWalk[bool, struct{}]{
		Pool: forkjoin.NewPool(1), Path: path,
		ReadPage: func(_ context.Context, maxCount int) (isDirectory []bool, isLast bool, _ error) {
			isDirectory = make([]bool, min(maxCount, v.width-readCount))
			isDirectory[0] = readCount == 0
			readCount, v.loadedCount = readCount+len(isDirectory), v.loadedCount+len(isDirectory)
			v.maxLoadedCount = max(v.maxLoadedCount, v.loadedCount)
			return isDirectory, readCount == v.width, nil
		},
		VisitEntry: func(ctx context.Context, isDirectory bool) (_ struct{}, err error) {
			if v.visitCount, v.loadedCount = v.visitCount+1, v.loadedCount-1; isDirectory {
				child := path.JoinName("d")
				err = child.WrapError("walk", v.walkDirectory(ctx, child))
			}
			return struct{}{}, err
		},
	}.VisitPages(ctx)
}

func TestWalkOfADeepAndWideTreeLoadsBoundedEntries(t *testing.T) {
	tree := &virtualTree{width: 1500, depth: 500, reachBottom: func() error { return nil }}
	require.NoError(t, tree.walkDirectory(t.Context(), NewPath("/")))
	require.Equal(t, tree.width*tree.depth, tree.visitCount)
	require.LessOrEqual(t, tree.maxLoadedCount, maxLoadedEntries+tree.depth*smallPageEntries)
	require.Zero(t, loadedEntryCount.Load())
}

func TestCanceledDeepWalkNeedsASmallStackAndOnePath(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(8 << 20))
	ctx, cancel := context.WithCancelCause(t.Context())
	cause := errors.New("injected")
	tree := &virtualTree{width: 1, depth: 10_000, reachBottom: func() error {
		cancel(cause)
		return cause
	}}
	err := tree.walkDirectory(ctx, NewPath("/"))
	require.ErrorIs(t, err, cause)
	require.Greater(t, len(err.Error()), 2*tree.depth, "a higher level has built its own path")
}
