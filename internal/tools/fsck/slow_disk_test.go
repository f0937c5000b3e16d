package fsck

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

func TestCopiesOnASlowDiskAreCounted(t *testing.T) {
	const slowBlockCount = 22
	for name, cachedBlockCount := range map[string]byte{"uncached": 0, "partly cached": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := rpctest.NewNetwork(t)
			storage, address := network.NewEndpoint(pki.RoleStorage)
			storagepb.Check.Handle(storage.Server,
				func(ctx context.Context, request *storagepb.CheckRequest) (*storagepb.CheckResponse, error) {
					hashes, err := storagepb.DecodeBatch(request.Hashes)
					response := &storagepb.CheckResponse{}
					for _, hash := range hashes {
						if hash[0] >= cachedBlockCount && !ctxtime.Sleep(ctx, callTimeout/(slowBlockCount-2)) {
							return nil, ctx.Err()
						}
						response.Replicas = append(response.Replicas,
							&storagepb.Replica{State: storagepb.ReplicaState_REPLICA_STATE_PRESENT})
					}
					return response, err
				})
			var blocks []*checkedBlock
			for index := range cachedBlockCount + slowBlockCount {
				blocks = append(blocks, &checkedBlock{hash: block.Hash{index}})
			}
			endpoint, _ := network.NewEndpoint(pki.RoleAdmin)
			checker := newBlockChecker(nil, controlclient.New(controlclient.Options{Endpoint: endpoint}), true)
			require.NoError(t, checker.queryNode(t.Context(), &placement.Node{Address: address}, blocks))
			for _, checked := range blocks {
				require.Equal(t, 1, len(checked.holders))
			}
		})
	}
}
