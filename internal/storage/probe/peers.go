package probe

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/linkprobe"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// transferBytes go to the peer and back, on the connections that blocks use. That
	// is 14 jumbo frames or 90 ordinary ones.
	transferBytes    = 128 << 10
	transferTimeout  = 4 * time.Second
	transferInterval = 4 * time.Second
	// suspectInterval is used after a transfer that failed or was slow, while loss is sampled, and for a new peer.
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
	nodeID ids.NodeID
	maps   MapSource
	pool   *rpc.Pool
	peers  linkprobe.Runner[process, *peer]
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
	// Only RunProbe accesses lossSampler.
	lossSampler lossSampler

	// mu guards the remaining fields.
	mu        sync.Mutex
	latencies samples
	losses    linkprobe.LossWindow
	roundTrip time.Duration
}

// NewPeerProber returns a prober for the storage node nodeID that has not started.
func NewPeerProber(nodeID ids.NodeID, maps MapSource, pool *rpc.Pool) *PeerProber {
	return &PeerProber{nodeID: nodeID, maps: maps, pool: pool}
}

// ListReports returns the results for the peers that have been probed often enough.
func (p *PeerProber) ListReports() (reports []*controlpb.TransferReport) {
	for _, state := range p.peers.ListProbers() {
		state.mu.Lock()
		if latency := state.latencies.getMedian(); latency > 0 {
			reports = append(reports, &controlpb.TransferReport{
				PeerId: uint32(state.id), LatencyNanoseconds: int64(latency), HasFailed: latency >= transferTimeout,
				Segments: state.losses.SumCounts(), RoundTripNanoseconds: int64(state.roundTrip),
			})
		}
		state.mu.Unlock()
	}
	return reports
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
	p.peers.SetTargets(ctx, targets, func(target process) *peer { return &peer{process: target, pool: p.pool} })
}

// RunProbe implements linkprobe.Prober.
func (p *peer) RunProbe(ctx context.Context) (interval time.Duration) {
	latency := p.measureTransfer(ctx)
	statistics := p.pool.TakeLinkStatistics(p.address)
	p.mu.Lock()
	previousMedian := p.latencies.getMedian()
	p.latencies.addDuration(latency)
	p.losses.AddStatistics(time.Now(), statistics)
	p.roundTrip = statistics.MinRoundTrip
	median := p.latencies.getMedian()
	p.mu.Unlock()

	p.sendPings(ctx, p.lossSampler.planPings(latency, previousMedian, statistics), suspectInterval-latency)
	if median == 0 || max(latency, median) >= controlpb.MinSlowLatency || p.lossSampler.isActive() {
		return suspectInterval
	}
	return transferInterval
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
