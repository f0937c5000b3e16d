package txn_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
)

var seedCount = flag.Uint64("seeds", 150, "number of seeds of each linearizability test")

func TestNamespaceIsLinearizable(t *testing.T) {
	checkRandomHistories(t, func(workload *namespacetest.Workload, client *namespacetest.PartitionClient) {
		_ = workload.RunOperation(client.DriverCaller)
	})
}

func TestSplitDirectoriesAreLinearizable(t *testing.T) {
	checkRandomHistories(t, func(workload *namespacetest.Workload, client *namespacetest.PartitionClient) {
		_, _ = workload.RunOperationWithSplits(client)
	})
}

// checkRandomHistories leaves the errors of the operations to CheckHistory.
func checkRandomHistories(t *testing.T, runOperation func(*namespacetest.Workload, *namespacetest.PartitionClient)) {
	const clientCount, operationCount = 4, 60
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			cluster := namespacetest.NewCluster(t, 1+int(seed%4), seed)
			workload, activeCount := namespacetest.NewWorkload(cluster.Random), clientCount
			for range clientCount {
				client := namespacetest.NewPartitionClient(cluster.NewClient())
				cluster.Go(func() {
					for range operationCount {
						runOperation(workload, client)
					}
					activeCount--
				})
			}
			if seed%3 != 0 {
				cluster.FaultProbability = 0.03
				cluster.Go(func() {
					for activeCount > 0 {
						injectShardFault(cluster)
					}
				})
			}
			cluster.Run()
			cluster.CheckStructure()
			require.NoError(t, workload.CheckHistory())
		})
	}
}

// injectShardFault yields, and sometimes changes a leader or runs its recovery.
func injectShardFault(cluster *namespacetest.Cluster) {
	shard := cluster.Shards[cluster.Random.IntN(len(cluster.Shards))]
	switch cluster.Yield(); cluster.Random.IntN(40) {
	case 0:
		shard.ChangeLeader()
	case 1, 2, 3, 4:
		_ = shard.Driver.Recover(cluster.T.Context())
	}
}
