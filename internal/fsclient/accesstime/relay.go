package accesstime

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Shortly before the first queue is due, the tracker sends all queues to one metadata node, which combines them with
// those of other clients. So its calls do not grow with the number of shards. After a failure each queue's own sender
// reports it at the usual time.

const (
	relayTimeout = 3 * time.Second
	// Fewer than minRelayedShardCount queues are left to their senders.
	minRelayedShardCount = 3
)

func (t *Tracker) scheduleRelayLocked() {
	if t.isRelayScheduled || t.options.Relay == nil {
		return
	}
	t.isRelayScheduled = true
	t.senders.Go(func() {
		if ctxtime.Sleep(t.delayCtx, normalDelay-relayTimeout) {
			t.relayQueues()
		}
	})
}

func (t *Tracker) relayQueues() {
	batches, request := make(map[*shardQueue][]*namespacepb.InodeAccess), new(namespacepb.ReportAccessesRequest)
	t.mu.Lock()
	t.isRelayScheduled = false
	for _, queue := range t.queues {
		if count := len(queue.accesses); count > 0 && len(request.Accesses)+count <= namespacepb.MaxRelayedAccesses {
			batches[queue] = slices.Collect(maps.Values(queue.accesses))
			request.Accesses = append(request.Accesses, batches[queue]...)
		}
	}
	t.mu.Unlock()
	ctx, cancel := context.WithTimeout(t.delayCtx, relayTimeout)
	defer cancel()
	if len(batches) < minRelayedShardCount || !t.updateEnabled() || t.options.Relay(ctx, request) != nil {
		return
	}
	for queue, batch := range batches {
		if t.finishBatch(queue, batch, true) {
			watch.Notify(queue.emptied)
		}
	}
}
