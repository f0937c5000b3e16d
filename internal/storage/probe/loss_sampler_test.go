package probe

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/linkprobe"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

const healthyLatency, delayedLatency = 4 * time.Millisecond, 44 * time.Millisecond

// countSamplesUntilLossy simulates up to 100 samples of a link that gets 40 ms of delay and 3% loss.
func countSamplesUntilLossy(random *rand.Rand, mtu int64) (count int) {
	var sampler lossSampler
	var window linkprobe.LossWindow
	var latencies samples
	for range sampleCount {
		latencies.addDuration(healthyLatency)
	}
	for pingCount := int64(0); count < 100 && !window.SumCounts().IsLossy(); count++ {
		statistics := rpc.LinkStatistics{SentSegmentCount: transferBytes/mtu + 1 + pingCount}
		for range statistics.SentSegmentCount {
			if random.IntN(100) < 3 {
				statistics.LostSegmentCount++
			}
		}
		window.AddStatistics(time.Time{}.Add(time.Duration(count)*suspectInterval), statistics)
		pingCount = sampler.planPings(delayedLatency, latencies.getMedian(), statistics)
		latencies.addDuration(delayedLatency)
	}
	return count
}

func TestLossIsDetectedWithinEightSamplesAtAnyMTU(t *testing.T) {
	for _, mtu := range []int64{1500, 9000, 60000} {
		random, counts := rand.New(rand.NewPCG(1, 1)), make([]int, 1000)
		for index := range counts {
			counts[index] = countSamplesUntilLossy(random, mtu)
		}
		slices.Sort(counts)
		require.LessOrEqual(t, counts[900], 8, "90th percentile at MTU %d", mtu)
	}
}

func TestPingsAreSentOnlyOnASuspectLinkWithFewSegments(t *testing.T) {
	var sampler lossSampler
	idle := rpc.LinkStatistics{SentSegmentCount: 3}
	require.Zero(t, sampler.planPings(delayedLatency, 0, idle), "new peer")
	require.Zero(t, sampler.planPings(delayedLatency, delayedLatency, idle), "distant peer")
	require.Zero(t, sampler.planPings(transferTimeout, healthyLatency, idle), "failed transfer")
	require.Zero(t, sampler.planPings(delayedLatency, healthyLatency, rpc.LinkStatistics{SentSegmentCount: 90}))
	for range activeSampleCount - 1 {
		require.Positive(t, sampler.planPings(healthyLatency, healthyLatency, idle))
	}
	require.Zero(t, sampler.planPings(healthyLatency, healthyLatency, idle), "recovered link")
}
