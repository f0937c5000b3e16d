package posix

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const day = 24 * time.Hour

// startClockCluster returns a cluster whose history has the deleted file /deleted.
func startClockCluster(t *testing.T) (cluster *testcluster.Cluster, mountPaths []string) {
	t.Parallel()
	cluster = testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2})
	mountPaths = cluster.ListMountPaths(cluster.Nodes)
	saveFile(t, mountPaths[0]+"/deleted", "deleted by mistake")
	require.NoError(t, os.Remove(mountPaths[0]+"/deleted"))
	return cluster, mountPaths
}

// requireCorrectTimes checks the timestamps that each mount and most shards write, and that history has survived.
func requireCorrectTimes(t *testing.T, cluster *testcluster.Cluster, mountPaths []string) {
	const directoryCount, tolerance = 24, 2 * time.Second
	for index := range directoryCount {
		start := time.Now().Add(-tolerance)
		directory, err := os.MkdirTemp(mountPaths[index%len(mountPaths)], "")
		require.NoError(t, err)
		saveFile(t, directory+"/file", "content")
		for _, path := range []string{directory, directory + "/file"} {
			status := statPath(t, path)
			require.WithinRange(t, time.Unix(status.Mtim.Unix()), start, time.Now().Add(tolerance), path)
			require.WithinRange(t, time.Unix(status.Ctim.Unix()), start, time.Now().Add(tolerance), path)
		}
	}
	cluster.RequireCommand("backup", "create", filepath.Join(t.TempDir(), "backup"))
	cluster.RequireCommand("gc", "run")
	cluster.RequireCommand("restore", "/deleted")
	require.Equal(t, "deleted by mistake", loadFile(t, mountPaths[0]+"/deleted"))
}

func waitForWrongClocks(t *testing.T, cluster *testcluster.Cluster, expected ...localcluster.Node) {
	waitUntil(t, "the status names exactly the wrong clocks", func() bool {
		_, list, _ := strings.Cut(cluster.RunCommand("status").Stdout, "clocks differ from the cluster time:")
		list, _, _ = strings.Cut(list, "\n")
		for _, node := range expected {
			if !strings.Contains(list, node.Name+" (") {
				return false
			}
		}
		return strings.Count(list, "ahead)")+strings.Count(list, "behind)") == len(expected)
	})
}

func TestWallClockStepsAffectNothing(t *testing.T) {
	cluster, mountPaths := startClockCluster(t)
	var wrongNodes []localcluster.Node
	for role, offset := range map[localcluster.Role]time.Duration{
		localcluster.RoleMeta: 3650 * day, localcluster.RoleStorage: -3650 * day,
		localcluster.RoleMount: 25 * time.Hour,
	} {
		node := cluster.ListNodes(role)[0]
		cluster.SetClockOffset(node, offset)
		wrongNodes = append(wrongNodes, node)
	}
	waitForWrongClocks(t, cluster, wrongNodes...)
	requireCorrectTimes(t, cluster, mountPaths)
	for _, node := range wrongNodes {
		cluster.SetClockOffset(node, 0)
	}
	waitForWrongClocks(t, cluster)
}

func TestStartWithWrongClockAffectsNothing(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{200 * day, -3650 * day} {
		t.Run(offset.String(), func(t *testing.T) {
			cluster, mountPaths := startClockCluster(t)
			meta, mount := cluster.ListNodes(localcluster.RoleMeta)[0], cluster.ListNodes(localcluster.RoleMount)[0]
			credentialsPath := strings.TrimSuffix(cluster.GetConfigPath(meta), ".toml") + ".pem"
			credentials := loadFile(t, credentialsPath)
			require.NoError(t, cluster.Down(cluster.Nodes))
			cluster.SetClockOffset(meta, offset)
			cluster.SetClockOffset(mount, offset)
			cluster.StartStoppedNodes()

			requireCorrectTimes(t, cluster, mountPaths)
			waitForWrongClocks(t, cluster, meta, mount)
			requireSameBytes(t, credentials, loadFile(t, credentialsPath))
		})
	}
}
