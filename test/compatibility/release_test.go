// Package compatibility checks that this build opens the data of every release.
//
// testdata/VERSION.zip holds the data directories that the release wrote. Never
// rewrite one. To add the current release, run
//
//	go test ./test/compatibility -write-fixture
package compatibility

import (
	"archive/zip"
	"flag"
	"os"
	"path/filepath"
	"slices"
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
func createCluster(t *testing.T) *testcluster.Cluster {
	tier := localcluster.Tier{Count: 3, Hosts: []string{"127.86.0.1"}}
	return testcluster.Create(t,
		localcluster.Spec{Meta: tier, Storage: tier, Configure: func(_ localcluster.Node, file *config.File) {
			file.MetricsAddress = ""
			file.Meta.Retention = &config.Duration{Duration: 100 * 365 * 24 * time.Hour}
		}})
}

func TestDataOfEveryReleaseOpensWhole(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	newPath := filepath.Join(t.TempDir(), "unreleased.zip")
	if *shouldWriteFixture {
		newPath = filepath.Join("testdata", version.Release+".zip")
	}
	require.True(t, t.Run("write", func(t *testing.T) { writeFixture(t, newPath) }))
	for _, path := range append(paths, newPath) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			cluster := createCluster(t)
			require.NoError(t, os.CopyFS(filepath.Join(cluster.Directory, "data"), archive))
			cluster.StartStoppedNodes()
			cluster.RequireCommand("gc", "run")
			cluster.RequireCommand("fsck")
			for _, root := range []string{flushedRoot, loggedRoot} {
				verifyTree(t, cluster.Connect(t), root)
				if !slices.Contains(fixturesWithoutSecondTree, filepath.Base(path)) {
					verifySecondTree(t, cluster.Connect(t), root+secondTreeSuffix)
				}
			}
		})
	}
}

// One tree is written before a clean stop, and one before a crash, so that the
// fixture has both database files and logs to replay.
const flushedRoot, loggedRoot = "/flushed", "/logged"

func writeFixture(t *testing.T, path string) {
	cluster := createCluster(t)
	cluster.StartStoppedNodes()
	writer := cluster.Connect(t)
	writeTree(t, writer, flushedRoot)
	writeSecondTree(t, cluster, flushedRoot+secondTreeSuffix)
	cluster.RequireCommand("gc", "run")
	require.NoError(t, cluster.Down(cluster.Nodes))
	cluster.StartStoppedNodes()
	writeTree(t, writer, loggedRoot)
	writeSecondTree(t, cluster, loggedRoot+secondTreeSuffix)
	require.NoError(t, writer.Close())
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
