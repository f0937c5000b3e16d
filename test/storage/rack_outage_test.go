package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// Both forms take about 40% of the space of nodes with unequal capacities.
func TestRackOutageFailsNoCallWithCopiesOrStripes(t *testing.T) {
	for name, recordCount := range map[string]int{"copies": placement.CopyCount, "stripes": fragment.Count} {
		t.Run(name, func(t *testing.T) {
			assignRack, nodeCount := localcluster.AssignRacks(4), 0
			cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 12, Configure: func(
				node localcluster.Node, file *config.File,
			) {
				assignRack(node, file)
				shortenTimeouts(file)
				nodeCount++
				file.Storage.Capacity.Bytes = int64(40+4*(nodeCount%3)) << 20
			}})
			f := &fixture{
				Cluster: cluster, t: t, client: cluster.Connect(t), nodes: cluster.ListNodes(localcluster.RoleStorage),
			}
			addFiles := func(count int) {
				for range count {
					f.addFile(storagetest.MakeBlock(len(f.files), 2*fragment.MinBlockLength))
				}
			}
			addFiles(50)
			if recordCount == fragment.Count {
				f.RequireCommand("coding", "enable", "--accept-one-domain", "--after", "0s")
				for range 2 {
					f.RequireCommand("coding", "status", "--wait", "1m")
					addFiles(30)
				}
				f.RequireCommand("coding", "status", "--wait", "1m")
			}
			f.waitForRecords(recordCount, f.nodes...)

			require.NoError(t, f.KillNodes(slices.Concat(f.nodes[:1], f.nodes[4:5], f.nodes[8:9])))
			f.waitForStatus("storage nodes are (out|down, and other nodes)")
			for index, file := range f.files {
				_, err := f.client.Clone(t.Context(), getFilePath(file), fmt.Sprint("/copy", index))
				require.NoError(t, err)
			}
			addFiles(5)
			f.requireFiles()
			f.StartStoppedNodes()
			f.RequireCommand("status", "--wait", "1m")
			f.RequireCommand("fsck")
		})
	}
}
