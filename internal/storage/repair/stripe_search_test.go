package repair

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// A restored map, and one that became clean while the nodes were out, lack the layout that placed the fragments.
func TestB3FragmentsOutsideEveryLayoutAreReadAndMoved(t *testing.T) {
	for name, strayCount := range map[string]int{"four": 4, "all": 11} {
		t.Run(name, func(t *testing.T) {
			runCodingCluster(t, 22, func(t *testing.T, cluster *codingCluster) {
				cluster.convertAll()
				strays := cluster.getStripe()[:strayCount]
				for _, node := range strays {
					cluster.setWeight(node, 0)
				}
				cluster.editMap(func(record *controlpb.ClusterMap) { record.CleanVersion = record.Version },
					cluster.nodes...)
				require.NoError(t, cluster.readRange(0, len(coldBlock.Data)))
				cluster.repairAll()
				cluster.requireRecords(0, 11)
				require.False(t, slices.ContainsFunc(strays, func(node *codingNode) bool {
					return node.getFragmentMask(coldBlock.Hash) != 0
				}))
			})
		})
	}
}
