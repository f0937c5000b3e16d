package gc

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestShardWithBacklogKeepsReclaimingAfterTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, neededCallCount = 10 * time.Second, 100
		var callCount atomic.Uint64
		call := func(_ context.Context, request *namespacepb.ReclaimRequest) (*namespacepb.ReclaimResponse, error) {
			if request.Group == 2 {
				return nil, errInjected
			}
			time.Sleep(time.Second)
			return &namespacepb.ReclaimResponse{More: callCount.Add(1) < neededCallCount}, nil
		}
		reclaimer, start := NewReclaimer(t.Context(), call, timeout), time.Now()
		_, err := reclaimer.Reclaim(t.Context(), 2, 0)
		require.ErrorIs(t, err, errInjected)

		for range 2 {
			reclaimer.StopShard(1)
			stoppedCount := callCount.Load()
			time.Sleep(time.Minute)
			require.Equal(t, stoppedCount, callCount.Load())

			cycleStart := time.Now()
			more, err := reclaimer.Reclaim(t.Context(), 1, 0)
			require.NoError(t, err)
			require.True(t, more)
			require.Equal(t, timeout, time.Since(cycleStart))
			require.Equal(t, map[ids.GroupID]time.Time{1: start.Add(time.Minute)}, reclaimer.GetBacklogStarts())
		}
		time.Sleep(time.Hour)
		require.EqualValues(t, neededCallCount, callCount.Load())
		require.Empty(t, reclaimer.GetBacklogStarts())
	})
}
