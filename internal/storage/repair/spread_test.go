package repair

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func makeBlocksOfOneGroup(blockCount int) (blocks []storagetest.Block) {
	var data [8]byte
	for number := uint64(0); len(blocks) < blockCount; number++ {
		binary.BigEndian.PutUint64(data[:], number)
		if hash := block.Sum(data[:]); placement.GetGroup(hash) == 0 {
			blocks = append(blocks, storagetest.Block{Hash: hash, Data: slices.Clone(data[:])})
		}
	}
	return blocks
}

func TestLargeGroupRegainsThreeCopiesOnAllCandidatesBeforeItsOwnerFetches(t *testing.T) {
	cluster, blocks := newTestCluster(t, 10), makeBlocksOfOneGroup(70)
	candidates := cluster.getCandidates(blocks[0])
	for _, stored := range blocks {
		putCopies(stored, 1, candidates[:2]...)
	}
	for _, holder := range candidates[:2] {
		holder.minSpreadGroupBytes = 1000
		require.NoError(t, holder.planGroups(holder.getMap()))
		urgent := newPass(holder.Repairer, holder.getMap())
		urgent.results = map[placement.Group]*groupResult{0: {}}
		require.NoError(t, urgent.runRound(t.Context(), twoCopiesRound))
		require.Zero(t, urgent.results[0].degradedCount)
	}
	var addedCount int64
	for _, node := range candidates[2:] {
		usage, err := node.store.GetUsage()
		require.NoError(t, err)
		require.LessOrEqual(t, usage.BlockCount, int64(len(blocks)/4))
		addedCount += usage.BlockCount
	}
	require.EqualValues(t, len(blocks), addedCount)

	for _, node := range candidates {
		require.True(t, node.runOnePass())
	}
	for _, stored := range blocks {
		cluster.requireCopies(stored, 1, candidates[:3]...)
	}
}

// The busiest recipient bounds the time for which the blocks of a failed node have two copies.
func TestBusiestRecipientOfA15TBNodeAmong600(t *testing.T) {
	const nodeCount, groupBytes, nodeBytesPerSecond = 600, 3e15 / placement.GroupCount, 4 * 64 << 20
	record := placementtest.NewRecord(make([]string, nodeCount)...)
	for index, node := range record.StorageNodes {
		node.Weights[0].FailureDomain = fmt.Sprint("rack", index%40)
	}
	estimateDuration := func(receivedBytes map[ids.NodeID]float64) time.Duration {
		return time.Duration(slices.Max(slices.Collect(maps.Values(receivedBytes)))/nodeBytesPerSecond) * time.Second
	}
	var direct, spread []time.Duration
	for failedID := 1; failedID <= 21; failedID++ {
		after := placementtest.NewMap(t, placementtest.SetWeight(record, failedID, 0))
		directBytes, spreadBytes := make(map[ids.NodeID]float64), make(map[ids.NodeID]float64)
		for _, group := range placementtest.NewMap(t, record).ListOwnedGroups(ids.NodeID(failedID)) {
			candidates := after.GetCandidates(group)
			directBytes[candidates[placement.CopyCount-1].ID] += groupBytes
			for _, fallback := range candidates[placement.CopyCount:] {
				spreadBytes[fallback.ID] += groupBytes / (placement.CandidateCount - placement.CopyCount)
			}
		}
		direct, spread = append(direct, estimateDuration(directBytes)), append(spread, estimateDuration(spreadBytes))
	}
	slices.Sort(direct)
	slices.Sort(spread)
	t.Logf("median and longest: direct %s, %s; spread %s, %s", direct[10], direct[20], spread[10], spread[20])
	// A recipient that also fetches as an owner has half of its rate left.
	require.Less(t, 2*slices.Max(spread), 30*time.Minute)
}
