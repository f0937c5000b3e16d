package storage

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func shortenTimeouts(file *config.File) {
	file.Meta.StorageDownTimeout.Duration, file.Meta.StorageOutTimeout.Duration = 2*time.Second, 3*time.Second
}

// waitForStatus returns the first output of vulcan status that matches pattern.
func (f *fixture) waitForStatus(pattern string) (output string) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(attempt *assert.CollectT) {
		output = f.RunCommand("status", "--wait", "0s").Stdout
		require.Regexp(attempt, pattern, output)
	}, waitTimeout, pollInterval)
	return output
}

func TestBlocksOfANodeWhoseDiskProbesFailAreCopied(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4, shortenTimeouts)
	f.addFiles(20)
	// One rename makes every later probe fail with ELOOP.
	link := filepath.Join(f.GetDataDirectory(f.nodes[0]), "link")
	require.NoError(t, os.Symlink("PROBE", link))
	require.NoError(t, os.Rename(link, filepath.Join(filepath.Dir(link), "PROBE")))
	f.waitForStatus(f.nodes[0].Name + ` \(its disk fails`)
	f.waitForThreeCopies(f.nodes[1:]...)
}

func TestLastHoldersAreNotRemovedAndSurviveAForcedRemoval(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 6, shortenTimeouts)
	f.addFiles(1)
	file, endpoint := f.NewAdminEndpoint(t)
	control := controlclient.New(controlclient.Options{MetaAddresses: file.MetaAddresses, Endpoint: endpoint})
	clusterMap, err := control.RefreshMap(t.Context())
	require.NoError(t, err)
	owners := clusterMap.GetOwners(placement.GetGroup(f.files[0].Hash))
	holders := slices.DeleteFunc(slices.Clone(f.nodes), func(node localcluster.Node) bool {
		return !slices.ContainsFunc(owners, func(owner *placement.Node) bool { return owner.Name == node.Name })
	})
	f.waitForThreeCopies(holders...)
	f.waitForThreeCopies(f.nodes...)

	require.NoError(t, f.KillNodes(holders))
	require.NotContains(t, f.waitForStatus("no copy on any storage node"), "node remove")
	for _, node := range holders {
		require.Contains(t, f.RunCommand("node", "remove", node.Name).Stderr, "last copy")
		f.RequireCommand("node", "remove", node.Name, "--force")
	}
	for _, node := range holders {
		f.RequireCommand("node", "resume", node.Name)
	}
	f.StartStoppedNodes()
	f.waitForThreeCopies(f.nodes...)
}

func TestSavesContinueWithoutOneOfThreeRacksAndRegainTheirSpread(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 6, Configure: func(node localcluster.Node, file *config.File) {
			racks := map[string]string{"storage0": "a", "storage1": "a", "storage2": "b", "storage3": "b"}
			file.FailureDomain = "rack" + racks[node.Name]
		},
	})
	f := &fixture{
		Cluster: cluster, t: t, client: cluster.Connect(t), nodes: cluster.ListNodes(localcluster.RoleStorage),
	}
	require.NoError(t, f.KillNodes(f.nodes[:2]))
	f.addFiles(20)
	f.waitForStatus("only 2 of the 3 failure domains")

	f.StartStoppedNodes()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		for first := 0; first < len(f.nodes); first += 2 {
			require.EqualValues(attempt, len(f.files),
				sumMetric(attempt, "vulcan_storage_blocks", f.nodes[first:first+2]...))
		}
	}, waitTimeout, pollInterval)
	f.waitForThreeCopies(f.nodes...)
}
