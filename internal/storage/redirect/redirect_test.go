package redirect

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/block"
	"github.com/vulcan-fs/vulcan/internal/placement"
	"github.com/vulcan-fs/vulcan/internal/placement/placementtest"
)

const readerCount = 2500

var (
	hash      = block.Sum([]byte("reference"))
	startTime = time.Unix(1, 0)
)

func newMap(t *testing.T) *placement.Map {
	addresses := make([]string, 600)
	for index := range addresses {
		addresses[index] = fmt.Sprintf("storage-%d", index)
	}
	return placementtest.NewMap(t, placementtest.NewRecord(addresses...))
}

func TestSimultaneousMountsFormAShallowTree(t *testing.T) {
	var tracker Tracker
	clusterMap, depths, servedCounts := newMap(t), map[string]int{"": 0}, make(map[string]int)
	for reader := range readerCount {
		address := fmt.Sprintf("machine-%d:7400", reader)
		parent := tracker.Route(hash, address, clusterMap, startTime)
		require.Contains(t, depths, parent)
		depths[address] = depths[parent] + 1
		servedCounts[parent]++
	}
	require.Equal(t, 2, slices.Max(slices.Collect(maps.Values(servedCounts))))
	require.Equal(t, 11, slices.Max(slices.Collect(maps.Values(depths))))
}

func TestEachMachineReceivesTheBlockOnce(t *testing.T) {
	const machineCount = 50
	var tracker Tracker
	clusterMap, transferCount := newMap(t), 0
	for reader := range readerCount {
		host := fmt.Sprintf("machine-%d:", reader%machineCount)
		if !strings.HasPrefix(tracker.Route(hash, host+strconv.Itoa(reader), clusterMap, startTime), host) {
			transferCount++
		}
	}
	require.Equal(t, machineCount, transferCount)
}

func TestReadersWithoutAPeerAddressSpreadOverCacheNodes(t *testing.T) {
	var tracker Tracker
	clusterMap, servedCounts := newMap(t), make(map[string]int)
	for range readerCount {
		servedCounts[tracker.Route(hash, "", clusterMap, startTime)]++
	}
	require.Equal(t, cacheNodeThreshold, servedCounts[""])
	require.Less(t, len(servedCounts), 60)
	require.Less(t, slices.Max(slices.Collect(maps.Values(servedCounts))), 110)
}

func TestInfrequentAndRepeatedReadersAreServedDirectly(t *testing.T) {
	var tracker Tracker
	clusterMap := newMap(t)
	for reader := range 20 {
		require.Empty(t, tracker.Route(hash, fmt.Sprint(reader), clusterMap, startTime.Add(time.Duration(reader)*window/2)))
	}
	for range 20 {
		require.Empty(t, tracker.Route(hash, "same", clusterMap, startTime.Add(time.Hour)))
	}
}

func TestRangeReadsAreHotOnlyAboveTheThreshold(t *testing.T) {
	var tracker Tracker
	for range hotRangeCount {
		require.False(t, tracker.RecordRangeRead(hash, startTime))
	}
	require.True(t, tracker.RecordRangeRead(hash, startTime))
	require.False(t, tracker.RecordRangeRead(hash, startTime.Add(window)))
}
