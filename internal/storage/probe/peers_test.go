package probe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransfersAreFrequentOnlyWhileTheMedianIsOutdated(t *testing.T) {
	require.Equal(t, suspectInterval, getTransferInterval(time.Second, healthyLatency))
	require.Equal(t, suspectInterval, getTransferInterval(healthyLatency, time.Second))
	for _, latency := range []time.Duration{healthyLatency, time.Second} {
		require.InDelta(t, transferInterval, getTransferInterval(latency, latency), float64(transferJitter))
	}
}

func TestLatestLatencyIncludesTheCurrentTransfer(t *testing.T) {
	state := peer{lastLatency: healthyLatency}
	require.Equal(t, healthyLatency, state.getLatestLatencyLocked())
	state.transferStartTime = time.Now().Add(-time.Second)
	require.GreaterOrEqual(t, state.getLatestLatencyLocked(), time.Second)
}
