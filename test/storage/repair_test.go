package storage

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestEmptyOldAndDamagedDisksAreRefilled(t *testing.T) {
	f := startFixture(t, 4, nil)
	f.addFiles(20)
	backup := filepath.Join(t.TempDir(), "old")
	f.restartNode(f.nodes[0], func(directory string) { require.NoError(t, os.CopyFS(backup, os.DirFS(directory))) })
	f.addFiles(20)

	for name, change := range map[string]func(directory string){
		"empty disk": func(directory string) { require.NoError(t, os.RemoveAll(directory)) },
		"old disk": func(directory string) {
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.CopyFS(directory, os.DirFS(backup)))
		},
		"lost index": func(directory string) { require.NoError(t, os.RemoveAll(filepath.Join(directory, "index"))) },
		"truncated segments": func(directory string) {
			paths, err := filepath.Glob(filepath.Join(directory, "segments", "*"))
			require.NoError(t, err)
			for _, path := range paths {
				require.NoError(t, os.Truncate(path, 5000))
			}
		},
	} {
		t.Log(name)
		f.restartNode(f.nodes[0], change)
		f.waitForThreeCopies(f.nodes...)
	}
}

func TestBlocksOfTwoDeadNodesAreCopiedAndLaterReturned(t *testing.T) {
	f := startFixture(t, 6, func(file *config.File) {
		file.Meta.StorageDownTimeout.Duration, file.Meta.StorageOutTimeout.Duration = 2*time.Second, 3*time.Second
	})
	f.addFiles(40)
	require.NoError(t, f.KillNodes(f.nodes[:2]))
	f.addFiles(20)
	f.requireFiles()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		require.EqualValues(attempt, 3*len(f.files), sumMetric(attempt, "vulcan_storage_blocks", f.nodes[2:]...))
	}, waitTimeout, pollInterval)

	f.StartStoppedNodes()
	f.waitForThreeCopies(f.nodes...)
}

func TestWritesPastAPausedNodeAreHandedOver(t *testing.T) {
	f := startFixture(t, 4, nil)
	require.NoError(t, f.SignalNode(f.nodes[0], syscall.SIGSTOP))
	f.addFiles(20)
	require.NoError(t, f.SignalNode(f.nodes[0], syscall.SIGCONT))
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		require.Greater(attempt, sumMetric(attempt, "vulcan_storage_blocks", f.nodes[0]), 5.0)
	}, waitTimeout, pollInterval)
	f.waitForThreeCopies(f.nodes...)
}

func TestEveryNodeCanBeReplacedByDraining(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.addFiles(40)
	f.RequireCommand("cluster", "up", "--dir", f.Directory, "--storage", strconv.Itoa(6))
	grown, err := localcluster.Open(f.Directory)
	require.NoError(t, err)
	added := grown.ListNodes(localcluster.RoleStorage)[3:]
	t.Cleanup(func() { require.NoError(t, grown.Down(added)) })
	for _, node := range f.nodes {
		f.RequireCommand("node", "drain", node.Name)
		f.addFiles(4)
	}
	for _, node := range f.nodes {
		f.RequireCommand("node", "drain", node.Name, "--wait")
		require.Zero(t, sumMetric(t, "vulcan_storage_blocks", node))
		f.RequireCommand("node", "remove", node.Name)
	}
	require.NoError(t, f.KillNodes(f.nodes))
	f.waitForThreeCopies(added...)
}

func (f *fixture) waitForFetchedBlocks(count int) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(attempt *assert.CollectT) {
		require.EqualValues(attempt, count,
			sumMetric(attempt, "vulcan_storage_repair_fetched_blocks_total", f.nodes...))
	}, waitTimeout, pollInterval)
}

func TestScrubberRepairsBitFlipsThatNobodyReads(t *testing.T) {
	f := startFixture(t, 3, func(file *config.File) { file.Storage.ScrubPeriod.Duration = time.Second })
	f.addFiles(4)
	for _, node := range f.nodes[:2] {
		for _, file := range f.files {
			storagetest.FlipBit(t, vfs.Default, f.GetDataDirectory(node), file.Data, 50)
		}
	}
	f.waitForFetchedBlocks(2 * len(f.files))
	f.waitForThreeCopies(f.nodes...)
}

func TestReaderReportsBadCopiesAndNeverGetsWrongBytes(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.addFiles(4)
	file := f.files[3]
	for _, node := range f.nodes {
		storagetest.FlipBit(t, vfs.Default, f.GetDataDirectory(node), file.Data[:100], 500_000)
	}
	_, err := f.Connect(t).ReadFile(t.Context(), getFilePath(file))
	require.Error(t, err)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		require.NotZero(attempt, f.RunCommand("status").ExitCode)
	}, waitTimeout, pollInterval)

	storagetest.FlipBit(t, vfs.Default, f.GetDataDirectory(f.nodes[1]), file.Data[:100], 500_000)
	f.waitForFetchedBlocks(2)
	f.waitForThreeCopies(f.nodes...)
}
