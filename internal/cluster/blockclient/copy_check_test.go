package blockclient

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const fakeFragmentStamp = 5

// check serves a request for one block.
func (n *fakeNode) check(ctx context.Context, request *storagepb.CheckRequest) (*storagepb.CheckResponse, error) {
	if err := n.runFault(ctx); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	replica := &storagepb.Replica{FragmentMask: n.fragmentMask, FragmentStamp: fakeFragmentStamp}
	if n.blocks[block.Hash(request.Hashes)] != nil {
		replica.State = storagepb.ReplicaState_REPLICA_STATE_PRESENT
		replica.Stamp = n.stamps[block.Hash(request.Hashes)]
	}
	return &storagepb.CheckResponse{Replicas: []*storagepb.Replica{replica}}, nil
}

// storeCopies puts a block on the candidates with the given indexes.
func (c *fakeCluster) storeCopies(indexes ...int) (block.Hash, []*fakeNode) {
	data, whole := makeBlock(1, 100)
	candidates := c.listCandidates(whole.Hash)
	for _, index := range indexes {
		candidates[index].update(func() { candidates[index].blocks[whole.Hash] = data })
	}
	return whole.Hash, candidates
}

func TestB1CheckCountsEachCopyOnce(t *testing.T) {
	for _, indexes := range [][]int{{0, 1}, {0, 4}, {0, 1, 2}, {0, 3, 5}} {
		cluster := newFakeCluster(t, 6, longTimeout)
		hash, _ := cluster.storeCopies(indexes...)
		require.Equal(t, len(indexes) == 3, cluster.client.IsStored(t.Context(), hash), "indexes=%v", indexes)
	}
}

func TestCheckDoesNotWaitForAnOwnerThatThePutHasBypassed(t *testing.T) {
	cluster := newFakeCluster(t, 6, longTimeout)
	hash, candidates := cluster.storeCopies(1, 2, 3)
	candidates[0].setFault(pauseForever)
	// Only a check that asks the other candidates during the owner's call ends within this context.
	ctx, cancel := context.WithTimeout(t.Context(), checkTimeout)
	defer cancel()
	require.True(t, cluster.client.IsStored(ctx, hash))
}

// The older copy may be garbage of an earlier file, which its node deletes in the running sweep.
func TestB1CheckReplacesACopyThatIsOlderThanThePut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 3, longTimeout)
		hash, candidates := cluster.storeCopies(0, 1, 2)
		for _, node := range candidates[1:] {
			node.update(func() { node.stamps[hash] = restorationEpoch - 1 })
		}
		result, err := cluster.client.ConfirmCopies(t.Context(), CopyRequest{
			Blocks:    []block.Range{{Hash: hash, BlockLength: 100}},
			MinStamps: []ids.Epoch{restorationEpoch - 1}, Epoch: restorationEpoch,
		})
		require.NoError(t, err)
		require.Equal(t, []bool{true}, result.HasCopies)
		require.Equal(t, []int32{1, 0, 0}, listPutCounts(candidates...))
	})
}

func TestSpreadCheckMakesNoExceptionForALostDomain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, whole := startThreeDomains(t, longTimeout)
		data, _ := makeBlock(1, 100)
		isSpread := func() bool {
			holder := cluster.GetMap().GetStorageNode(1)
			return cluster.client.CheckSpread(t.Context(), holder, []block.Hash{whole.Hash}, []ids.Epoch{0})[0]
		}
		for _, node := range []*fakeNode{cluster.nodes[2], cluster.nodes[5]} {
			require.False(t, isSpread())
			node.update(func() { node.blocks[whole.Hash] = data })
		}
		require.True(t, isSpread())
		cluster.nodes[4].endpoint.Close()
		cluster.nodes[5].endpoint.Close()
		require.False(t, isSpread())
	})
}
