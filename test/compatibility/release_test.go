// Package compatibility checks that this build opens the data and the backups of every release.
//
// testdata/VERSION.zip holds the data directories that the release wrote, and VERSION.backup is
// its backup of them. There is one backup for each format. Never rewrite these files.
// To add the current release, run
//
//	go test ./test/compatibility -write-fixture
package compatibility

import (
	"archive/zip"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

var shouldWriteFixture = flag.Bool("write-fixture", false, "add the data of this release to testdata")

// createCluster returns a stopped cluster whose nodes always have the same names
// and addresses, which the stored cluster map contains. Its keys are new.
func createCluster(t *testing.T, shardCount uint16) *testcluster.Cluster {
	tier := localcluster.Tier{Count: 3, Hosts: []string{"127.86.0.1"}}
	return testcluster.Create(t,
		localcluster.Spec{Meta: tier, Storage: tier, Configure: func(_ localcluster.Node, file *config.File) {
			file.MetricsAddress = ""
			file.Meta.ShardCount = shardCount
			file.Meta.Retention = &config.Duration{Duration: 100 * 365 * 24 * time.Hour}
		}})
}

// A fixture is the path of a release's files, without their extension.
type fixture string

func (f fixture) hasThirdTree() bool {
	return !slices.Contains(fixturesWithoutThirdTree, filepath.Base(string(f)))
}

// extractData returns a stopped cluster with the data directories of f.
func (f fixture) extractData(t *testing.T) *testcluster.Cluster {
	archive, err := zip.OpenReader(string(f) + ".zip")
	require.NoError(t, err)
	defer archive.Close()
	shardCount := uint16(initialShardCount)
	if f.hasThirdTree() {
		shardCount = grownShardCount
	}
	cluster := createCluster(t, shardCount)
	require.NoError(t, os.CopyFS(filepath.Join(cluster.Directory, "data"), archive))
	return cluster
}

// verifyTrees starts the stopped nodes of cluster, and checks all that f has.
func (f fixture) verifyTrees(t *testing.T, cluster *testcluster.Cluster) {
	cluster.StartStoppedNodes()
	cluster.RequireCommand("gc", "run")
	cluster.RequireCommand("fsck")
	for _, root := range []string{flushedRoot, loggedRoot} {
		verifyTree(t, cluster.Connect(t), root)
		if !slices.Contains(fixturesWithoutSecondTree, filepath.Base(string(f))) {
			verifySecondTree(t, cluster.Connect(t), root+secondTreeSuffix)
		}
		if f.hasThirdTree() {
			verifyThirdTree(t, cluster, root+thirdTreeSuffix)
		}
	}
}

// verifyBackup restores the backup of f into empty metadata nodes, beside its storage nodes.
func (f fixture) verifyBackup(t *testing.T) {
	cluster := f.extractData(t)
	for _, node := range cluster.ListNodes(localcluster.RoleMeta) {
		require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(node)))
		require.NoError(t, cluster.StartNode(node))
	}
	cluster.RequireCommand("backup", "restore", string(f)+".backup")
	f.verifyTrees(t, cluster)
}

// writeBackup adds the backup file to f, whose data stays unchanged.
func (f fixture) writeBackup(t *testing.T) {
	cluster := f.extractData(t)
	cluster.StartStoppedNodes()
	cluster.RequireCommand("backup", "create", string(f)+".backup")
}

// All clusters have the same addresses, so the subtests run in turn.
func TestDataAndBackupsOfEveryReleaseOpenWhole(t *testing.T) {
	listFixtures := func(extension string) (fixtures []fixture) {
		paths, err := filepath.Glob("testdata/*" + extension)
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			fixtures = append(fixtures, fixture(strings.TrimSuffix(path, extension)))
		}
		return fixtures
	}
	dataFixtures, backupFixtures := listFixtures(".zip"), listFixtures(".backup")
	current := fixture(filepath.Join(t.TempDir(), "unreleased"))
	if *shouldWriteFixture {
		current = fixture(filepath.Join("testdata", version.Release))
	}
	require.True(t, t.Run("write data", func(t *testing.T) { writeFixture(t, string(current)+".zip") }))
	require.True(t, t.Run("write backup", current.writeBackup))
	for _, f := range append(dataFixtures, current) {
		t.Run(filepath.Base(string(f))+".zip", func(t *testing.T) { f.verifyTrees(t, f.extractData(t)) })
	}
	for _, f := range append(backupFixtures, current) {
		t.Run(filepath.Base(string(f))+".backup", f.verifyBackup)
	}
}

// One tree is written before a clean stop, and one before a crash, so that the
// fixture has both database files and logs to replay.
const flushedRoot, loggedRoot = "/flushed", "/logged"

func writeFixture(t *testing.T, path string) {
	cluster := createCluster(t, initialShardCount)
	cluster.StartStoppedNodes()
	writer := cluster.Connect(t)
	writeTree(t, writer, flushedRoot)
	writeSecondTree(t, cluster, flushedRoot+secondTreeSuffix)
	writeThirdTree(t, cluster, flushedRoot+thirdTreeSuffix, grownShardCount-1)
	cluster.RequireCommand("gc", "run")
	require.NoError(t, cluster.Down(cluster.Nodes))
	cluster.StartStoppedNodes()
	writeTree(t, writer, loggedRoot)
	writeSecondTree(t, cluster, loggedRoot+secondTreeSuffix)
	require.NoError(t, writer.Close())
	writeThirdTree(t, cluster, loggedRoot+thirdTreeSuffix, grownShardCount)
	require.NoError(t, cluster.KillNodes(cluster.Nodes))

	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(filepath.Join(cluster.Directory, "data"))))
	require.NoError(t, archive.Close())
	info, err := file.Stat()
	require.NoError(t, err)
	require.NoError(t, file.Close())
	t.Logf("%s has %d bytes", path, info.Size())
}
