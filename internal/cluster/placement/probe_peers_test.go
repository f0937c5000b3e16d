package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
)

func TestEveryNodeHasFewProbePeersInSeveralDomains(t *testing.T) {
	record := placementtest.NewRecord(slices.Repeat([]string{"unused"}, 200)...)
	for index, node := range record.StorageNodes {
		node.FailureDomain, node.Down = fmt.Sprint("rack", index/15), index < 15
	}
	clusterMap := placementtest.NewMap(t, record)
	for _, node := range clusterMap.GetStorageNodes() {
		peers, domains := clusterMap.ListProbePeers(node.ID), make(map[string]bool)
		for _, peer := range peers {
			require.False(t, peer.SharesDomain(node))
			if !peer.Down {
				domains[peer.FailureDomain] = true
			}
		}
		require.Contains(t, clusterMap.ListProbePeers(peers[0].ID), node)
		require.GreaterOrEqual(t, len(domains), 3)
		require.LessOrEqual(t, len(peers), 12)
	}
}
