package leaderclient_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

func TestOverdueCallsShareTheirPolling(t *testing.T) {
	// The second latency makes the node count as overloaded.
	for _, latency := range []time.Duration{0, 60 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) { requireSharedPolling(t, latency) })
	}
}

func requireSharedPolling(t *testing.T, firstLatency time.Duration) {
	const callCount, maxChecksPerCall = 500, 20
	network := rpctest.NewNetwork(t)
	node, address := network.NewEndpoint(pki.RoleMeta)
	namespacepb.GetInode.Handle(node.Server,
		func(ctx context.Context, request *namespacepb.GetInodeRequest) (*namespacepb.GetInodeResponse, error) {
			ctxtime.Sleep(ctx, time.Duration(request.Inode))
			return new(namespacepb.GetInodeResponse), nil
		})
	var checkCount atomic.Int64
	router := leaderclient.New(leaderclient.Options{
		Pool:        network.NewIdleEndpoint(pki.Principal{Name: "client", Role: pki.RoleClient}).Pool,
		GetReplicas: func(ids.GroupID) []string { return []string{address} },
		IsImpaired:  func(string) bool { checkCount.Add(1); return false },
	})
	callWithDelay := func(delay time.Duration) error {
		request := &namespacepb.GetInodeRequest{Inode: uint64(delay)}
		_, err := leaderclient.Call(t.Context(), router, 1, namespacepb.GetInode, request)
		return err
	}
	require.NoError(t, callWithDelay(firstLatency))
	// The node is silent only until the first call returns.
	getSilentCheckCount := sync.OnceValue(checkCount.Load)
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			assert.NoError(t, callWithDelay(3*time.Second))
			getSilentCheckCount()
		})
	}
	calls.Wait()
	require.LessOrEqual(t, getSilentCheckCount(), int64(callCount*maxChecksPerCall))
}
