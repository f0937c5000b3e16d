package blockclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// checkTimeout is how long a node may take to show one batch of copies.
const checkTimeout = 2 * time.Second

// CheckCopies reports for each of hashes whether three candidates show a copy now. It reads only their indexes.
func (c *Client) CheckCopies(ctx context.Context, hashes []block.Hash) (hasCopies []bool) {
	clusterMap := c.options.Maps.GetMap()
	hasCopies = make([]bool, len(hashes))
	c.checkCopiesOnNodes(ctx, hashes, hasCopies, clusterMap.GetOwners)
	c.checkCopiesOnNodes(ctx, hashes, hasCopies, clusterMap.GetCandidates)
	return hasCopies
}

// checkCopiesOnNodes sets further elements of hasCopies, from the answers of the nodes that listNodes returns.
func (c *Client) checkCopiesOnNodes(
	ctx context.Context, hashes []block.Hash, hasCopies []bool, listNodes func(placement.Group) []*placement.Node,
) {
	indexesByNode := make(map[*placement.Node][]int)
	var remainingCount atomic.Int64
	for index, hash := range hashes {
		if !hasCopies[index] {
			remainingCount.Add(1)
			for _, node := range listNodes(placement.GetGroup(hash)) {
				indexesByNode[node] = append(indexesByNode[node], index)
			}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copyCounts := make([]atomic.Int32, len(hashes))
	recordCopy := func(index int) {
		if copyCounts[index].Add(1) == placement.CopyCount {
			if hasCopies[index] = true; remainingCount.Add(-1) == 0 {
				cancel()
			}
		}
	}
	var calls sync.WaitGroup
	for node, indexes := range indexesByNode {
		if !node.Down && !c.puts.isHung(node.ID, time.Now()) {
			calls.Go(func() { c.findCopies(ctx, node, hashes, indexes, recordCopy) })
		}
	}
	calls.Wait()
}

// findCopies calls recordCopy with those of indexes whose blocks node has, until a call fails.
func (c *Client) findCopies(
	ctx context.Context, node *placement.Node, hashes []block.Hash, indexes []int, recordCopy func(index int),
) {
	for batch := range slices.Chunk(indexes, storagepb.MaxBatchCount) {
		request := &storagepb.CheckRequest{NodeId: uint32(node.ID)}
		for _, index := range batch {
			request.Hashes = append(request.Hashes, hashes[index][:]...)
		}
		callCtx, cancel := context.WithTimeout(ctx, checkTimeout)
		response, err := storagepb.Check.Call(callCtx, c.options.Pool, node.Address, request)
		if cancel(); err != nil || len(response.Replicas) != len(batch) {
			return
		}
		for position, replica := range response.Replicas {
			if replica.State == storagepb.ReplicaState_REPLICA_STATE_PRESENT {
				recordCopy(batch[position])
			}
		}
	}
}
