package nodehealth

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// This file selects the storage nodes that callers should try last (placement.SlowNodes). Unlike an impairment,
// that changes no map and starts no repair, so it needs no confirmation, and load is no excuse. A node that was
// only overloaded becomes fast again, and one that stays slow without load becomes impaired.
const (
	// A node is avoided above avoidanceFactor times the median node's latency, and above minAvoidanceLatency.
	avoidanceFactor     = 5
	minAvoidanceLatency = 100 * time.Millisecond
	// A heartbeat is due every second. From lateHeartbeatAge on, its age is the node's latency.
	lateHeartbeatAge = 3 * time.Second
	// At most one node in nodesPerAvoidedNode is avoided or down, which adds a quarter to the load of the others.
	nodesPerAvoidedNode = 5
	// In a loaded cluster, a node stays avoided for one to two hold times after its last slow probe. The hold time
	// doubles with each relapse within relapseWindow.
	minHoldTime   = 4 * time.Second
	maxHoldTime   = 16 * time.Second
	relapseWindow = 30 * time.Second
)

// Avoidance is the state of the selection. It is immutable, and the zero value avoids no node.
type Avoidance struct {
	// Bitmap has the avoided nodes.
	Bitmap  placement.NodeBitmap
	records map[uint32]avoidanceRecord
}

type avoidanceRecord struct {
	// registeredVersion identifies the process that was slow.
	registeredVersion uint64
	holdTime          time.Duration
	// The first and the last slow probe and the end of the hold, on the leader's clock.
	firstSlowTime, lastSlowTime, releaseTime time.Duration
}

// HasLasted reports whether the node id is avoided, and has been slow at times FaultConfirmationDelay apart.
func (a Avoidance) HasLasted(id uint32) bool {
	record := a.records[id]
	return a.Bitmap.Contains(ids.NodeID(id)) && record.lastSlowTime-record.firstSlowTime >= FaultConfirmationDelay
}

// TrackLatencies returns the successor of a at the time now.
func (a Avoidance) TrackLatencies(storage []StorageNode, now time.Duration) Avoidance {
	analysis := newProbeAnalysis(storage)
	latencies, limit := estimateLatencies(storage, analysis)
	next := Avoidance{records: make(map[uint32]avoidanceRecord)}
	var candidates []*controlpb.StorageNode
	for _, current := range storage {
		node := current.Node
		record, isKnown := a.records[node.Id]
		isKnown = isKnown && record.registeredVersion == node.RegisteredVersion &&
			now < record.releaseTime+relapseWindow
		isSlow := latencies[node.Id] > limit
		switch {
		case isSlow && !isKnown:
			record = avoidanceRecord{
				registeredVersion: node.RegisteredVersion, holdTime: minHoldTime, firstSlowTime: now,
			}
		case isSlow && now >= record.releaseTime:
			record.holdTime = min(2*record.holdTime, maxHoldTime)
		case !isKnown:
			continue
		}
		if isSlow {
			// The nodes of one machine return one at a time, so that its load rises gradually.
			record.lastSlowTime = now
			record.releaseTime = now + record.holdTime + record.holdTime*time.Duration(node.Id%11)/10
		}
		next.records[node.Id] = record
		if !node.Down && (isSlow || now < record.releaseTime && analysis.medianLoad > minLoadBytesPerSecond) {
			candidates = append(candidates, node)
		}
	}
	// Among the nodes that are fast again, those whose hold ends last keep their turn.
	slices.SortStableFunc(candidates, func(left, right *controlpb.StorageNode) int {
		return cmp.Or(cmp.Compare(max(latencies[right.Id], limit), max(latencies[left.Id], limit)),
			cmp.Compare(next.records[right.Id].releaseTime, next.records[left.Id].releaseTime))
	})
	next.Bitmap = placement.NewNodeBitmap(limitAvoidedNodes(storage, candidates)...)
	return next
}

