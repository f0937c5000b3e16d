package storage

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestCopiesOnFallbackCandidatesAreNotReportedAsMissing(t *testing.T) {
	f := startFixture(t, 6, func(file *config.File) {
		file.Meta.StorageDownTimeout.Duration, file.Meta.StorageOutTimeout.Duration = 2*time.Second, time.Hour
	})
	require.NoError(t, f.KillNodes(f.nodes[:2]))
	f.addFiles(40)
	require.GreaterOrEqual(t, int(sumMetric(t, "vulcan_storage_blocks", f.nodes[2:]...)), 3*len(f.files))
	// An idle node starts a pass within 2 s of a put that skipped an owner.
	for start := time.Now(); time.Since(start) < 4*time.Second; time.Sleep(pollInterval) {
		require.NotContains(t, f.RunCommand("status").Stdout, "missing")
	}
	require.Eventually(t, func() bool {
		result := f.RunCommand("status")
		return result.ExitCode != 0 && strings.Contains(result.Stdout, "storage nodes are down")
	}, waitTimeout, pollInterval)
}

// addFilesByOwner saves count files of 200 kB that node owns, or does not own.
func (f *fixture) addFilesByOwner(count int, node localcluster.Node, isOwned bool) {
	file, endpoint := f.NewAdminEndpoint(f.t)
	clusterMap, err := controlclient.New(controlclient.Options{
		MetaAddresses: file.MetaAddresses, Endpoint: endpoint,
	}).RefreshMap(f.t.Context())
	require.NoError(f.t, err)
	for seed := 0; count > 0; seed++ {
		added := storagetest.MakeBlock(seed, 200_000)
		owners := clusterMap.GetOwners(placement.GetGroup(added.Hash))
		if slices.ContainsFunc(owners, func(owner *placement.Node) bool { return owner.Name == node.Name }) == isOwned {
			f.addFile(added)
			count--
		}
	}
}

func TestLostCopiesAreRestoredPastAFullOwner(t *testing.T) {
	f := startFixture(t, 8, func(file *config.File) {
		file.Storage.Capacity.Bytes = 16 << 20
		file.Meta.StorageDownTimeout.Duration, file.Meta.StorageOutTimeout.Duration = 2*time.Second, 3*time.Second
	})
	fullNode := f.nodes[1]
	f.addFilesByOwner(70, fullNode, true)
	f.addFilesByOwner(40, fullNode, false)
	require.NoError(t, f.KillNodes(f.nodes[:1]))
	require.EventuallyWithT(t, f.requireHealthy, waitTimeout, pollInterval)

	// The audit of the full node finds the blocks that it lacks.
	f.RequireCommand("gc", "run")
	require.EventuallyWithT(t, f.requireHealthy, waitTimeout, pollInterval)
	require.Regexp(t, "storage nodes are full.*"+fullNode.Name, f.RunCommand("status").Stdout)
	require.NoError(t, f.KillNodes(f.nodes[2:4]))
	f.requireFiles()
}
