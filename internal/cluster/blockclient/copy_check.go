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

const (
	// checkTimeout is how long a node may take to show one batch of copies.
	checkTimeout = 2 * time.Second
	// After checkHedgeDelay the other candidates are asked too. A put has probably bypassed an owner that is slow.
	checkHedgeDelay = 100 * time.Millisecond
)

// CheckCopies reports for each of hashes whether three candidates show a copy now. It reads only their indexes.
func (c *Client) CheckCopies(ctx context.Context, hashes []block.Hash) (hasCopies []bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copyCounts := make([]atomic.Int32, len(hashes))
	var completeCount atomic.Int64
	recordCopy := func(index int) {
		if copyCounts[index].Add(1) == placement.CopyCount && completeCount.Add(1) == int64(len(hashes)) {
			cancel()
		}
	}
	// askNodes asks about the blocks that lack copies so far.
	askNodes := func(listNodes func(placement.Group) []*placement.Node) {
		indexesByNode := make(map[*placement.Node][]int)
		for index, hash := range hashes {
			if copyCounts[index].Load() < placement.CopyCount {
				for _, node := range listNodes(placement.GetGroup(hash)) {
					indexesByNode[node] = append(indexesByNode[node], index)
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
	clusterMap := c.options.Maps.GetMap()
	askOtherCandidates := sync.OnceFunc(func() {
		askNodes(func(group placement.Group) []*placement.Node {
			owners := clusterMap.GetOwners(group)
			return slices.DeleteFunc(clusterMap.GetCandidates(group),
				func(node *placement.Node) bool { return slices.Contains(owners, node) })
		})
	})
	hedge := time.AfterFunc(checkHedgeDelay, askOtherCandidates)
	askNodes(clusterMap.GetOwners)
	hedge.Stop()
	askOtherCandidates() // This waits for a hedge that has started.

	hasCopies = make([]bool, len(hashes))
	for index := range hasCopies {
		hasCopies[index] = copyCounts[index].Load() >= placement.CopyCount
	}
	return hasCopies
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
