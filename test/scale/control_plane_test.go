// Package scale tests the control plane with many storage processes and client
// sessions on one machine. The flags select the size, and -v prints the timings:
//
//	go test ./test/scale -v -timeout 30m -storage-count 600 -client-count 2540 -file-count 20000
package scale

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

var (
	storageCount = flag.Int("storage-count", 20, "number of storage processes")
	clientCount  = flag.Int("client-count", 85, "number of clients, each with its own session and connections")
	fileCount    = flag.Int("file-count", 2000, "number of one-block files")
	idleTime     = flag.Duration("idle-time", time.Second, "length of the measurement of idle CPU use")
)

const stepTimeout = 10 * time.Minute

type fixture struct {
	*testcluster.Cluster
	t        *testing.T
	clients  []*fsclient.Client
	sessions []ids.SessionID
}

func TestControlPlaneAtScale(t *testing.T) {
	spec := localcluster.Spec{Meta: localcluster.Tier{Count: 3}, Storage: localcluster.Tier{Count: *storageCount}}
	f := &fixture{Cluster: testcluster.Create(t, spec), t: t}
	f.measureStep("start all nodes", f.StartStoppedNodes)
	f.measureStep("open all sessions at once", func() { f.connectClients(*clientCount, *clientCount) })
	f.measureStep("become healthy", f.waitUntilHealthy)
	f.measureIdleLoad()
	f.measureStep("write the files", f.writeFiles)
	f.measureStep("run a collection", func() { f.RequireCommand("gc", "run") })
	f.measureStep("deliver a map version to every client", f.changeMap)

	mapVersion := f.getStatus().MapVersion
	metaNodes := f.ListNodes(localcluster.RoleMeta)
	require.NoError(t, f.KillNodes(metaNodes[:1]))
	f.measureStep("recover from the loss of the control leader", f.waitUntilReconnected)
	require.NoError(t, f.KillNodes(metaNodes))
	for _, node := range metaNodes {
		require.NoError(t, f.StartNode(node))
	}
	f.measureStep("recover from a restart of all metadata nodes", f.waitUntilReconnected)
	t.Logf("map versions caused by both: %d", f.getStatus().MapVersion-mapVersion)

	spec.Storage.Count += *storageCount / 20
	f.measureStep("add 5% more storage nodes and rebalance", func() { f.growCluster(spec) })
	f.measureStep("run fsck", func() { f.RequireCommand("fsck") })
	for index, client := range f.clients {
		require.Equal(t, f.sessions[index], client.Session.ID(), "the session of client %d expired", index)
	}
}

func (f *fixture) measureStep(description string, step func()) {
	start := time.Now()
	step()
	f.t.Logf("%s: %s", description, time.Since(start).Round(time.Millisecond))
}

// runParallel calls step for 0 to count-1, on up to limit goroutines.
func (f *fixture) runParallel(count, limit int, step func(ctx context.Context, index int) error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), stepTimeout)
	defer cancel()
	var steps errgroup.Group
	steps.SetLimit(limit)
	for index := range count {
		steps.Go(func() error { return step(ctx, index) })
	}
	require.NoError(f.t, steps.Wait())
}

func (f *fixture) connectClients(count, concurrency int) {
	file, err := config.Load(f.GetAdminConfigPath())
	require.NoError(f.t, err)
	f.clients, f.sessions = make([]*fsclient.Client, count), make([]ids.SessionID, count)
	f.runParallel(count, concurrency, func(ctx context.Context, index int) error {
		endpoint, err := file.NewEndpoint()
		if err != nil {
			return err
		}
		options := fsclient.NewOptions(file, endpoint)
		options.Logger = slog.New(slog.DiscardHandler)
		client, err := fsclient.New(ctx, options)
		if err == nil {
			f.clients[index], f.sessions[index] = client, client.Session.ID()
		}
		f.t.Cleanup(func() {
			// Closing the endpoint first makes the client skip its last call.
			if endpoint.Close(); client != nil {
				_ = client.Close()
			}
		})
		return err
	})
}