// estimateLatencies returns the nanoseconds that a caller waits for each node that is not down, and the limit
// above which a node is slow.
func estimateLatencies(storage []StorageNode, analysis *probeAnalysis) (latencies map[uint32]int64, limit int64) {
	latencies = analysis.attributeLinkLatencies()
	for _, current := range storage {
		if id := current.Node.Id; !current.Node.Down && !current.Node.IsRemoved() {
			latencies[id] = max(latencies[id], current.Report.GetDiskLatencyNanoseconds())
			if current.HeartbeatAge >= lateHeartbeatAge {
				latencies[id] = max(latencies[id], int64(current.HeartbeatAge))
			}
		}
	}
	return latencies, computeAvoidanceLimit(latencies)
}

func computeAvoidanceLimit(latencies map[uint32]int64) int64 {
	return max(avoidanceFactor*getMedianLatency(latencies), int64(minAvoidanceLatency))
}

func getMedianLatency(latencies map[uint32]int64) int64 {
	return getLowerMedian(slices.Collect(maps.Values(latencies)))
}

// attributeLinkLatencies returns the median latency of each node's links. A slow link implicates both of its
// nodes, so they are judged from the slowest on, and a slow node's links do not count against its peers.
func (a *probeAnalysis) attributeLinkLatencies() map[uint32]int64 {
	latencies, meanLatencies := make(map[uint32]int64), make(map[uint32]int64)
	links := make(map[uint32]map[uint32]int64)
	for _, probed := range a.nodes {
		if id := probed.Node.Id; !probed.Node.Down {
			links[id] = probed.getLinkLatencies()
			latencies[id] = getMedianLatency(links[id])
			for _, latency := range links[id] {
				meanLatencies[id] += latency / int64(len(links[id]))
			}
		}
	}
	limit := computeAvoidanceLimit(latencies)
	for _, id := range slices.SortedFunc(maps.Keys(links), func(left, right uint32) int {
		return cmp.Or(cmp.Compare(meanLatencies[right], meanLatencies[left]), cmp.Compare(left, right))
	}) {
		if latencies[id] = min(latencies[id], getMedianLatency(links[id])); latencies[id] > limit {
			for peerID := range links[id] {
				delete(links[peerID], id)
			}
		}
	}
	return latencies
}

// getLinkLatencies returns, by peer, the nanoseconds by which the slower of the latest transfers in the two
// directions exceeded what distance explains.
func (p *probedNode) getLinkLatencies() map[uint32]int64 {
	latencies := make(map[uint32]int64)
	for _, result := range slices.Concat(p.transfers[:]...) {
		if id := result.peer.Node.Id; result.LatestLatencyNanoseconds > 0 {
			latencies[id] = max(latencies[id], result.LatestLatencyNanoseconds-result.getDistanceLatency())
		}
	}
	return latencies
}

// limitAvoidedNodes returns the first of candidates whose load the other nodes can take.
func limitAvoidedNodes(storage []StorageNode, candidates []*controlpb.StorageNode) (selected []ids.NodeID) {
	var weighted []*controlpb.StorageNode
	domains := make(map[DomainKey]int)
	for _, current := range storage {
		if current.Node.HasWeight() {
			weighted = append(weighted, current.Node)
			domains[GetDomainKey(current.Node)]++
		}
	}
	// With as many domains as copies, a node's load can only move within its domain.
	getPool := func(node *controlpb.StorageNode) DomainKey {
		if len(domains) == placement.CopyCount {
			return GetDomainKey(node)
		}
		return DomainKey{}
	}
	nodeCounts, avoidedCounts := make(map[DomainKey]int), make(map[DomainKey]int)
	for _, node := range weighted {
		if nodeCounts[getPool(node)]++; node.Down {
			avoidedCounts[getPool(node)]++
		}
	}
	for _, node := range candidates {
		if pool := getPool(node); avoidedCounts[pool] < max(nodeCounts[pool]/nodesPerAvoidedNode, 1) {
			avoidedCounts[pool]++
			selected = append(selected, ids.NodeID(node.Id))
		}
	}
	return selected
}
