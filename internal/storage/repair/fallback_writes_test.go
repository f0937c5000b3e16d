package repair

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func TestFallbackWriteIsPendingUntilItsBlockIsInThreeDomains(t *testing.T) {
	_, candidates := newSharedDomainCluster(t)
	holder, later := candidates[3], storagetest.MakeBlock(2, 1000)
	putCopies(later, 1, holder)
	isSpread, duringCheck := make(map[block.Hash]bool), func() {}
	holder.options.CheckSpread = func(
		_ context.Context, _ *placement.Node, hashes []block.Hash, _ []ids.Epoch,
	) (results []bool) {
		duringCheck()
		for _, hash := range hashes {
			results = append(results, isSpread[hash])
		}
		return results
	}
	runCheck := func() [2]uint64 {
		holder.checkFallbackWrites(t.Context())
		writeCount, spreadCount := holder.GetFallbackWriteCounts()
		return [2]uint64{writeCount, spreadCount}
	}
	holder.ObserveWrite(targetGroup)
	holder.fallbackWrites.addWrite(placement.GetGroup(later.Hash))
	holder.ObserveWrite(targetGroup)
	require.Equal(t, [2]uint64{3, 0}, runCheck())

	isSpread[target.Hash] = true
	require.Equal(t, [2]uint64{3, 1}, runCheck())

	holder.garbage = map[block.Hash]bool{later.Hash: true}
	duringCheck = func() { holder.ObserveWrite(targetGroup) }
	require.Equal(t, [2]uint64{4, 3}, runCheck())
	duringCheck = func() {}
	require.Equal(t, [2]uint64{4, 4}, runCheck())
}

func TestBlockInTwoDomainsGoesToTheNextCandidateOfAFullOwner(t *testing.T) {
	cluster := newTestCluster(t, 6)
	record := cluster.record.CloneVT()
	for index, node := range record.StorageNodes {
		node.FailureDomain = []string{"a", "b", "c"}[index%3]
		node.Weights[0].FailureDomain = node.FailureDomain
	}
	cluster.setMap(record, cluster.nodes...)
	candidates := cluster.getCandidates(target)
	getRackPeer := func(node *testNode) *testNode { return cluster.nodes[(node.options.NodeID+2)%6] }
	holder, fullOwner := getRackPeer(candidates[0]), candidates[2]
	putCopies(target, 1, candidates[0], candidates[1], holder)
	fullOwner.fillStore()
	holder.runOnePass()
	cluster.requireCopies(target, 1, candidates[0], candidates[1], holder, getRackPeer(fullOwner))
	require.Zero(t, holder.GetStatus().DegradedCount)
}
