package probe

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/linkprobe"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// transferBytes go to the peer and back, on the connections that blocks use. That
	// is 14 jumbo frames or 90 ordinary ones.
	transferBytes    = 128 << 10
	transferTimeout  = 4 * time.Second
	transferInterval = 4 * time.Second
	transferJitter   = 500 * time.Millisecond
	// suspectInterval is used while a link becomes slow or fast, while loss is sampled, and for a new peer.
	suspectInterval = time.Second
)

var transferPayload [transferBytes]byte

// MapSource supplies the cluster map.
type MapSource interface {
	// WatchMap returns the map and a channel that closes when it changes.
	WatchMap() (*placement.Map, <-chan struct{})
}

// PeerProber makes test transfers to the peers that the map assigns to one node.
type PeerProber struct {
	nodeID    ids.NodeID
	maps      MapSource
	pool      *rpc.Pool
	slowNodes *placement.SlowNodes
	peers     linkprobe.Runner[process, *peer]
}

// process identifies one run of a peer, so that a restart discards its results.
type process struct {
	id                ids.NodeID
	address           string
	registeredVersion ids.MapVersion
}

type peer struct {
	process
	pool *rpc.Pool
	// isAvoided reports whether clients try either end of the link last.
	isAvoided func() bool
	// Only RunProbe accesses lossSampler.
	lossSampler lossSampler

	// mu guards the remaining fields.
	mu        sync.Mutex
	latencies samples
	losses    linkprobe.LossWindow
	roundTrip time.Duration
	// lastLatency is that of the last transfer. transferStartTime is zero between transfers.
	lastLatency       time.Duration
	transferStartTime time.Time
}

// NewPeerProber returns a prober for the storage node nodeID that has not started.
func NewPeerProber(nodeID ids.NodeID, maps MapSource, pool *rpc.Pool, slowNodes *placement.SlowNodes) *PeerProber {
	return &PeerProber{nodeID: nodeID, maps: maps, pool: pool, slowNodes: slowNodes}
}

// ListReports returns the results for the peers that have been probed often enough.
func (p *PeerProber) ListReports() (reports []*controlpb.TransferReport) {
	for _, state := range p.peers.ListProbers() {
		state.mu.Lock()
		if latency := state.latencies.getMedian(); latency > 0 {
			reports = append(reports, &controlpb.TransferReport{
				PeerId: uint32(state.id), LatencyNanoseconds: int64(latency), HasFailed: latency >= transferTimeout,
				Segments: state.losses.SumCounts(), RoundTripNanoseconds: int64(state.roundTrip),
				LatestLatencyNanoseconds: int64(state.getLatestLatencyLocked()),
			})
		}
		state.mu.Unlock()
	}
	return reports
}

// getLatestLatencyLocked includes the current transfer, so that a stall shows before the transfer ends.
func (p *peer) getLatestLatencyLocked() time.Duration {
	if p.transferStartTime.IsZero() {
		return p.lastLatency
	}
	return max(p.lastLatency, time.Since(p.transferStartTime))
}

// Run probes until ctx ends.
func (p *PeerProber) Run(ctx context.Context) {
	defer p.peers.Wait()
	for ctx.Err() == nil {
		clusterMap, mapChanged := p.maps.WatchMap()
		// Nodes of release 0.3.0 do not serve storagepb.Echo.
		if clusterMap.Record().GetClusterVersion() >= version.Format2 {
			p.updatePeers(ctx, clusterMap)
		}
		select {
		case <-ctx.Done():
		case <-mapChanged:
		}
	}
}

func (p *PeerProber) updatePeers(ctx context.Context, clusterMap *placement.Map) {
	var targets []process
	for _, node := range clusterMap.ListProbePeers(p.nodeID) {
		targets = append(targets, process{node.ID, node.Address, node.RegisteredVersion})
	}
	p.peers.SetTargets(ctx, targets, func(target process) *peer {
		return &peer{process: target, pool: p.pool, isAvoided: func() bool {
			return p.isAvoided(p.nodeID) || p.isAvoided(target.id)
		}}
	})
}

func (p *PeerProber) isAvoided(id ids.NodeID) bool {
	clusterMap, _ := p.maps.WatchMap()
	return p.slowNodes.Contains(id) || clusterMap.GetStorageNode(id).Down
}

// RunProbe implements linkprobe.Prober.
func (p *peer) RunProbe(ctx context.Context) (interval time.Duration) {
	p.mu.Lock()
	p.transferStartTime = time.Now()
	p.mu.Unlock()
	latency := p.measureTransfer(ctx)
	statistics := p.pool.TakeLinkStatistics(p.address)
	p.mu.Lock()
	p.lastLatency, p.transferStartTime = latency, time.Time{}
	previousMedian := p.latencies.getMedian()
	p.latencies.addDuration(latency)
	p.losses.AddStatistics(time.Now(), statistics)
	p.roundTrip = statistics.MinRoundTrip
	median := p.latencies.getMedian()
	p.mu.Unlock()

	isSampling := false
	if p.isAvoided() {
		p.lossSampler.suspendSampling()
	} else {
		pingCount := p.lossSampler.planPings(latency, previousMedian, statistics)
		p.lossSampler.sendPings(ctx, pingCount, suspectInterval-latency, p.sendPing)
		isSampling = p.lossSampler.isActive()
	}
	if isSampling {
		return suspectInterval
	}
	return getTransferInterval(latency, median)
}

// getTransferInterval returns the interval after a transfer that took latency. Frequent transfers only serve to
// update the median: once that is slow too, they would keep the link of an overloaded node saturated.
func getTransferInterval(latency, median time.Duration) time.Duration {
	if median == 0 || (latency >= controlpb.MinSlowLatency) != (median >= controlpb.MinSlowLatency) {
		return suspectInterval
	}
	// The peers of a node drift apart, so that some transfer soon meets a new fault.
	return transferInterval - transferJitter + rand.N(2*transferJitter)
}

func (p *peer) sendPing(ctx context.Context) {
	_, _ = nodepb.Ping.Call(ctx, p.pool, p.address, &nodepb.PingRequest{}) // Only its segments matter.
}

// measureTransfer returns the duration of one transfer, or transferTimeout if it fails.
func (p *peer) measureTransfer(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	startTime, request := time.Now(), &storagepb.EchoRequest{NodeId: uint32(p.id)}
	_, echoed, err := storagepb.Echo.Call(ctx, p.pool, p.address, request, transferPayload[:])
	bufpool.Put(echoed)
	if err != nil {
		return transferTimeout
	}
	return time.Since(startTime)
}
