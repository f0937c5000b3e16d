package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// The third tree has a snapshot, a mirror and a seal, and its writer splits the shards. Like the
// others, it must not change once a release has written it.
const (
	thirdTreeSuffix = "-3"
	// A fixture with the third tree began with initialShardCount shards, and has grownShardCount.
	initialShardCount, grownShardCount = 12, 14
	sealedDirectoryCount               = 20
)

var fixturesWithoutThirdTree = slices.Concat(fixturesWithoutSecondTree, []string{
	"0.3.0", "0.4.0", "0.5.0-format3", "0.5.0", "0.6.0-format5", "0.6.0-format6",
})

// listMirrorArguments selects a target and its key inside the fixture.
func listMirrorArguments(cluster *testcluster.Cluster) []string {
	directory := filepath.Join(cluster.Directory, "data")
	return []string{filepath.Join(directory, "mirror"), "--key-file", filepath.Join(directory, "mirror.key")}
}

func writeThirdTree(t *testing.T, cluster *testcluster.Cluster, root string, shardCount int) {
	ctx, writer := t.Context(), cluster.Connect(t)
	for index := range sealedDirectoryCount {
		directory := fmt.Sprint(root, "/sealed/", index)
		require.NoError(t, writer.MkdirAll(ctx, directory, 0o755))
		require.NoError(t, writer.WriteFile(ctx, directory+"/file", []byte(directory), 0o644))
	}
	require.NoError(t, writer.WriteFile(ctx, root+"/changed", []byte("before "+root), 0o644))
	cluster.RequireCommand("snapshot", "create", root, "first")
	cluster.RequireCommand(append([]string{"mirror", "push", root}, listMirrorArguments(cluster)...)...)
	require.NoError(t, writer.WriteFile(ctx, root+"/changed", []byte("after"), 0o644))
	require.NoError(t, writer.Close())
	cluster.RequireCommand("seal", root+"/sealed")
	cluster.RequireCommand("shard", "grow", "--count", fmt.Sprint(shardCount))
}

func verifyThirdTree(t *testing.T, cluster *testcluster.Cluster, root string) {
	ctx, reader := t.Context(), cluster.Connect(t)
	snapshotCopy, mirrorCopy := root+"-snapshot", root+"-mirror"
	cluster.RequireCommand("snapshot", "restore", root, "first", "--to", snapshotCopy)
	cluster.RequireCommand(slices.Concat(
		[]string{"mirror", "restore"}, listMirrorArguments(cluster), []string{mirrorCopy, "--path", root})...)
	for directory, expected := range map[string]string{
		root: "after", snapshotCopy: "before " + root, mirrorCopy: "before " + root,
	} {
		requireFileContents(t, reader, directory+"/changed", []byte(expected))
		for index := range sealedDirectoryCount {
			name := fmt.Sprint("/sealed/", index)
			requireFileContents(t, reader, directory+name+"/file", []byte(root+name))
		}
	}
	_, err := reader.OpenFile(ctx, root+"/sealed/0/file", os.O_WRONLY, 0)
	require.ErrorIs(t, err, syscall.EPERM)
	cluster.RequireCommand("unseal", root+"/sealed")
	require.NoError(t, reader.RemoveAll(ctx, root+"/sealed"))
}
