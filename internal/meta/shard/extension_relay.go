package shard

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// relayInterval is how long a node collects the extensions for another node.
	relayInterval = 250 * time.Millisecond
	// relayTimeout bounds the call to that node. The client extends the failed shards by itself.
	relayTimeout = 400 * time.Millisecond
)

// extensionRelay serves ExtendBatch. It sends each node one call per relayInterval for all of its clients. It
// has no part in safety, because a lease counts from the client's request, and only the leader extends it.
type extensionRelay struct {
	peers *peers

	mutex sync.Mutex
	// unsent has the batch that is being collected, by the address of its node.
	unsent map[string]*relayedBatch
}

type relayedBatch struct {
	request leasepb.ExtendBatchRequest
	// updates is set before done closes. It is nil if the call has failed.
	updates []*namespacepb.LeaseUpdate
	done    chan struct{}
}

func (s *Service) registerExtensionRelay() {
	relay := &extensionRelay{peers: s.peers, unsent: make(map[string]*relayedBatch)}
	leasepb.ExtendBatch.Handle(s.options.Endpoint.Server, s.bindBatchHandler("extend_batch", relay.forwardExtensions))
	leasepb.ExtendRelayed.Handle(s.options.Endpoint.Server, s.bindBatchHandler("extend_relayed", s.extendOnLeaders))
}

// bindBatchHandler returns a handler that validates its request. extend replaces the updates that succeed.
func (s *Service) bindBatchHandler(
	name string, extend func(context.Context, []*leasepb.ExtendRequest, []*namespacepb.LeaseUpdate),
) func(context.Context, *leasepb.ExtendBatchRequest) (*leasepb.ExtendBatchResponse, error) {
	latency := s.metrics.callSeconds.WithLabelValues(name)
	return func(ctx context.Context, request *leasepb.ExtendBatchRequest) (*leasepb.ExtendBatchResponse, error) {
		if count := len(request.Extensions); count > leasepb.MaxBatchedExtensions {
			return nil, fserr.New(fserr.Invalid, "%d extensions, expected up to %d",
				count, leasepb.MaxBatchedExtensions)
		}
		start, response := time.Now(), new(leasepb.ExtendBatchResponse)
		for index, extension := range request.Extensions {
			if extension.UsedKey != nil || len(extension.StaleInodes) > 0 {
				return nil, fserr.New(fserr.Invalid, "extension %d of the batch has used_key or stale_inodes", index)
			}
			response.Updates = append(response.Updates, new(namespacepb.LeaseUpdate))
		}
		extend(ctx, request.Extensions, response.Updates)
		latency.Observe(time.Since(start).Seconds())
		return response, nil
	}
}

// forwardExtensions returns within relayInterval and relayTimeout.
func (r *extensionRelay) forwardExtensions(
	_ context.Context, extensions []*leasepb.ExtendRequest, updates []*namespacepb.LeaseUpdate,
) {
	batches, offsets := make([]*relayedBatch, len(extensions)), make([]int, len(extensions))
	for index, extension := range extensions {
		batches[index], offsets[index] = r.queueExtension(extension)
	}
	for index, batch := range batches {
		if batch == nil {
			continue
		}
		if <-batch.done; offsets[index] < len(batch.updates) {
			updates[index] = batch.updates[offsets[index]]
		}
	}
}

// queueExtension returns nil if this node's map lacks the group of extension.
func (r *extensionRelay) queueExtension(extension *leasepb.ExtendRequest) (_ *relayedBatch, offset int) {
	address := r.peers.router.GetLeaderAddress(ids.GroupID(extension.Group))
	if address == "" {
		return nil, 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch := r.unsent[address]
	if batch == nil || len(batch.request.Extensions) == leasepb.MaxBatchedExtensions {
		batch = &relayedBatch{done: make(chan struct{})}
		r.unsent[address] = batch
		time.AfterFunc(relayInterval, func() { r.sendBatch(address, batch) })
	}
	batch.request.Extensions = append(batch.request.Extensions, extension)
	return batch, len(batch.request.Extensions) - 1
}

func (r *extensionRelay) sendBatch(address string, batch *relayedBatch) {
	r.mutex.Lock()
	if r.unsent[address] == batch {
		delete(r.unsent, address)
	}
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(r.peers.ctx, relayTimeout)
	defer cancel()
	// A failure leaves the updates empty.
	response, _ := leasepb.ExtendRelayed.Call(ctx, r.peers.router.GetPool(), address, &batch.request)
	batch.updates = response.GetUpdates()
	failedGroups := make(map[uint32]bool)
	for offset, extension := range batch.request.Extensions {
		if offset >= len(batch.updates) || batch.updates[offset].Cursor == nil {
			failedGroups[extension.Group] = true
		}
	}
	close(batch.done)
	r.findLeaders(failedGroups)
}

// findLeaders makes the router learn the leaders of groups, through extensions without a holder.
func (r *extensionRelay) findLeaders(groups map[uint32]bool) {
	var calls sync.WaitGroup
	for group := range groups {
		calls.Go(func() {
			_, _ = leaderclient.Call(r.peers.ctx, r.peers.router, ids.GroupID(group), leasepb.Extend,
				&leasepb.ExtendRequest{Group: group})
		})
	}
	calls.Wait()
}

// extendOnLeaders serves the extensions of the shards that this node leads, with one ReadIndex for each shard.
func (s *Service) extendOnLeaders(
	ctx context.Context, extensions []*leasepb.ExtendRequest, updates []*namespacepb.LeaseUpdate,
) {
	indexesByGroup := make(map[uint32][]int)
	for index, extension := range extensions {
		indexesByGroup[extension.Group] = append(indexesByGroup[extension.Group], index)
	}
	var shards sync.WaitGroup
	for group, indexes := range indexesByGroup {
		shards.Go(func() {
			l, err := s.getLeader(ids.GroupID(group))
			if err != nil || l.ReadIndex(ctx) != nil {
				return
			}
			for _, index := range indexes {
				if update, err := l.Leases.Extend(extensions[index]); err == nil {
					updates[index] = update
				}
			}
		})
	}
	shards.Wait()
}
