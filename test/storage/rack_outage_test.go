package storage

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// Both forms take about 40% of the space of nodes with unequal capacities.
func TestRackOutageFailsNoCallWithCopiesOrStripes(t *testing.T) {
	for name, test := range map[string]struct {
		recordCount, cloneCount int
		fillsCluster            bool
	}{
		"copies": {recordCount: placement.CopyCount, cloneCount: 50},
		// The clone of a stripe that lacks a rack needs three copies, like a new file.
		"stripes":               {recordCount: fragment.Count, cloneCount: 5},
		"clones of all stripes": {recordCount: fragment.Count, cloneCount: 110, fillsCluster: true},
	} {
		t.Run(name, func(t *testing.T) {
			assignRack, nodeCount := localcluster.AssignRacks(4), 0
			cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 12, Configure: func(
				node localcluster.Node, file *config.File,
			) {
				assignRack(node, file)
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
			if test.recordCount == fragment.Count {
				f.RequireCommand("coding", "enable", "--accept-one-domain", "--after", "0s")
				for range 2 {
					f.RequireCommand("coding", "status", "--wait", "3m")
					addFiles(30)
				}
				f.RequireCommand("coding", "status", "--wait", "3m")
			}
			f.waitForRecords(test.recordCount, f.nodes...)

			// A forced removal takes the weight away like the out timeout, which a loaded machine would also trigger.
			rack := []localcluster.Node{f.nodes[0], f.nodes[4], f.nodes[8]}
			require.NoError(t, f.KillNodes(rack))
			for _, node := range rack {
				f.RequireCommand("node", "remove", node.Name, "--force")
			}
			cloneFiles := func(ctx context.Context) (err error) {
				for index := 0; index < test.cloneCount && err == nil; index++ {
					_, err = f.client.Clone(ctx, getFilePath(f.files[index]), fmt.Sprint("/copy", index))
				}
				return err
			}
			if test.fillsCluster {
				err := cloneFiles(t.Context())
				knownbug.ExpectFailure(t, "coding-3", errors.Is(err, syscall.ENOSPC),
					fmt.Sprint("the clones lack space for their copies: ", err))
				require.ErrorContains(t, err, "lacks fragments", "the clones have filled the cluster")
				addFiles(2)
				f.requireFiles()
				return
			}
			require.NoError(t, cloneFiles(t.Context()))
			addFiles(5)
			f.requireFiles()
			for _, node := range rack {
				f.RequireCommand("node", "resume", node.Name)
			}
			f.StartStoppedNodes()
			f.RequireCommand("status", "--wait", "3m")
			f.RequireCommand("fsck")
		})
	}
}
