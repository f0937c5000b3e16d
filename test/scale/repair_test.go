package scale

import (
	"context"
	"encoding/binary"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	repairedBlocksPerGroup = 210
	repairedBlockBytes     = 8
)

// The busiest recipient and the busiest source bound the time for which a failed node's blocks have two copies.
// The nodes are idle and thus not throttled, so the low background rate only makes small groups count as large.
func TestRepairOfOneNodeSpreadsOverItsGroupsCandidates(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, Cluster: testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: *storageCount, Configure: func(_ localcluster.Node, file *config.File) {
			file.Storage.BackgroundRate.Bytes = 1
			file.Meta.GCInterval.Duration = time.Hour // No file references the blocks.
			file.Meta.StorageOutTimeout.Duration = 16 * time.Second
		},
	})}
	f.connectClients(1, 1)
	f.waitUntilHealthy()
	before, nodes := f.refreshMap(), f.ListNodes(localcluster.RoleStorage)
	isFailedNode := func(node *placement.Node) bool { return node.Name == nodes[0].Name }
	failedID := before.GetStorageNodes()[slices.IndexFunc(before.GetStorageNodes(), isFailedNode)].ID
	groups := before.ListOwnedGroups(failedID)
	groups = groups[:min(len(groups), *storageCount/2)] // A node with more groups than there are nodes never spreads.
	blockCount := len(groups) * repairedBlocksPerGroup
	f.measureStep("put the blocks", func() { f.putBlocksOfGroups(groups, blockCount) })
	f.waitForCopyCount(blockCount*placement.CopyCount, *storageCount)

	const droppedMetric, servedMetric = "repair_dropped_blocks_total", "get_bytes_total"
	readDropped, readServed := f.watchCounter(droppedMetric, nodes[1:]), f.watchCounter(servedMetric, nodes[1:])
	require.NoError(t, f.KillNodes(nodes[:1]))
	f.measureStep("go out and repair", func() { f.waitForCopyCount(blockCount*placement.CopyCount, *storageCount-1) })

	// A recipient drops its copies once the new owner has them. So each block is served twice.
	received, sent := readDropped(), readServed()
	var receivedCount float64
	for _, count := range received {
		receivedCount += count
	}
	expectedShare, maxSourceShare := predictBusiestShares(f.refreshMap(), groups)
	recipientShare := slices.Max(received) / float64(blockCount)
	sourceShare := slices.Max(sent) / float64(blockCount*repairedBlockBytes)
	t.Logf("%.0f temporary copies of %d blocks in %d groups", receivedCount, blockCount, len(groups))
	t.Logf("busiest recipient: %.2f%%, predicted %.2f%%; busiest source: %.2f%%; largest holding: %.2f%%",
		100*recipientShare, 100*expectedShare, 100*sourceShare, 100*maxSourceShare)
	require.GreaterOrEqual(t, receivedCount, 0.9*float64(blockCount))
	require.Less(t, recipientShare, 2*expectedShare)
}

// predictBusiestShares returns the share of the blocks of groups that the busiest recipient gets on average,
// and the largest share that one source holds.
func predictBusiestShares(after *placement.Map, groups []placement.Group) (recipientShare, sourceShare float64) {
	received, held := make(map[ids.NodeID]float64), make(map[ids.NodeID]float64)
	for _, group := range groups {
		candidates := after.GetCandidates(group)
		for _, survivor := range candidates[:placement.CopyCount-1] {
			held[survivor.ID] += 1 / float64(len(groups))
		}
		for _, fallback := range candidates[placement.CopyCount:] {
			received[fallback.ID] += 1 / float64(len(groups)*(len(candidates)-placement.CopyCount))
		}
	}
	return slices.Max(slices.Collect(maps.Values(received))), slices.Max(slices.Collect(maps.Values(held)))
}

func (f *fixture) refreshMap() *placement.Map {
	clusterMap, err := f.clients[0].Control.RefreshMap(f.t.Context())
	require.NoError(f.t, err)
	return clusterMap
}

func (f *fixture) putBlocksOfGroups(groups []placement.Group, blockCount int) {
	f.runParallel(blockCount, 32, func(ctx context.Context, index int) error {
		data := make([]byte, repairedBlockBytes)
		for number := uint64(index) << 32; ; number++ {
			binary.BigEndian.PutUint64(data, number)
			if hash := block.Sum(data); slices.Contains(groups, placement.GetGroup(hash)) {
				return f.clients[0].Blocks.Put(ctx, hash, data, 1)
			}
		}
	})
}

// waitForCopyCount waits until upCount nodes are up, and hold copyCount blocks of which none is degraded.
func (f *fixture) waitForCopyCount(copyCount, upCount int) {
	f.waitForStatus(func(status *controlpb.Status) bool {
		var storedCount, degradedCount uint64
		for _, node := range status.StorageNodes {
			if controlpb.CountUp([]*controlpb.NodeStatus{node}) == 1 {
				storedCount += node.Report.GetBlockCount()
				degradedCount += node.Report.GetDegradedBlockCount()
			}
		}
		return controlpb.CountUp(status.StorageNodes) == upCount && int(storedCount) == copyCount && degradedCount == 0
	})
}

// watchCounter returns a function that reads by how much a metric of each storage node has risen since.
func (f *fixture) watchCounter(name string, nodes []localcluster.Node) func() []float64 {
	pattern := regexp.MustCompile(`(?m)^vulcan_storage_` + name + ` (\S+)$`)
	initial := make([]float64, len(nodes))
	readIncreases := func() (increases []float64) {
		for index, node := range nodes {
			match := pattern.FindStringSubmatch(testcluster.ScrapeMetrics(f.t, node))
			require.NotNil(f.t, match, "%s has no metric %s", node.Name, name)
			value, err := strconv.ParseFloat(match[1], 64)
			require.NoError(f.t, err)
			increases = append(increases, value-initial[index])
		}
		return increases
	}
	initial = readIncreases()
	return readIncreases
}
