package storage

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

func TestNodeGainsDisksLosesOneAndAcceptsItsReplacement(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4, nil)
	node := f.nodes[0]
	f.addFiles(20)
	f.waitForThreeCopies(f.nodes...)
	originalBlockCount := sumMetric(t, "vulcan_storage_blocks", node)
	var directories []string
	f.restartNode(node, func(original string) {
		file, err := config.Load(f.GetConfigPath(node))
		require.NoError(t, err)
		directories = []string{original + "-second", original + "-third", original}
		file.DataDirectory, file.DataDirectories = "", directories
		require.NoError(t, file.Save(f.GetConfigPath(node)))
	})
	countBlocks := func(directory string) float64 {
		return sumMetric(t, `vulcan_storage_disk_blocks\{.*`+regexp.QuoteMeta(directory)+`".*\}`, node)
	}
	countFetches := func() float64 { return sumMetric(t, "vulcan_storage_repair_fetched_blocks_total", f.nodes...) }
	f.waitForThreeCopies(f.nodes...)
	require.GreaterOrEqual(t, countBlocks(directories[2]), originalBlockCount)
	f.addFiles(60)
	f.waitForThreeCopies(f.nodes...)

	failed := directories[2]
	expectedFetchCount := countFetches() + countBlocks(failed)
	// One rename makes every later probe fail with ELOOP.
	require.NoError(t, os.Symlink("PROBE", filepath.Join(failed, "link")))
	require.NoError(t, os.Rename(filepath.Join(failed, "link"), filepath.Join(failed, "PROBE")))
	require.Contains(t, f.waitForStatus(`disks are unusable.*`+regexp.QuoteMeta(failed)), "4 of 4 nodes up")
	require.Eventually(t, func() bool { return countBlocks(failed) == 0 }, waitTimeout, pollInterval)
	f.waitForThreeCopies(f.nodes...)
	require.Equal(t, expectedFetchCount, countFetches())

	require.NoError(t, os.Rename(failed, failed+"-old"))
	f.waitForStatus("Disks: +6 of 6 up")
	f.addFiles(60)
	f.waitForThreeCopies(f.nodes...)
	table := f.RequireCommand("status", "--disks", "--wait", "1m")
	for _, directory := range directories {
		require.Regexp(t, regexp.QuoteMeta(directory)+` +\d+ .* up\n`, table)
		require.Positive(t, countBlocks(directory))
	}
}