func (f *fixture) getStatus() *controlpb.Status {
	status, err := f.clients[0].Control.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func (f *fixture) waitForStatus(condition func(*controlpb.Status) bool) *controlpb.Status {
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(100 * time.Millisecond) {
		status := f.getStatus()
		if condition(status) {
			return status
		}
		require.True(f.t, time.Now().Before(deadline), "timed out; problems: %v", status.Problems)
	}
}

func (f *fixture) waitUntilHealthy() {
	f.waitForStatus(func(status *controlpb.Status) bool { return status.CountErrors() == 0 })
}

// waitUntilReconnected waits until the leader has heard from every storage node,
// and every client has reached the control group and the root's shard.
func (f *fixture) waitUntilReconnected() {
	f.runParallel(*clientCount, *clientCount, func(ctx context.Context, index int) error {
		control := f.clients[index].Control
		clusterMap, err := control.RefreshMap(ctx)
		if err == nil {
			request := &namespacepb.GetInodeRequest{Inode: uint64(ids.RootInode)}
			_, err = leaderclient.Call(ctx, control.GetRouter(), clusterMap.GetShard(ids.RootInode.Slot()),
				namespacepb.GetInode, request)
		}
		return err
	})
	f.waitForStatus(func(status *controlpb.Status) bool {
		return controlpb.CountUp(status.StorageNodes) == *storageCount
	})
}

func (f *fixture) changeMap() {
	control := f.clients[0].Control
	_, err := controlclient.Call(f.t.Context(), control, controlpb.RevokeName,
		&controlpb.RevokeNameRequest{Name: "unused"})
	require.NoError(f.t, err)
	f.runParallel(*clientCount, *clientCount, func(ctx context.Context, index int) error {
		for {
			clusterMap, changed := f.clients[index].Control.WatchMap()
			if len(clusterMap.Record().RevokedNames) > 0 {
				return nil
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
}

func (f *fixture) writeFiles() {
	files := f.Connect(f.t)
	f.runParallel(*fileCount, 64, func(ctx context.Context, index int) error {
		return files.WriteFile(ctx, fmt.Sprint("/", index), fmt.Append(nil, "contents ", index), 0o644)
	})
}

// growCluster checks that the added nodes end with their share of the blocks.
func (f *fixture) growCluster(spec localcluster.Spec) {
	added, err := f.Grow(spec)
	require.NoError(f.t, err)
	f.StartStoppedNodes()
	countBlocks := func(nodes []*controlpb.NodeStatus) (count int) {
		for _, node := range nodes {
			count += int(node.Report.GetBlockCount())
		}
		return count
	}
	copyCount := *fileCount * placement.CopyCount
	status := f.waitForStatus(func(status *controlpb.Status) bool {
		return status.CountErrors() == 0 && countBlocks(status.StorageNodes) == copyCount
	})
	movedFraction := float64(countBlocks(status.StorageNodes[*storageCount:])) / float64(copyCount)
	f.t.Logf("%d added nodes took %.2f%% of %d block copies", len(added), 100*movedFraction, copyCount)
	require.InDelta(f.t, float64(len(added))/float64(spec.Storage.Count), movedFraction, 0.015)
}

// sampleProcesses returns the CPU seconds and the resident bytes of nodes, summed.
func (f *fixture) sampleProcesses(nodes []localcluster.Node) (cpuSeconds float64, residentBytes int) {
	for _, node := range nodes {
		pid, err := f.GetPID(node)
		require.NoError(f.t, err)
		process, err := procfs.NewProc(pid)
		require.NoError(f.t, err)
		stat, err := process.Stat()
		require.NoError(f.t, err)
		cpuSeconds, residentBytes = cpuSeconds+stat.CPUTime(), residentBytes+stat.ResidentMemory()
	}
	return cpuSeconds, residentBytes
}

func (f *fixture) measureIdleLoad() {
	metaNodes := f.ListNodes(localcluster.RoleMeta)
	for _, tier := range []struct {
		name  string
		nodes []localcluster.Node
	}{
		{"the control leader", metaNodes[:1]}, {"another metadata node", metaNodes[1:]},
		{"a storage node", f.ListNodes(localcluster.RoleStorage)},
	} {
		before, _ := f.sampleProcesses(tier.nodes)
		start := time.Now()
		time.Sleep(*idleTime)
		after, residentBytes := f.sampleProcesses(tier.nodes)
		f.t.Logf("idle, %s: %.4f cores, %s resident", tier.name,
			(after-before)/time.Since(start).Seconds()/float64(len(tier.nodes)),
			humanize.IBytes(uint64(residentBytes/len(tier.nodes))))
	}
}
