package storage

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// The pause changes no map, and no GC cycle runs. The throttle of a busy node admits 16 of the 24 MiB at once and the
// rest in 16 s, so a status that does not wait for the repair exits long before its end.
func TestStatusWaitsForSavesThatMissedAPausedRack(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 4, Configure: func(node localcluster.Node, file *config.File) {
			file.FailureDomain = "rack" + map[string]string{"storage0": "a", "storage1": "b"}[node.Name]
			file.Meta.GCInterval.Duration = time.Hour
			file.Meta.StorageDownTimeout.Duration, file.Meta.StorageOutTimeout.Duration = time.Hour, 2*time.Hour
			file.Storage.BackgroundRate.Bytes = 512 << 10
		},
	})
	f := &fixture{Cluster: cluster, t: t, nodes: cluster.ListNodes(localcluster.RoleStorage)}
	f.RequireCommand("status", "--wait", "3m")
	paused := f.nodes[0]

	// A new client has no connection in which a put could wait for the end of the pause.
	require.NoError(t, f.SignalNode(paused, syscall.SIGSTOP))
	f.client = f.Connect(t)
	for seed := range 96 {
		f.addFile(storagetest.MakeBlock(seed, 256<<10))
	}
	require.NoError(t, f.client.Close())

	_, endpoint := f.NewAdminEndpoint(t)
	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	reader.Go(func() {
		request := &storagepb.GetRequest{Hash: f.files[0].Hash[:]}
		for ctxtime.Sleep(ctx, pollInterval) {
			// Any get makes the node count as busy, whether or not it has the block yet.
			_, _, _ = storagepb.Get.Call(ctx, endpoint.Pool, paused.Address, request, nil)
		}
	})
	require.NoError(t, f.SignalNode(paused, syscall.SIGCONT))
	f.RequireCommand("status", "--wait", "3m")
	require.EqualValues(t, len(f.files), sumMetric(t, "vulcan_storage_blocks", paused))
}
