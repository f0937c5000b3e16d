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
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestOverdueCallsShareTheirPolling(t *testing.T) {
	const callCount, maxChecksPerCall = 50, 20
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
	require.NoError(t, callWithDelay(0))
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() { assert.NoError(t, callWithDelay(3*time.Second)) })
	}
	calls.Wait()
	knownbug.ExpectIntermittentFailure(t, "item-26", checkCount.Load() > callCount*maxChecksPerCall,
		"each overdue call polls the state of the silent node")
}
