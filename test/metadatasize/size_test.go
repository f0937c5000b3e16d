// Package metadatasize loads files into the metadata service, checks that they
// survive a restart and a disk replacement, and logs what they cost. To measure:
//
//	go test ./test/metadatasize -v -timeout 0 -file-counts 4000000,40000000
package metadatasize

import (
	"context"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

var fileCounts = flag.String("file-counts", "10000", "the increasing, comma-separated file counts at which to measure")

const (
	metaCount        = 3
	clientCount      = 4
	maxVerifiedFiles = 200_000
	statusTimeout    = 30 * time.Minute
)

type measurement struct {
	*testing.T
	cluster   *testcluster.Cluster
	metaNodes []localcluster.Node
	clients   []*fsclient.Client
	fileCount int
}

func TestLoadedFilesSurviveRestartAndDiskReplacement(t *testing.T) {
	m := startMeasurement(t)
	for text := range strings.SplitSeq(*fileCounts, ",") {
		fileCount, err := strconv.Atoi(text)
		require.NoError(t, err)
		m.loadFiles(fileCount)
		m.logResourceUse(m.metaNodes[0], "after the load")
		m.collectGarbage()
		m.logResourceUse(m.metaNodes[0], "after GC")
		m.restartNodes()
		m.logResourceUse(m.metaNodes[0], "after the restart")
		m.verifyFiles()
		m.logDiskUse()
		m.replaceDisk()
		m.verifyFiles()
	}
}

func startMeasurement(t *testing.T) *measurement {
	m := &measurement{T: t}
	m.cluster = testcluster.Start(t,
		testcluster.Options{MetaCount: metaCount, Configure: func(_ localcluster.Node, file *config.File) {
			file.Meta.GCInterval.Duration = 24 * time.Hour // Only the measured cycles run.
		}})
	m.metaNodes = m.cluster.ListNodes(localcluster.RoleMeta)
	file, err := config.Load(m.cluster.GetAdminConfigPath())
	require.NoError(t, err)
	for range clientCount {
		endpoint, err := file.NewEndpoint()
		require.NoError(t, err)
		t.Cleanup(endpoint.Close)
		client, err := fsclient.New(t.Context(), fsclient.NewOptions(file, endpoint))
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		m.clients = append(m.clients, client)
	}
	return m
}

func (m *measurement) loadFiles(fileCount int) {
	require.True(m, fileCount > m.fileCount && fileCount%filesPerSample == 0, "%d is not a multiple of %d above %d",
		fileCount, filesPerSample, m.fileCount)
	start := time.Now()
	require.NoError(m, forEachIndex(m.Context(), m.clients, m.fileCount/filesPerSample,
		fileCount/filesPerSample, loadSample))
	m.Logf("%d files: loaded at %.0f files/s", fileCount, float64(fileCount-m.fileCount)/time.Since(start).Seconds())
	m.fileCount = fileCount
}

func (m *measurement) verifyFiles() {
	start, verifiedCount := time.Now(), min(m.fileCount, maxVerifiedFiles)
	require.NoError(m, forEachIndex(m.Context(), m.clients, 0, verifiedCount,
		func(ctx context.Context, client *fsclient.Client, _ int) error {
			return verifyRandomFile(ctx, client, m.fileCount)
		}))
	m.Logf("uniformly random path lookups: %.0f/s", float64(verifiedCount)/time.Since(start).Seconds())
}

func (m *measurement) collectGarbage() {
	control := m.clients[0].Control
	_, err := control.CollectGarbage(m.Context(), nil, func(controlclient.Collection) {})
	require.NoError(m, err)
	status, err := control.GetStatus(m.Context())
	require.NoError(m, err)
	var markCount uint64
	for _, shard := range status.Cycle.Shards {
		markCount += shard.MarkCount
	}
	// Two 8-byte marks are equal with a probability of about 1 in 5,000 at 40 million files.
	require.InDelta(m, len(buildExtents(0, 0))*m.fileCount, markCount, 1)
	m.Logf("GC cycle with %d marks: %s",
		markCount, time.Duration(status.Cycle.DurationNanoseconds).Round(time.Millisecond))
}

func (m *measurement) restartNodes() {
	require.NoError(m, m.cluster.KillNodes(m.metaNodes))
	start := time.Now()
	m.cluster.StartStoppedNodes()
	// Every shard must have replayed its log to answer.
	require.NoError(m, forEachIndex(m.Context(), m.clients, 0, callsInFlight,
		func(ctx context.Context, client *fsclient.Client, _ int) error {
			return verifyRandomFile(ctx, client, m.fileCount)
		}))
	m.Logf("restart of all nodes after SIGKILL: %s", time.Since(start).Round(time.Millisecond))
}

// replaceDisk empties one node, and waits until it votes in every group and leads again.
func (m *measurement) replaceDisk() {
	node := m.metaNodes[metaCount-1]
	require.NoError(m, m.cluster.KillNodes([]localcluster.Node{node}))
	require.NoError(m, os.RemoveAll(m.cluster.GetDataDirectory(node)))
	m.waitForNode(node, func(_ *controlpb.Status, status *controlpb.NodeStatus) bool { return !status.IsUp })
	start := time.Now()
	require.NoError(m, m.cluster.StartNode(node))
	m.waitForNode(node, func(cluster *controlpb.Status, status *controlpb.NodeStatus) bool {
		return status.IsUp && status.ReplicaCount == cluster.ShardCount+1 && status.LeaderCount > 0
	})
	m.Logf("catch-up of an empty node: %s", time.Since(start).Round(time.Millisecond))
	m.logResourceUse(node, "after the catch-up")
}

func (m *measurement) waitForNode(
	node localcluster.Node, isReached func(*controlpb.Status, *controlpb.NodeStatus) bool,
) {
	require.Eventually(m, func() bool {
		cluster, _ := m.clients[0].Control.GetStatus(m.Context()) // A failure lists no node.
		for _, status := range cluster.GetMetadataNodes() {
			if status.Name == node.Name {
				return isReached(cluster, status)
			}
		}
		return false
	}, statusTimeout, 50*time.Millisecond)
}

// logResourceUse logs the totals of one node since its process started.
func (m *measurement) logResourceUse(node localcluster.Node, phase string) {
	pid, err := m.cluster.GetPID(node)
	require.NoError(m, err)
	process, err := procfs.NewProc(pid)
	require.NoError(m, err)
	status, statusErr := process.NewStatus()
	counters, countersErr := process.Stat()
	require.NoError(m, errors.Join(statusErr, countersErr))
	m.Logf("%s %s: %d MiB resident, peak %d MiB, %.1f CPU seconds",
		node.Name, phase, status.VmRSS>>20, status.VmHWM>>20, counters.CPUTime())
}

func (m *measurement) logDiskUse() {
	bytesByExtension := make(map[string]int64)
	var totalBytes int64
	// A compaction may delete a file during the walk.
	_ = filepath.Walk(m.cluster.GetDataDirectory(m.metaNodes[0]), func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytesByExtension[filepath.Ext(path)] += info.Size()
			totalBytes += info.Size()
		}
		return nil
	})
	m.Logf("disk of one node: %d MiB, of which Raft log %d MiB and tables %d MiB (%d bytes per file)",
		totalBytes>>20, bytesByExtension[".log"]>>20, bytesByExtension[".sst"]>>20,
		bytesByExtension[".sst"]/int64(m.fileCount))
}
