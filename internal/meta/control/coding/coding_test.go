package coding

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestToleranceIsThatOfTheWorstStripe(t *testing.T) {
	for _, sizes := range [][]int{
		{4, 4, 4}, {3, 3, 3, 3}, {9, 3, 3, 2}, {9, 3, 3, 1}, {20, 1, 1, 1, 1, 1, 1, 1, 1},
		slices.Repeat([]int{2}, 9), slices.Repeat([]int{2}, 10), slices.Repeat([]int{1}, 12),
	} {
		record := placementtest.NewRecord()
		for domain, size := range sizes {
			for range size {
				name := fmt.Sprint("rack", domain)
				record.StorageNodes = append(record.StorageNodes, &controlpb.StorageNode{
					Id: uint32(len(record.StorageNodes) + 1), FailureDomain: name,
					Weights: []*controlpb.WeightChange{{Version: 1, Weight: 1, FailureDomain: name}},
				})
			}
		}
		clusterMap, expected := placementtest.NewMap(t, record), fragment.ParityCount
		for group := range placement.Group(2000) {
			counts := make(map[string]int)
			for _, node := range clusterMap.GetStripe(group) {
				counts[node.FailureDomain]++
			}
			lostCount := 0
			for index, count := range slices.Backward(slices.Sorted(maps.Values(counts))) {
				if lostCount += count; lostCount > fragment.ParityCount {
					expected = min(expected, len(counts)-1-index)
				}
			}
		}
		require.Equal(t, expected, MeasureDomains(record.StorageNodes).Tolerance, "%v", sizes)
	}
}

func TestColdEpochIsNeverEarlyAndAtMostAFifthLate(t *testing.T) {
	const cycleCount = 100_000
	var previous *controlpb.GCCycle
	for minute := range uint64(cycleCount) {
		cycle := &controlpb.GCCycle{Horizon: minute}
		SetColdEpoch(cycle, previous, nil, time.Unix(60*int64(minute), 0))
		require.Zero(t, cycle.ColdEpoch)
		previous = cycle
	}
	require.Less(t, len(previous.HorizonSamples), 150)
	for _, ageMinutes := range []int64{0, 1, 60, 1440, 43_200} {
		cycle := &controlpb.GCCycle{Horizon: cycleCount}
		setting := &controlpb.Coding{IsEnabled: true, AfterNs: ageMinutes * int64(time.Minute)}
		SetColdEpoch(cycle, previous, setting, time.Unix(60*cycleCount, 0))
		require.GreaterOrEqual(t, cycleCount-int64(cycle.ColdEpoch), ageMinutes)
		require.LessOrEqual(t, cycleCount-int64(cycle.ColdEpoch), ageMinutes+ageMinutes/gapDivisor)
	}
}

func TestColdEpochIsCurrentUntilSampleReachesTheAge(t *testing.T) {
	setting, last := &controlpb.Coding{IsEnabled: true, AfterNs: int64(time.Hour)}, &controlpb.GCCycle{Horizon: 7}
	SetColdEpoch(last, nil, setting, time.Unix(0, 0))
	require.True(t, IsColdEpochCurrent(last, setting, time.Unix(3599, 0)))
	require.False(t, IsColdEpochCurrent(last, setting, time.Unix(3600, 0)))
	require.False(t, IsColdEpochCurrent(last, &controlpb.Coding{IsEnabled: true}, time.Unix(1, 0)))
}

func TestStatusNamesNodeThatLacksSpaceForConversion(t *testing.T) {
	for _, isEnabled := range []bool{true, false} {
		health := nodehealth.Snapshot{ClusterMap: placementtest.NewRecord(slices.Repeat([]string{"address"}, 12)...)}
		health.ClusterMap.Coding = &controlpb.Coding{IsEnabled: isEnabled}
		for _, node := range health.ClusterMap.StorageNodes {
			health.Storage = append(health.Storage, nodehealth.StorageNode{Node: node, Report: &controlpb.StorageReport{
				AvailableBytes: 1 << 30, Coding: &controlpb.CodingReport{ColdCopyBytes: 1, FragmentBytes: 1},
			}})
		}
		require.Empty(t, SumStatus(health).Shortage)
		health.Storage[4].Report.AvailableBytes = 0
		require.Contains(t, SumStatus(health).Shortage, "lack space, such as storage-5")
	}
}
