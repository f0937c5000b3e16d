// Package storage tests repair, reclamation and hot blocks on real processes.
package storage

import (
	"bytes"
	"io/fs"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 100 * time.Millisecond
)

// fixture is a cluster with files of one block each.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	client *client.Client
	nodes  []localcluster.Node
	files  []storagetest.Block
}

func startFixture(t *testing.T, storageCount int, configure func(*config.File)) *fixture {
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: storageCount, Configure: func(
		_ localcluster.Node, file *config.File,
	) {
		// Without GC cycles, no audit hides a failure of repair.
		file.Meta.GCInterval.Duration = time.Hour
		if configure != nil {
			configure(file)
		}
	}})
	return &fixture{
		Cluster: cluster, t: t, client: cluster.Connect(t), nodes: cluster.ListNodes(localcluster.RoleStorage),
	}
}

func getFilePath(file storagetest.Block) string { return "/" + file.Hash.String() }

// addFiles saves count new files with sizes for every appender of the store.
func (f *fixture) addFiles(count int) {
	for range count {
		f.addFile(storagetest.MakeBlock(len(f.files), []int{100, 20_000, 200_000, 1 << 20}[len(f.files)%4]))
	}
}

func (f *fixture) addFile(file storagetest.Block) {
	require.NoError(f.t, f.client.WriteFile(f.t.Context(), getFilePath(file), file.Data, 0o644))
	f.files = append(f.files, file)
}

// requireFiles reads every file through a client with an empty cache.
func (f *fixture) requireFiles() {
	f.t.Helper()
	reader := f.Connect(f.t)
	for _, file := range f.files {
		data, err := reader.ReadFile(f.t.Context(), getFilePath(file))
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(file.Data, data))
	}
}

// waitForThreeCopies waits until nodes hold exactly three good copies of each
// file and the cluster reports that it is healthy.
func (f *fixture) waitForThreeCopies(nodes ...localcluster.Node) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(attempt *assert.CollectT) {
		require.EqualValues(attempt, 3*len(f.files), sumMetric(attempt, "vulcan_storage_blocks", nodes...))
		f.requireHealthy(attempt)
	}, waitTimeout, pollInterval)
	f.requireFiles()
}

func (f *fixture) requireHealthy(attempt *assert.CollectT) {
	for _, command := range []string{"status", "fsck"} {
		result := f.RunCommand(command)
		require.Zero(attempt, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	}
}

// restartNode kills node, calls change with its data directory and starts it again.
func (f *fixture) restartNode(node localcluster.Node, change func(directory string)) {
	require.NoError(f.t, f.KillNodes([]localcluster.Node{node}))
	change(f.GetDataDirectory(node))
	f.StartStoppedNodes()
}

func (f *fixture) sumDiskBytes() (total int64) {
	for _, node := range f.nodes {
		require.NoError(f.t, filepath.Walk(f.GetDataDirectory(node), func(_ string, info fs.FileInfo, err error) error {
			// The index deletes files as it compacts. The reserve file has a constant size.
			if err == nil && info.Name() != "RESERVE" {
				total += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
			return nil
		}))
	}
	return total
}

func sumMetric(t require.TestingT, name string, nodes ...localcluster.Node) (total float64) {
	for _, node := range nodes {
		match := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (\S+)$`).FindStringSubmatch(
			testcluster.ScrapeMetrics(t, node))
		require.NotNil(t, match, "%s has no metric %s", node.Name, name)
		value, err := strconv.ParseFloat(match[1], 64)
		require.NoError(t, err)
		total += value
	}
	return total
}
