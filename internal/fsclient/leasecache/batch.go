package leasecache

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

// When one long lease is due, a client extends those of all shards that it has recently used. It sends
// them to one metadata node, which combines them with those of other clients. So its calls do not
// grow with the number of shards or nodes.

const (
	// maxBatchedIdleTime is how long after the last use of its leases a shard is part of a batch.
	maxBatchedIdleTime = 20 * time.Second
	// A batch below minRelayedBatchSize takes one call per shard instead.
	minRelayedBatchSize = 3
	// batchTimeout leaves the direct calls time to extend the leases if the relay has failed.
	batchTimeout = 800 * time.Millisecond
	// At any time, relayCount nodes relay all batches. Others take over after relayRotationPeriod.
	relayCount          = 2
	relayRotationPeriod = 2 * time.Second
)

// requestExtensionOrBatch requests a batch for a long lease, and otherwise calls requestExtension.
func (c *Cache) requestExtensionOrBatch(shard *shardLeases, usedKey leasepb.Key, isLong bool) {
	switch {
	case shard.isExtensionRequested.Load():
	case !isLong || shard.stableCtimeNs == 0:
		c.requestExtension(shard, usedKey)
	case !c.isBatchRequested.Swap(true):
		c.options.RequestBatch()
	}
}

// BeginBatch is BeginCall for the shards of an ExtendBatch call, and returns its request too.
func (c *Cache) BeginBatch() (callStarts []CallStart, _ *leasepb.ExtendBatchRequest) {
	now, request := c.options.ReadClock(), new(leasepb.ExtendBatchRequest)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, group := range slices.Sorted(maps.Keys(c.shards)) {
		shard := c.shards[group]
		isDue := shard.stableCtimeNs != 0 && shard.long.earlyExtensionTime <= now && now < shard.long.expiry
		if isDue && now < time.Duration(shard.lastUseTime.Load())+maxBatchedIdleTime &&
			!shard.isExtensionRequested.Load() {
			callStart := c.beginCallLocked(shard, now)
			callStarts = append(callStarts, callStart)
			request.Extensions = append(request.Extensions,
				&leasepb.ExtendRequest{Group: uint32(group), Lease: callStart.Request})
		}
	}
	return callStarts, request
}

// FinishBatch applies response, which may be nil. Of the shards without an update, it extends only those in use.
// A batch usually fails because of overload, which a call for each of its shards would prolong.
func (c *Cache) FinishBatch(callStarts []CallStart, response *leasepb.ExtendBatchResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, callStart := range callStarts {
		isInUse := callStart.sentAt < time.Duration(callStart.shard.lastUseTime.Load())+batchTimeout
		if updates := response.GetUpdates(); len(updates) == len(callStarts) && updates[index].GetCursor() != nil {
			c.applyUpdateLocked(callStart, updates[index])
		} else if isInUse || len(callStarts) < minRelayedBatchSize {
			c.requestExtension(callStart.shard, leasepb.Key{})
		}
	}
	c.isBatchRequested.Store(false)
}

func (h *Holder) extendBatch() {
	callStarts, request := h.BeginBatch()
	var response *leasepb.ExtendBatchResponse
	if len(callStarts) >= minRelayedBatchSize {
		ctx, cancel := context.WithTimeout(h.ctx, batchTimeout)
		defer cancel()
		// FinishBatch handles a failure.
		response, _ = leasepb.ExtendBatch.Call(ctx, h.router.GetPool(), h.ChooseRelay(), request)
	}
	h.FinishBatch(callStarts, response)
}

// ChooseRelay returns the address of the metadata node that should relay a batch now.
func (h *Holder) ChooseRelay() string {
	return h.router.GetLeaderAddress(h.options.GetShard(chooseRelaySlot(h.options.HolderID, time.Now())))
}

// chooseRelaySlot returns one of relayCount slots, which are the same for all clients with synchronized clocks. A relay
// calls every node several times a second, so the calls would be quadratic in the node count if each node relayed.
func chooseRelaySlot(holderID uint64, now time.Time) ids.Slot {
	periodIndex := uint64(now.UnixNano() / int64(relayRotationPeriod))
	return ids.Slot((periodIndex*relayCount + (holderID>>1)%relayCount) % ids.SlotCount) // Bit 0 is always set.
}
