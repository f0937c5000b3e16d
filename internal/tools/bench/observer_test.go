package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesThatTakeTurnsAreBalancedOnlyOverTheWholePhase(t *testing.T) {
	newUsage := func(a, b uint64) storageUsage { return storageUsage{servedBytes: map[string]uint64{"a": a, "b": b}} }
	load := storageLoad{first: newUsage(500, 0), last: newUsage(500, 0)}
	load.addSample(newUsage(600, 0))
	load.addSample(newUsage(600, 100))
	report := &Report{Figures: map[string]float64{}}
	load.setFigures(report, 2, 800)
	require.Equal(t, map[string]float64{
		"busiest_storage_node_over_mean": 1, "busiest_storage_node_second_over_mean": 2,
		"storage_bytes_over_read_bytes": 0.25,
	}, report.Figures)
}

func TestDiskFiguresOmitRestartedNodes(t *testing.T) {
	load := storageLoad{
		first: storageUsage{disks: map[string]diskTraffic{"a": {1e6, 2e6}, "restarted": {9e6, 9e6}}},
		last:  storageUsage{disks: map[string]diskTraffic{"a": {9e6, 6e6}, "restarted": {1e6, 1e6}, "new": {2e6, 0}}},
	}
	report := &Report{Figures: map[string]float64{}}
	load.setDiskFigures(report, 2)
	require.Equal(t, map[string]float64{
		"disk_read_megabytes_per_second": 5, "disk_written_megabytes_per_second": 2,
	}, report.Figures)
}
