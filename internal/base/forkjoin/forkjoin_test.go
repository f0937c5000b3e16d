package forkjoin

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func walkTree(ctx context.Context, pool *Pool, depth int, visitLeaf func() error) error {
	if depth == 0 {
		return visitLeaf()
	}
	return pool.Run(ctx, func(ctx context.Context, group *Group) error {
		for range 4 {
			group.Go(func() error { return walkTree(ctx, pool, depth-1, visitLeaf) })
		}
		return nil
	})
}

func TestNestedGroupsVisitEveryLeafWithinLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parallelism = 3
		var leafCount, activeCount atomic.Int32
		require.NoError(t, walkTree(t.Context(), NewPool(parallelism), 5, func() error {
			assert.LessOrEqual(t, activeCount.Add(1), int32(parallelism))
			defer activeCount.Add(-1)
			time.Sleep(time.Millisecond)
			leafCount.Add(1)
			return nil
		}))
		require.EqualValues(t, 1024, leafCount.Load())
	})
}

func TestFirstErrorStopsLaterTasks(t *testing.T) {
	expected, leafCount := errors.New("leaf failed"), 0
	err := walkTree(t.Context(), NewPool(1), 3, func() error {
		leafCount++
		return expected
	})
	require.ErrorIs(t, err, expected)
	require.Equal(t, 1, leafCount)
}
