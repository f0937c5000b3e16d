package coding

import (
	"context"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// offer is one offered block and the owner that records the answer.
type offer struct {
	*task
	owner *owner
}

// offerFragments offers each task to the owners of the indexes that isSelected accepts. nil accepts all.
func (pass *Pass) offerFragments(
	ctx context.Context, tasks []*task, action storagepb.FragmentAction, isSelected func(t *task, index int) bool,
) {
	offers := make(map[ids.NodeID][]offer)
	for _, t := range tasks {
		for index, target := range t.fragmentOwners {
			if target.Node != nil && (isSelected == nil || isSelected(t, index)) {
				offers[target.ID] = append(offers[target.ID], offer{t, &t.fragmentOwners[index]})
			}
		}
	}
	pass.sendOffers(ctx, offers, action != actionQuery, func(
		ctx context.Context, address string, common *storagepb.OfferRequest, batch []offer,
	) (*storagepb.OfferResponse, error) {
		request := &storagepb.OfferFragmentsRequest{
			NodeId: common.NodeId, SourceId: common.SourceId, MapVersion: common.MapVersion,
			Hashes: common.Hashes, Stamps: common.Stamps, Action: action,
		}
		for _, offered := range batch {
			request.BlockLengths = append(request.BlockLengths, uint32(offered.blockLength))
		}
		return storagepb.OfferFragments.Call(ctx, pass.options.Pool, address, request)
	})
}

// offerCopies offers each task to the owners of its full copies. With confirm, they get what they lack from a holder.
func (pass *Pass) offerCopies(ctx context.Context, tasks []*task, confirm bool) {
	offers := make(map[ids.NodeID][]offer)
	for _, t := range tasks {
		for index, target := range t.copyOwners {
			offers[target.ID] = append(offers[target.ID], offer{t, &t.copyOwners[index]})
		}
	}
	pass.sendOffers(ctx, offers, confirm, func(
		ctx context.Context, address string, request *storagepb.OfferRequest, _ []offer,
	) (*storagepb.OfferResponse, error) {
		return storagepb.Offer.Call(ctx, pass.options.Pool, address, request)
	})
}

type offerSender func(
	ctx context.Context, address string, request *storagepb.OfferRequest, batch []offer,
) (*storagepb.OfferResponse, error)

func (pass *Pass) sendOffers(ctx context.Context, offers map[ids.NodeID][]offer, confirm bool, send offerSender) {
	batchCount, timeout := storagepb.MaxBatchCount, queryTimeout
	if confirm {
		batchCount, timeout = maxConfirmCount, confirmTimeout
	}
	callEachNode(ctx, pass, offers, batchCount, func(ctx context.Context, node *placement.Node, batch []offer) error {
		request := &storagepb.OfferRequest{
			NodeId: uint32(node.ID), SourceId: uint32(pass.options.NodeID),
			MapVersion: uint64(pass.clusterMap.Version()), Confirm: confirm,
		}
		for _, offered := range batch {
			hash := offered.GetBlockHash()
			request.Hashes = append(request.Hashes, hash[:]...)
			request.Stamps = append(request.Stamps, uint64(offered.Stamp))
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err := send(ctx, node.Address, request, batch)
		if err == nil && len(response.Stored) != len(batch) {
			err = fserr.New(fserr.Invalid, "offer of %d blocks got %d answers", len(batch), len(response.Stored))
		}
		if err != nil && !fserr.Is(err, fserr.NoSpace) {
			return err
		}
		pass.mu.Lock()
		defer pass.mu.Unlock()
		for position, stored := range response.GetStored() {
			batch[position].owner.isStored, batch[position].owner.isConfirmed = stored, stored && confirm
		}
		pass.spaces[node.ID] = nodeSpace{
			response.GetUsedBytes(), response.GetAvailableBytes(), response.GetFragmentAvailableBytes(),
		}
		return err
	})
}

// callEachNode calls the nodes in parallel, with one batch of their items at a time, until a call fails.
func callEachNode[Item any](
	ctx context.Context, pass *Pass, items map[ids.NodeID][]Item, batchCount int,
	call func(ctx context.Context, node *placement.Node, batch []Item) error,
) {
	var calls sync.WaitGroup
	for id, assigned := range items {
		calls.Go(func() {
			// The node may have restarted at another address since the pass began.
			node := pass.getMap().GetStorageNode(id)
			ctx, cancel := CancelOnMap(ctx, pass.options.Maps,
				func(current *placement.Map) bool { return current.GetStorageNode(id).Down })
			defer cancel()
			for batch := range slices.Chunk(assigned, batchCount) {
				if !pass.isReachable(owner{Node: node}) {
					return
				}
				if err := call(ctx, node, batch); err != nil {
					pass.recordFailure(ctx, node, err)
					return
				}
			}
		})
	}
	calls.Wait()
}

func (pass *Pass) recordFailure(ctx context.Context, node *placement.Node, err error) {
	if fserr.Is(err, fserr.NoSpace) {
		return
	}
	if ctx.Err() == nil && !fserr.Is(err, fserr.StaleMap) {
		pass.logWarning("offering coded blocks failed", "recipient", node.Name, "error", err)
	}
	pass.mu.Lock()
	defer pass.mu.Unlock()
	pass.failed[node] = true
}

// CancelOnMap returns a context that ends once source has a map for which condition holds.
func CancelOnMap(ctx context.Context, source MapSource, condition func(*placement.Map) bool) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for {
			current, mapChanged := source.WatchMap()
			if condition(current) {
				return
			}
			select {
			case <-mapChanged:
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, cancel
}

// fetchReplicas returns what the index of node says about each of the concatenated hashes.
func (coder *Coder) fetchReplicas(
	ctx context.Context, node *placement.Node, hashes []byte,
) ([]*storagepb.Replica, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	request := &storagepb.CheckRequest{Hashes: hashes, NodeId: uint32(node.ID)}
	response, err := storagepb.Check.Call(ctx, coder.options.Pool, node.Address, request)
	if count := len(hashes) / block.HashSize; err == nil && len(response.Replicas) != count {
		err = fserr.New(fserr.Invalid, "check of %d blocks got %d answers", count, len(response.Replicas))
	}
	return response.GetReplicas(), err
}
