package blockclient

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// checkTimeout is how long a node may take to show one batch of copies.
	checkTimeout = 2 * time.Second
	// After checkHedgeDelay the other candidates are asked too. A put has probably bypassed an owner that is slow.
	checkHedgeDelay = 100 * time.Millisecond
)

// CheckCopies reports for each of hashes whether three candidates show a copy now, or ten owners their fragments.
// It reads only their indexes. A put leaves an existing stripe to the sweep, so a fragment counts only if its stamp
// covers every Put and Stamp of this client.
func (c *Client) CheckCopies(ctx context.Context, hashes []block.Hash) (hasCopies []bool) {
	return c.checkRecords(ctx, hashes, cmp.Or(c.maxWriteEpoch.Load(), math.MaxUint64))
}

// IsStored is like CheckCopies, but counts fragments with any stamp. The caller must Stamp the block before its use.
func (c *Client) IsStored(ctx context.Context, hash block.Hash) bool {
	return c.checkRecords(ctx, []block.Hash{hash}, 0)[0]
}

func (c *Client) recordWriteEpoch(epoch ids.Epoch) {
	for known := c.maxWriteEpoch.Load(); known < uint64(epoch); known = c.maxWriteEpoch.Load() {
		c.maxWriteEpoch.CompareAndSwap(known, uint64(epoch))
	}
}

func (c *Client) checkRecords(ctx context.Context, hashes []block.Hash, minFragmentStamp uint64) (hasCopies []bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clusterMap, records := c.options.Maps.GetMap(), make([]foundRecords, len(hashes))
	var completeCount atomic.Int64
	recordReplica := func(index int, node *placement.Node, replica *storagepb.Replica) {
		if replica.FragmentStamp < minFragmentStamp {
			replica.FragmentMask = 0
		}
		found := &records[index]
		if found.addReplica(clusterMap, hashes[index], node, replica) && !found.isSafe.Swap(true) &&
			completeCount.Add(1) == int64(len(hashes)) {
			cancel()
		}
	}
	// askNodes asks about the blocks that lack copies so far.
	askNodes := func(listNodes func(placement.Group) []*placement.Node) {
		indexesByNode := make(map[*placement.Node][]int)
		for index, hash := range hashes {
			if !records[index].isSafe.Load() {
				for _, node := range listNodes(placement.GetGroup(hash)) {
					indexesByNode[node] = append(indexesByNode[node], index)
				}
			}
		}
		var calls sync.WaitGroup
		for node, indexes := range indexesByNode {
			if !node.Down && !c.puts.isHung(node.ID, time.Now()) {
				calls.Go(func() { c.findCopies(ctx, node, hashes, indexes, recordReplica) })
			}
		}
		calls.Wait()
	}
	askOtherCandidates := sync.OnceFunc(func() {
		askNodes(func(group placement.Group) []*placement.Node { return listOtherCandidates(clusterMap, group) })
	})
	hedge := time.AfterFunc(checkHedgeDelay, askOtherCandidates)
	askNodes(clusterMap.GetOwners)
	hedge.Stop()
	askOtherCandidates() // This waits for a hedge that has started.

	hasCopies = make([]bool, len(hashes))
	for index := range hasCopies {
		hasCopies[index] = records[index].isSafe.Load()
	}
	return hasCopies
}

// listOtherCandidates returns the nodes besides the owners that may have a new copy or a fragment of group.
func listOtherCandidates(clusterMap *placement.Map, group placement.Group) []*placement.Node {
	candidates := clusterMap.GetCandidates(group)
	if clusterMap.Record().Coding != nil {
		for _, node := range clusterMap.GetStripe(group) {
			if node != nil && !slices.Contains(candidates, node) {
				candidates = append(candidates, node)
			}
		}
	}
	return candidates[min(len(candidates), placement.CopyCount):]
}

// foundRecords is what the nodes have shown of one block.
type foundRecords struct {
	isSafe atomic.Bool

	mu             sync.Mutex
	copyCount      int
	fragmentOwners []*placement.Node
}

// addReplica counts the answer of node, and reports whether the block is as safe as three copies.
func (found *foundRecords) addReplica(
	clusterMap *placement.Map, hash block.Hash, node *placement.Node, replica *storagepb.Replica,
) bool {
	found.mu.Lock()
	defer found.mu.Unlock()
	if replica.State == storagepb.ReplicaState_REPLICA_STATE_PRESENT {
		found.copyCount++
	}
	if replica.FragmentMask != 0 {
		stripe := clusterMap.GetStripe(placement.GetGroup(hash))
		if index := slices.Index(stripe[:], node); index >= 0 && replica.FragmentMask&(1<<index) != 0 {
			found.fragmentOwners = append(found.fragmentOwners, node)
		}
	}
	return found.copyCount >= placement.CopyCount || placement.IsAsSafeAsCopies(found.fragmentOwners)
}

// findCopies calls recordReplica with the answer of node for each of indexes, until a call fails.
func (c *Client) findCopies(
	ctx context.Context, node *placement.Node, hashes []block.Hash, indexes []int,
	recordReplica func(index int, node *placement.Node, replica *storagepb.Replica),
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
			recordReplica(batch[position], node, replica)
		}
	}
}
