package controlclient

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// ErrRegistrationExpired means that a storage node must discard its id, map and GC cycle, and start again.
var ErrRegistrationExpired = errors.New("metadata disks were declared lost after the storage node registered")

// Registration is a storage node's membership of the cluster. It sends
// heartbeats, keeps the client's map current and learns of GC cycles. It is
// safe for concurrent use.
type Registration struct {
	client      *Client
	nodeID      ids.NodeID
	request     *controlpb.RegisterStorageRequest
	incarnation string
	getReport   func() *controlpb.StorageReport
	cycle       watch.Value[*controlpb.GCCycle]
	epoch       watch.Value[uint64]
	slowNodes   watch.Value[placement.NodeBitmap]
	// cancelPoll abandons the heartbeat in flight.
	cancelPoll atomic.Pointer[context.CancelFunc]

	cancel context.CancelFunc
	done   chan struct{}
}

// RegisterStorage announces a storage process and starts its heartbeats, each
// of which calls getReport for a new message.
// It waits for a control leader until ctx ends. It
// fails with fserr.Invalid if the node was removed or its disk belongs to
// another cluster.
func (c *Client) RegisterStorage(
	ctx context.Context, request *controlpb.RegisterStorageRequest, getReport func() *controlpb.StorageReport,
) (*Registration, error) {
	request.NewestFormat = uint32(version.NewestFormat)
	request.RevokedNames = c.endpoint.ListRevokedNames()
	response, err := Call(ctx, c, controlpb.RegisterStorage, request)
	for fserr.Is(err, fserr.Unavailable) && ctx.Err() == nil {
		c.pauseAfterFailure(ctx, "register the storage node", err)
		response, err = Call(ctx, c, controlpb.RegisterStorage, request)
	}
	if err == nil {
		err = c.ApplyMap(response.Map)
	}
	if err != nil {
		return nil, err
	}
	c.registeredMap.Store(response.Map)
	registration := &Registration{
		client:      c,
		nodeID:      ids.NodeID(response.NodeId),
		request:     request,
		incarnation: response.Map.GetIncarnation(),
		getReport:   getReport,
		done:        make(chan struct{}),
	}
	ctx, registration.cancel = context.WithCancel(context.WithoutCancel(ctx))
	go registration.runHeartbeats(ctx)
	return registration, nil
}

// RegisterAgain announces that the node's blocks have changed as they can in a restart.
// It retries until it succeeds or ctx ends.
func (r *Registration) RegisterAgain(ctx context.Context) {
	request := r.request.CloneVT()
	request.ClusterId, request.IsDiskChange = r.client.GetMap().ClusterID(), true
	for ctx.Err() == nil {
		response, err := Call(ctx, r.client, controlpb.RegisterStorage, request)
		if err == nil {
			err = r.client.ApplyMap(response.Map)
		}
		if err == nil {
			return
		}
		r.client.pauseAfterFailure(ctx, "register the storage node again", err)
	}
}

// NodeID returns the id of the storage node.
func (r *Registration) NodeID() ids.NodeID { return r.nodeID }

// WatchCycle returns the latest GC cycle with complete marks, or nil, and a
// channel that closes when a later one arrives.
func (r *Registration) WatchCycle() (*controlpb.GCCycle, <-chan struct{}) { return r.cycle.Watch() }

// WatchEpoch returns the highest epoch that a control leader has named, and a channel that closes when that rises.
func (r *Registration) WatchEpoch() (uint64, <-chan struct{}) { return r.epoch.Watch() }

// WatchSlowNodes returns the slow storage nodes of the last heartbeat, and a channel that closes after the next one.
func (r *Registration) WatchSlowNodes() (placement.NodeBitmap, <-chan struct{}) {
	return r.slowNodes.Watch()
}

// SendReport makes the next heartbeat leave immediately, for example after a sweep
// or a repair pass. It does not block.
func (r *Registration) SendReport() {
	if cancel := r.cancelPoll.Load(); cancel != nil {
		(*cancel)()
	}
}

// Done returns a channel that closes after Close, or when the registration expires.
func (r *Registration) Done() <-chan struct{} { return r.done }

// Close stops the heartbeats.
func (r *Registration) Close() {
	r.cancel()
	<-r.done
}

func (r *Registration) runHeartbeats(ctx context.Context) {
	defer close(r.done)
	for ctx.Err() == nil {
		pollCtx, cancel := context.WithCancel(ctx)
		r.cancelPoll.Store(&cancel)
		err := r.sendHeartbeat(pollCtx)
		if fserr.Is(err, fserr.SessionExpired) {
			r.client.logger.Warn("the storage node starts again", "error", err)
			cancel()
			return
		}
		r.client.pauseAfterFailure(pollCtx, "send a heartbeat", err)
		cancel()
	}
}

func (r *Registration) sendHeartbeat(ctx context.Context) error {
	report := r.getReport()
	report.NewestFormat = uint32(version.NewestFormat)
	response, err := Poll(ctx, r.client, controlpb.Heartbeat, &controlpb.HeartbeatRequest{
		NodeId:          uint32(r.nodeID),
		Address:         r.request.Address,
		Incarnation:     r.incarnation,
		RecoveryVersion: r.client.registeredMap.Load().GetRecoveryVersion(),
		Report:          report,
		KnownMapVersion: r.client.getMapVersion(),
		KnownCycleEpoch: r.cycle.Load().GetEpoch(),
		WaitNanoseconds: int64(pollWait),
	})
	if err != nil {
		return err
	}
	if err := r.client.ApplyMap(response.Map); err != nil {
		return err
	}
	r.slowNodes.Store(response.SlowNodes)
	if response.Epoch > r.epoch.Load() {
		r.epoch.Store(response.Epoch)
	}
	if response.Cycle != nil {
		r.cycle.Store(response.Cycle)
	}
	return nil
}
