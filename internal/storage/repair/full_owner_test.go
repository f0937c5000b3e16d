package repair

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
)

// The fragment was rebuilt outside the stripe while its owner was out, and the owner has returned full.
func TestFragmentThatWaitsForAFullOwnerEndsTheRepair(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		stripe, key := cluster.getStripe(), fragment.MakeKey(coldBlock.Hash, 0)
		holder := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *codingNode) bool {
			return !slices.Contains(stripe, node)
		})]
		stored, err := stripe[0].store.Read(t.Context(), key, 0, 0)
		require.NoError(t, err)
		_, err = holder.store.PutFragment(key, stored, coldStamp)
		require.NoError(t, err)
		weight := cluster.record.StorageNodes[stripe[0].options.NodeID-1].Weights[0].Weight
		cluster.setWeight(stripe[0], 0)
		cluster.setWeight(stripe[0], weight, cluster.nodes...)
		stripe[0].deleteAll()
		stripe[0].usedPercent.Store(100)

		stripe[0].isKilled.Store(true)
		holder.runOnePass()
		require.Zero(t, holder.GetStatus().SettledVersion, "the owner may have space")

		stripe[0].isKilled.Store(false)
		holder.runOnePass()
		cluster.requireRecords(0, fragment.Count)
		require.Zero(t, holder.GetStatus().DegradedCount)
		require.Zero(t, holder.GetStatus().CleanVersion, "readers need the older layout")
		require.EqualValues(t, cluster.record.Version, holder.GetStatus().SettledVersion)

		stripe[0].usedPercent.Store(0)
		holder.runOnePass()
		require.EqualValues(t, cluster.record.Version, holder.GetStatus().CleanVersion)
	})
}
