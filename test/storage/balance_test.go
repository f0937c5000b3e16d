package storage

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// The four small nodes have half of the capacity, and hashing gives them 55% of the copies.
func TestFillingClusterMovesBlocksOffOverloadedNodes(t *testing.T) {
	cluster := testcluster.Start(t,
		testcluster.Options{MetaCount: 1, StorageCount: 6, Configure: func(node localcluster.Node, file *config.File) {
			if file.Storage.Capacity.Bytes = 32 << 20; node.Name >= "storage4" {
				file.Storage.Capacity.Bytes *= 2
			}
		}})
	f := &fixture{
		Cluster: cluster, t: t, client: cluster.Connect(t), nodes: cluster.ListNodes(localcluster.RoleStorage),
	}
	for seed := range 1000 {
		f.addFile(storagetest.MakeBlock(seed, 52_000))
	}
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		require.Less(attempt,
			sumMetric(attempt, "vulcan_storage_blocks", f.nodes[:4]...)/float64(3*len(f.files)), 0.535)
	}, waitTimeout, pollInterval)
	f.waitForThreeCopies(f.nodes...)
}
