// Package testcluster starts a cluster of real processes for a test.
package testcluster

import (
	"cmp"
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/clockoffset"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const (
	startTimeout = 2 * time.Minute
	logTailBytes = 3000
)

// Options sizes a cluster. The default is 3 metadata nodes, 4 storage nodes and
// no mount.
type Options struct {
	MetaCount, StorageCount, MountCount int
	// Configure is localcluster.Spec.Configure.
	Configure func(localcluster.Node, *config.File)
	// DetectsMountRaces builds the mounts with the race detector. Their clocks cannot be set.
	DetectsMountRaces bool
}

// Cluster is a running cluster that stops and is deleted when its test ends.
type Cluster struct {
	*localcluster.Cluster
	// Mounts are the mount paths.
	Mounts []string

	t testing.TB
}

// Start builds the vulcan binary and returns a cluster that serves. The test
// fails if a node panics or reports a data race.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := Create(t, localcluster.Spec{
		Meta:      localcluster.Tier{Count: cmp.Or(options.MetaCount, 3)},
		Storage:   localcluster.Tier{Count: cmp.Or(options.StorageCount, 4)},
		Mount:     localcluster.Tier{Count: options.MountCount},
		Configure: options.Configure,
	})
	if options.DetectsMountRaces {
		var err error
		cluster.MountExecutable, err = buildRaceMountOnce()
		require.NoError(t, err)
	}
	cluster.StartStoppedNodes()
	return cluster
}

// Create is like Start, but starts no node.
func Create(t testing.TB, spec localcluster.Spec) *Cluster {
	t.Helper()
	// Unlike t.TempDir, this directory lets other users reach the mounts.
	directory, err := os.MkdirTemp("", "vulcan-test-")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory, 0o755))
	local, err := localcluster.Create(directory, spec)
	require.NoError(t, err)
	local.Executable = BuildExecutable(t)
	cluster := &Cluster{Cluster: local, Mounts: local.ListMountPaths(local.Nodes), t: t}
	local.GetCommandPrefix = func(node localcluster.Node) []string {
		return clockoffset.GetCommandPrefix(cluster.getClockOffsetPath(node))
	}
	t.Cleanup(func() {
		require.NoError(t, local.Down(local.Nodes))
		cluster.checkLogs()
		require.NoError(t, os.RemoveAll(directory))
	})
	return cluster
}

// StartStoppedNodes starts every node that is not running and waits until all serve.
func (c *Cluster) StartStoppedNodes() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), startTimeout)
	defer cancel()
	require.NoError(c.t, c.Up(ctx, c.Nodes))
}

// checkLogs reports crashes and data races, and prints the end of each log if
// the test has failed.
func (c *Cluster) checkLogs() {
	logs := make([][]byte, len(c.Nodes))
	for index, node := range c.Nodes {
		logs[index], _ = os.ReadFile(c.GetLogPath(node)) // A node that never ran has no log.
		if report := localcluster.FindCrashReport(logs[index]); report != "" {
			c.t.Errorf("%s logged %s", node.Name, report)
		}
	}
	for index, log := range logs {
		if c.t.Failed() && len(log) > 0 {
			c.t.Logf("end of the log of %s:\n%s", c.Nodes[index].Name, log[max(len(log)-logTailBytes, 0):])
		}
	}
}
