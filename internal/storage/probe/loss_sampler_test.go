package probe

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

// countPings returns the pings of sampleCount samples on a link whose latency has risen to latency.
func countPings(sampler *lossSampler, latency, pingLatency time.Duration, lostCount int64) int64 {
	var total atomic.Int64
	for sentCount, index := int64(0), 0; index < sampleCount; index++ {
		statistics := rpc.LinkStatistics{SentSegmentCount: 3 + sentCount, LostSegmentCount: lostCount}
		previousTotal := total.Load()
		sampler.sendPings(context.Background(), sampler.planPings(latency, healthyLatency, statistics), time.Second,
			func(context.Context) {
				total.Add(1)
				time.Sleep(pingLatency)
			})
		sentCount = total.Load() - previousTotal
	}
	return total.Load()
}

func TestQueueingDelayCausesFewPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.EqualValues(t, sampleCount, countPings(new(lossSampler), delayedLatency, healthyLatency, 0),
			"a transient delay")
		require.Zero(t, countPings(new(lossSampler), time.Second, time.Second, 1), "a long queue")

		var sampler lossSampler
		require.Less(t, countPings(&sampler, delayedLatency, delayedLatency, 0), int64(maxLosslessSegmentCount))
		require.Zero(t, countPings(&sampler, delayedLatency, delayedLatency, 0), "a delay without loss")
		require.Positive(t, countPings(&sampler, delayedLatency, healthyLatency, 1), "a loss")
	})
}
