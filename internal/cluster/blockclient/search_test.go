package blockclient

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

func TestB3GetFindsBlockOutsideEveryLayout(t *testing.T) {
	cluster := newFakeCluster(t, placement.CandidateCount+2, longTimeout)
	data, whole := makeBlock(1, 100)
	candidates := cluster.listCandidates(whole.Hash)
	stray := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *fakeNode) bool {
		return !slices.Contains(candidates, node)
	})]
	stray.update(func() { stray.blocks[whole.Hash] = data })
	actual, err := cluster.client.Get(t.Context(), whole)
	require.NoError(t, err)
	require.Equal(t, data, actual)
}
