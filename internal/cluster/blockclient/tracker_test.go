package blockclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeWithManyFailuresRecoversAfterSeveralTrials(t *testing.T) {
	tracker, now := newNodeTracker(nil, nil), time.Now()
	for range 20 {
		now = now.Add(time.Second)
		tracker.recordFailure(1, now, now)
	}
	for range 4 {
		tracker.beginAttempt(1, now)
		require.True(t, tracker.nodes[1].avoidUntil.After(now), "other calls avoid the node during a trial")
		tracker.recordRecovery(1)
		require.Zero(t, tracker.nodes[1].avoidUntil)
	}
	require.Empty(t, tracker.listSuspects())
}
