package repair

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// maxConfirmBytes bounds the data that one offer makes a node read or fetch.
	maxConfirmBytes = 32 << 20

	compareTimeout = 10 * time.Second
	confirmTimeout = 2 * time.Minute
)

// recipient is a node to which blocks are offered. isFallback is set if it is
// not their owner.
type recipient struct {
	*placement.Node
	isFallback bool
}

// assignment is one offered block and the replica that records the answer.
type assignment struct {
	*task
	replica *replica
}

type offerBatch map[recipient][]assignment

func (offers offerBatch) addOffer(task *task, target *replica) {
	offers[target.recipient] = append(offers[target.recipient], assignment{task, target})
}

func (pass *pass) sendOffers(ctx context.Context, offers offerBatch, confirm bool) {
	var calls sync.WaitGroup
	for target, assigned := range offers {
		calls.Go(func() { pass.offerAll(ctx, target, assigned, confirm) })
	}
	calls.Wait()
}

func (pass *pass) isUnreachable(target recipient) bool {
	node := pass.getMap().GetStorageNode(target.ID)
	pass.mu.Lock()
	defer pass.mu.Unlock()
	return node.Down || pass.failed[node]
}

// lacksSpace reports whether target has neither the block of task nor space for it.
func (pass *pass) lacksSpace(task *task, target replica) bool {
	pass.mu.Lock()
	defer pass.mu.Unlock()
	availableBytes, isKnown := pass.availableBytes[target.ID]
	return !target.isStored && isKnown && !storagepb.HasSpace(availableBytes, task.Length)
}

func (pass *pass) recordAvailableBytes(target recipient, availableBytes uint64) {
	pass.mu.Lock()
	defer pass.mu.Unlock()
	pass.availableBytes[target.ID] = availableBytes
}

func (pass *pass) offerAll(ctx context.Context, target recipient, assigned []assignment, confirm bool) {
	// The node may have restarted at another address since the pass began.
	target.Node = pass.getMap().GetStorageNode(target.ID)
	ctx, cancel := pass.cancelOnMap(ctx, func(current *placement.Map) bool {
		return current.GetStorageNode(target.ID).Down
	})
	defer cancel()
	for len(assigned) > 0 && !pass.isUnreachable(target) {
		var count, byteCount int
		for ; count < len(assigned) && (!confirm || byteCount < maxConfirmBytes); count++ {
			byteCount += assigned[count].Length
		}
		if err := pass.offer(ctx, target, assigned[:count], confirm); fserr.Is(err, fserr.NoSpace) {
			pass.recordAvailableBytes(target, 0)
			return
		} else if err != nil {
			if ctx.Err() == nil && !fserr.Is(err, fserr.StaleMap) {
				pass.logWarning("offering blocks failed", "recipient", target.Name, "error", err)
			}
			pass.mu.Lock()
			pass.failed[target.Node] = true
			pass.mu.Unlock()
		}
		assigned = assigned[count:]
	}
}

func (pass *pass) offer(ctx context.Context, target recipient, assigned []assignment, confirm bool) error {
	request := &storagepb.OfferRequest{
		NodeId:     uint32(target.ID),
		SourceId:   uint32(pass.options.NodeID),
		MapVersion: uint64(pass.clusterMap.Version()),
		Confirm:    confirm,
		IsFallback: target.isFallback,
	}
	for _, offered := range assigned {
		request.Hashes = append(request.Hashes, offered.Hash[:]...)
		request.Stamps = append(request.Stamps, uint64(offered.Stamp))
	}
	timeout := compareTimeout
	if confirm {
		timeout = confirmTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var response *storagepb.OfferResponse
	var err error
	if pass.isSelf(target.Node) { // The node's own copy is corrupt.
		response, err = pass.HandleOffer(ctx, request)
	} else {
		response, err = storagepb.Offer.Call(ctx, pass.options.Pool, target.Address, request)
	}
	if err != nil {
		return err
	}
	if len(response.Stored) != len(assigned) {
		return fserr.New(fserr.Invalid, "offer of %d blocks got %d answers", len(assigned), len(response.Stored))
	}
	pass.recordAvailableBytes(target, response.AvailableBytes)
	for blockIndex, offered := range assigned {
		offered.replica.isStored = response.Stored[blockIndex]
		offered.replica.isConfirmed = response.Stored[blockIndex] && confirm
	}
	return nil
}
