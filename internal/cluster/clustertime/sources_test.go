package clustertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const day = 24 * time.Hour

func makeSamples(wallOffsets ...time.Duration) (samples []sample) {
	now := time.Now()
	for _, offset := range wallOffsets {
		reading := &nodepb.ClockReading{WallTimeNanoseconds: now.Add(offset).UnixNano()}
		samples = append(samples, sample{exchange{now, now}, reading})
	}
	return samples
}

func TestOnlyAMajorityOfSourcesMovesTheClock(t *testing.T) {
	for _, testCase := range []struct {
		wallOffsets []time.Duration
		expected    time.Duration
	}{
		{nil, 0},
		{[]time.Duration{day}, 0},
		{[]time.Duration{day, 0}, 0},
		{[]time.Duration{-day, 0}, 0},
		{[]time.Duration{day, 0, 0}, 0},
		{[]time.Duration{day, -day, 0}, 0},
		{[]time.Duration{day, day, 0, 0}, 0},
		{[]time.Duration{day, day, 0}, day},
		{[]time.Duration{-day, -day}, -day},
	} {
		clock := copyClock(new(hlc.Clock))
		correctClock(clock, makeSamples(testCase.wallOffsets...), max(len(testCase.wallOffsets), 3))
		require.WithinDuration(t, time.Now().Add(testCase.expected), clock.GetTime(), time.Minute, "%v", testCase)
	}
}

func TestFailedSourcesGiveWrongClocksNoMajority(t *testing.T) {
	for _, clock := range []*hlc.Clock{copyClock(new(hlc.Clock)), new(hlc.Clock)} {
		samples := makeSamples(day, day, day, 0, 0)
		samples[3].reading.ClusterTimeNanoseconds = samples[3].reading.WallTimeNanoseconds
		correctClock(clock, samples, maxSourceCount)
		require.True(t, clock.IsSynchronized())
		require.WithinDuration(t, time.Now(), clock.GetTime(), time.Minute)
		correctClock(clock, makeSamples(day, day, day, day), maxSourceCount)
		require.WithinDuration(t, time.Now().Add(day), clock.GetTime(), time.Minute)
	}
	clusterMap := &controlpb.ClusterMap{StorageNodes: []*controlpb.StorageNode{
		{Address: "up:1"}, {Address: "down:1", Down: true}, {Address: "out:1", Down: true, Out: true},
	}}
	require.Equal(t, 2, countSources(clusterMap))
}

func TestStartingNodeNeedsConfirmation(t *testing.T) {
	clock, samples := new(hlc.Clock), makeSamples(0, day)
	correctClock(clock, samples, 3)
	require.False(t, clock.IsSynchronized())

	samples[1].reading.ClusterTimeNanoseconds = samples[1].reading.WallTimeNanoseconds
	correctClock(clock, samples, 3)
	require.WithinDuration(t, time.Now().Add(day), clock.GetTime(), time.Minute)
}

func TestSlowCallCorrectsOnlyAProvenError(t *testing.T) {
	sent := time.Now()
	slow := exchange{sent, sent.Add(time.Minute)}
	for remote, expected := range map[time.Duration]time.Duration{
		-time.Second: -time.Second, 20 * time.Second: 0, 61 * time.Second: time.Second,
	} {
		require.Equal(t, expected, slow.computeCorrection(time.Time.UnixNano, sent.Add(remote).UnixNano()))
	}
}

func TestEachHostIsOneSource(t *testing.T) {
	clusterMap := &controlpb.ClusterMap{Metadata: controlpb.NewMetadataLayout([]string{"host0:1"}, 1, 3)}
	for index := range 20 {
		node := &controlpb.StorageNode{Address: fmt.Sprintf("host%d:%d", index/2, 2+index%2), Down: index/2 == 1}
		clusterMap.StorageNodes = append(clusterMap.StorageNodes, node)
	}
	expected := []string{"host0:1", "host2:2", "host3:2", "host4:2", "host5:2", "host6:2", "host7:2"}
	require.Equal(t, expected, listSources(clusterMap))
}

func TestStartingNodeKeepsTheClusterTimeIfHalfOfTheClocksAgreeWithItsOwn(t *testing.T) {
	clock, samples := new(hlc.Clock), makeSamples(0, 0, day, day)
	for _, running := range samples[1:] {
		running.reading.ClusterTimeNanoseconds = samples[3].reading.WallTimeNanoseconds
	}
	correctClock(clock, samples, len(samples))
	require.WithinDuration(t, time.Now().Add(day), clock.GetTime(), time.Minute)
}
