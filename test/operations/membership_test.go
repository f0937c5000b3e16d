package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/tools/fsck"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestStorageNodesAreAddedDrainedAndRemovedUnderLoad(t *testing.T) {
	f := startFixture(t, 3)
	writeFiles(t, f.Connect(t), "/before", 100)
	require.Contains(t, f.RunCommand("node", "drain", "storage0").Stderr, "add a node first")
	stopWriter := f.startWriter("/during")
	f.growCluster(3, 6)
	require.Contains(t, f.RunCommand("node", "remove", "storage0").Stderr, "still holds data")
	for _, name := range []string{"storage0", "storage1", "storage2"} {
		f.RequireCommand("node", "drain", name, "--wait")
		f.RequireCommand("node", "remove", name)
		f.destroyNodes(f.getNode(name))
	}
	writtenCount := stopWriter()
	f.requireHealthy()
	f.requireFiles("/before", 100)
	f.requireFiles("/during", writtenCount)
}

func TestDeadStorageNodesAreReplacedByRepair(t *testing.T) {
	f := startFixture(t, 6)
	writeFiles(t, f.Connect(t), "/data", 100)
	f.destroyNodes(f.ListNodes(localcluster.RoleStorage)[:2])
	f.waitUntil("the nodes are down", func() bool { return !f.listNodes()["storage0"].Up })
	f.requireHealthy()
	require.Contains(t, f.RequireCommand("status"), "other nodes own their blocks")
	f.waitUntil("a dead node can be removed", func() bool {
		return f.RunCommand("node", "remove", "storage0").ExitCode == 0
	})

	// Both return with empty disks: one as a new node, and one under its old id.
	f.StartStoppedNodes()
	f.requireHealthy()
	f.waitUntil("surplus copies are dropped", func() bool { return f.countBlockCopies() == 300 })
	require.Positive(t, f.listNodes()["storage0"].Blocks)
	f.requireFiles("/data", 100)
}

func TestMetadataNodesAreAddedDrainedAndReplacedUnderLoad(t *testing.T) {
	f := startFixture(t, 3)
	require.Contains(t, f.RunCommand("node", "drain", "meta0").Stderr, "add a node first")
	stopWriter := f.startWriter("/data")
	f.growCluster(4, 3)
	f.waitUntil("the new node has its share", func() bool { return f.listNodes()["meta3"].Replicas >= 9 })
	f.RequireCommand("node", "drain", "meta0", "--wait")
	f.RequireCommand("node", "remove", "meta0")
	f.destroyNodes(f.getNode("meta0"))
	f.requireHealthy()

	f.destroyNodes(f.getNode("meta1"))
	f.growCluster(5, 3)
	f.RequireCommand("node", "remove", "meta1", "--force")
	f.requireHealthy()
	require.Equal(t, 13, f.listNodes()["meta4"].Replicas)

	// A node that is removed while it runs transfers the leadership of its groups.
	f.growCluster(6, 3)
	f.RequireCommand("node", "remove", "meta3", "--force")
	f.requireHealthy()
	require.Equal(t, 13, f.listNodes()["meta5"].Replicas)
	f.requireFiles("/data", stopWriter())
	f.collectGarbage()
}

func TestFsckNamesDegradedAndLostFiles(t *testing.T) {
	f := startFixture(t, 3)
	writeFiles(t, f.Connect(t), "/data", 1)
	requireDamage := func(expected fsck.Kind) {
		result := f.RunCommand("fsck", "--json")
		require.Equal(t, exitUnhealthy, result.ExitCode)
		problems := decodeOutput[fsck.Report](t, result.Stdout).Problems
		require.Len(t, problems, 1)
		require.Equal(t, expected, problems[0].Kind)
		require.Equal(t, "/data/0", problems[0].Path)
		f.waitUntil("status is unhealthy", func() bool {
			return f.RunCommand("status", "--wait", "0s").ExitCode == exitUnhealthy
		})
	}
	f.destroyNodes(f.getNode("storage0"))
	requireDamage(fsck.KindDegraded)
	f.destroyNodes(f.ListNodes(localcluster.RoleStorage))
	f.StartStoppedNodes()
	f.collectGarbage()
	requireDamage(fsck.KindLost)
}
