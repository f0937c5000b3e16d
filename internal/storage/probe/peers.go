package probe

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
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
	// is 14 jumbo frames or 90 ordinary ones, enough to meet a loss of a few percent.
	transferBytes    = 128 << 10
	transferTimeout  = 4 * time.Second
	transferInterval = 4 * time.Second
	// suspectInterval is used after a transfer that failed, was slow or lost packets, and for a new peer.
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

	// mu guards peers and their results.
	mu    sync.Mutex
	peers map[process]*peer
}

// process identifies one run of a peer, so that a restart discards its results.
type process struct {
	id                ids.NodeID
	address           string
	registeredVersion ids.MapVersion
}

type peer struct {
	cancel    context.CancelFunc
	latencies samples
	losses    linkprobe.LossWindow
	roundTrip time.Duration
}

// NewPeerProber returns a prober for the storage node nodeID that has not started.
func NewPeerProber(nodeID ids.NodeID, maps MapSource, pool *rpc.Pool) *PeerProber {
	return &PeerProber{nodeID: nodeID, maps: maps, pool: pool, peers: make(map[process]*peer)}
}

// ListReports returns the results for the peers that have been probed often enough.
func (p *PeerProber) ListReports() (reports []*controlpb.TransferReport) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for target, state := range p.peers {
		if latency := state.latencies.getMedian(); latency > 0 {
			reports = append(reports, &controlpb.TransferReport{
				PeerId: uint32(target.id), LatencyNanoseconds: int64(latency), HasFailed: latency >= transferTimeout,
				Segments: state.losses.SumCounts(), RoundTripNanoseconds: int64(state.roundTrip),
			})
		}
	}
	return reports
}

// Run probes until ctx ends.
func (p *PeerProber) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for ctx.Err() == nil {
		clusterMap, mapChanged := p.maps.WatchMap()
		// Nodes of release 0.3.0 do not serve storagepb.Echo.
		if clusterMap.Record().GetClusterVersion() >= version.Format2 {
			p.updatePeers(ctx, clusterMap, &workers)
		}
		select {
		case <-ctx.Done():
		case <-mapChanged:
		}
	}
}

func (p *PeerProber) updatePeers(ctx context.Context, clusterMap *placement.Map, workers *sync.WaitGroup) {
	var targets []process
	for _, node := range clusterMap.ListProbePeers(p.nodeID) {
		targets = append(targets, process{node.ID, node.Address, node.RegisteredVersion})
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for target, state := range p.peers {
		if !slices.Contains(targets, target) {
			state.cancel()
			delete(p.peers, target)
		}
	}
	for _, target := range targets {
		if p.peers[target] == nil {
			ctx, cancel := context.WithCancel(ctx)
			state := &peer{cancel: cancel}
			p.peers[target] = state
			workers.Go(func() { p.probePeer(ctx, target, state) })
		}
	}
}

func (p *PeerProber) probePeer(ctx context.Context, target process, state *peer) {
	for ctx.Err() == nil {
		startTime := time.Now()
		latency := p.measureTransfer(ctx, target)
		statistics := p.pool.TakeLinkStatistics(target.address)
		p.mu.Lock()
		state.latencies.addDuration(latency)
		state.losses.AddStatistics(time.Now(), statistics)
		state.roundTrip = statistics.MinRoundTrip
		latencies := state.latencies
		p.mu.Unlock()
		interval := transferInterval
		median := latencies.getMedian()
		if median == 0 || max(latency, median) >= controlpb.MinSlowLatency || statistics.LostSegmentCount > 0 {
			interval = suspectInterval
		}
		ctxtime.Sleep(ctx, interval-time.Since(startTime))
	}
}

// measureTransfer returns the duration of one transfer, or transferTimeout if it fails.
func (p *PeerProber) measureTransfer(ctx context.Context, target process) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	startTime, request := time.Now(), &storagepb.EchoRequest{NodeId: uint32(target.id)}
	_, echoed, err := storagepb.Echo.Call(ctx, p.pool, target.address, request, transferPayload[:])
	bufpool.Put(echoed)
	if err != nil {
		return transferTimeout
	}
	return time.Since(startTime)
}
