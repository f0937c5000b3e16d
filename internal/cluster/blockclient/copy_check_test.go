package blockclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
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
