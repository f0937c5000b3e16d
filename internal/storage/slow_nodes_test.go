package storage

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func TestClientLearnsOfASlowNodeFromAnotherNode(t *testing.T) {
	cluster := startCluster(t, 8)
	slowNode := cluster.nodes[0]
	bitmap := placement.NewNodeBitmap(ids.NodeID(slowNode.id))
	controlpb.Heartbeat.Handle(cluster.control.Server,
		func(ctx context.Context, _ *controlpb.HeartbeatRequest) (*controlpb.HeartbeatResponse, error) {
			ctxtime.Sleep(ctx, 100*time.Millisecond)
			return &controlpb.HeartbeatResponse{SlowNodes: bitmap}, nil
		})
	for _, node := range cluster.nodes {
		waitUntil(t, func() bool { return node.slowNodes.GetBitmap() != nil })
	}
	waitUntil(t, slowNode.throttle.IsBusy)

	client := blockclient.New(blockclient.Options{Pool: cluster.pool, Maps: slowNode.control})
	first := storagetest.MakeBlock(2, 10)
	require.NoError(t, client.Put(t.Context(), first.Hash, first.Data, 1))
	require.NoError(t, client.Put(t.Context(), target.Hash, target.Data, 1))
	require.False(t, slowNode.hasTarget())
}
