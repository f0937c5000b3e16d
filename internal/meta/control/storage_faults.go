package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// This file interprets the probes that storage nodes report (package probe). It marks a node as faulty only
// by comparison with the others, so that load is no fault.
const (
	// A probe is slow if it takes slowFactor times as long as on the median node.
	slowFactor = 10
	// minWitnessDomainCount failure domains must agree that a node's transfers are bad.
	minWitnessDomainCount = 2
	// A lower load than minLoadBytesPerSecond explains no slow probe.
	minLoadBytesPerSecond = 1 << 20
	// If more than one node in nodesPerSlowNode is slow, the cause is not in those nodes.
	nodesPerSlowNode = 10
	// Distance explains roundTripsPerTransfer round trips of a test transfer, which starts
	// slowly in both directions. A round trip above maxDistanceRoundTrip is a queue instead.
	roundTripsPerTransfer = 10
	maxDistanceRoundTrip  = 300 * time.Millisecond
	// The cluster is congested if one test transfer in transfersPerDelayed is delayed, and more than
	// minDelayedCount, which two faulty nodes could cause.
	transfersPerDelayed = 20
	minDelayedCount     = 24
)

type faultKind int

const (
	// faultDisk is a disk that fails or hangs.
	faultDisk faultKind = iota
	// faultRestarts is a process that keeps ending.
	faultRestarts
	// faultUnreachable is a node with which most peers cannot exchange blocks.
	faultUnreachable
	// faultSlow is a disk or a network that is far slower than those of other nodes.
	faultSlow
	// faultLoad is a slow node whose load, or the state of the whole cluster, explains that.
	faultLoad
	// faultLoss is a node whose links lose packets, but are still fast enough.
	faultLoss
	// faultLink is a failed transfer that cannot be attributed to either node.
	faultLink
)

// isImpairment reports whether a node with the fault counts as down.
func (kind faultKind) isImpairment() bool { return kind <= faultSlow }

// faultSubject is a storage node or, if peerID is not 0, its link to another.
type faultSubject struct{ nodeID, peerID uint32 }

type storageFault struct {
	kind   faultKind
	reason string
	// mayBeCongestion is set if the cluster has been congested at any time since the fault began.
	mayBeCongestion bool
}

// direction is a node's side of a test transfer.
type direction int

const (
	outgoing direction = iota
	incoming
)

// probedNode is a storage node with recent heartbeats.
type probedNode struct {
	storageHealth
	// transfers holds, by direction, the results with the peers that are up.
	transfers [2][]transfer
}

type transfer struct {
	*controlpb.TransferReport
	peer *probedNode
}

// probeAnalysis holds the probes of all nodes, and what is typical among them.
type probeAnalysis struct {
	nodes []*probedNode
	// A probe that takes more nanoseconds than these is slow.
	transferLimit, diskLimit int64
	medianLoad               uint64
	// With hasFewDomains, each node is a witness of its own.
	hasFewDomains bool
	isCongested   bool
}

// findStorageFaults returns what the latest reports show, however briefly.
func findStorageFaults(storage []storageHealth) map[faultSubject]storageFault {
	analysis := newProbeAnalysis(storage)
	faults, counts := make(map[faultSubject]storageFault), make(map[faultKind]int)
	for _, probed := range analysis.nodes {
		if fault := analysis.findNodeFault(probed); fault != nil {
			faults[faultSubject{nodeID: probed.node.Id}] = *fault
			counts[fault.kind]++
		}
	}
	for subject, fault := range faults {
		switch {
		case fault.kind == faultUnreachable && 2*counts[faultUnreachable] > len(analysis.nodes):
			delete(faults, subject) // The network is partitioned, so the links are named instead.
		case fault.kind == faultSlow && counts[faultSlow] > max(len(analysis.nodes)/nodesPerSlowNode, 1):
			faults[subject] = storageFault{faultLoad, fault.reason, fault.mayBeCongestion}
		}
	}
	for _, current := range storage {
		if current.isRestarting {
			faults[faultSubject{nodeID: current.node.Id}] = storageFault{kind: faultRestarts, reason: restartLoopReason}
		}
	}
	analysis.addLinkFaults(faults)
	return faults
}

func newProbeAnalysis(storage []storageHealth) *probeAnalysis {
	analysis, nodesByID := new(probeAnalysis), make(map[uint32]*probedNode)
	for _, current := range storage {
		if current.hasHeartbeat && current.node.State != stateRemoved {
			nodesByID[current.node.Id] = &probedNode{storageHealth: current}
			analysis.nodes = append(analysis.nodes, nodesByID[current.node.Id])
		}
	}
	for _, source := range analysis.nodes {
		for _, report := range source.report.GetTransfers() {
			target := nodesByID[report.PeerId]
			if target != nil && target.isUp {
				source.transfers[outgoing] = append(source.transfers[outgoing], transfer{report, target})
			}
			if target != nil && source.isUp {
				target.transfers[incoming] = append(target.transfers[incoming], transfer{report, source})
			}
		}
	}
	analysis.computeLimits()
	analysis.detectCongestion()
	return analysis
}

// isSlowerThan reports whether the transfer exceeds limit by more nanoseconds than distance explains.
func (t transfer) isSlowerThan(limit int64) bool {
	return t.LatencyNanoseconds > limit+roundTripsPerTransfer*min(t.RoundTripNanoseconds, int64(maxDistanceRoundTrip))
}

func (a *probeAnalysis) detectCongestion() {
	totalCount, delayedCount := 0, 0
	for _, probed := range a.nodes {
		for _, result := range probed.transfers[outgoing] {
			if totalCount++; probed.isUp && !result.HasFailed && result.isSlowerThan(int64(controlpb.MinSlowLatency)) {
				delayedCount++
			}
		}
	}
	a.isCongested = delayedCount > max(totalCount/transfersPerDelayed, minDelayedCount)
}

func (a *probeAnalysis) computeLimits() {
	var transferLatencies, diskLatencies []int64
	var loads []uint64
	domains := make(map[domainKey]bool)
	for _, probed := range a.nodes {
		if !probed.isUp {
			continue
		}
		domains[getDomainKey(probed.node)] = true
		diskLatencies = append(diskLatencies, probed.report.GetDiskLatencyNanoseconds())
		loads = append(loads, probed.report.GetLoadBytesPerSecond())
		// A node's fastest transfer is the one that no faulty peer has delayed.
		var latencies []int64
		for _, result := range probed.transfers[outgoing] {
			if !result.HasFailed {
				latencies = append(latencies, result.LatencyNanoseconds)
			}
		}
		if len(latencies) > 0 {
			transferLatencies = append(transferLatencies, slices.Min(latencies))
		}
	}
	a.transferLimit = max(slowFactor*getMedian(transferLatencies), int64(controlpb.MinSlowLatency))
	a.diskLimit = max(slowFactor*getMedian(diskLatencies), int64(controlpb.MinSlowLatency))
	a.medianLoad, a.hasFewDomains = getMedian(loads), len(domains) < placement.CopyCount
}

// getMedian sorts values, and returns 0 if there are none.
func getMedian[Number int64 | uint64](values []Number) Number {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// findNodeFault returns the worst fault of a node, or nil. A node that does about its share of the
// work may be slow. It may time out if the cluster is congested, or if it does far more.
func (a *probeAnalysis) findNodeFault(probed *probedNode) *storageFault {
	newFaultWithLoadLimit := func(limit uint64, kind faultKind, reason string) *storageFault {
		if probed.report.GetLoadBytesPerSecond() > max(limit, minLoadBytesPerSecond) {
			kind = faultLoad
		}
		return &storageFault{kind, reason, a.isCongested}
	}
	isSlow := func(result transfer) bool { return result.isSlowerThan(a.transferLimit) }
	hasFailed := func(result transfer) bool { return result.HasFailed && result.LatencyNanoseconds > a.transferLimit }
	isLossy := func(result transfer) bool { return result.Segments.IsLossy() }
	formatLimit := func(limit int64) string { return time.Duration(limit).Round(time.Millisecond).String() }
	switch {
	case probed.report.GetDiskFault() != "":
		return &storageFault{kind: faultDisk, reason: fmt.Sprintf("%.200s", probed.report.DiskFault)}
	case a.hasBadTransfers(probed, hasFailed):
		loadLimit := 2 * a.medianLoad
		if a.isCongested {
			loadLimit = a.medianLoad / 2
		}
		return newFaultWithLoadLimit(loadLimit, faultUnreachable, "its transfers with other storage nodes fail")
	case a.hasBadTransfers(probed, isSlow):
		return newFaultWithLoadLimit(a.medianLoad/2, faultSlow,
			"its test transfers take over "+formatLimit(a.transferLimit))
	case probed.report.GetDiskLatencyNanoseconds() > a.diskLimit:
		return newFaultWithLoadLimit(a.medianLoad/2, faultSlow,
			"a write to its disk takes over "+formatLimit(a.diskLimit))
	case a.hasBadTransfers(probed, isLossy):
		return &storageFault{kind: faultLoss, reason: linkStateReasons[linkLossy]}
	}
	return nil
}

// hasBadTransfers reports whether, in either direction, a node's transfers are bad with
// several failure domains and with most of those that it is probed with. A peer
// counts only if it has a good transfer in the same role with some node.
func (a *probeAnalysis) hasBadTransfers(probed *probedNode, isBad func(transfer) bool) bool {
	isGood := func(result transfer) bool { return !isBad(result) }
	for side, peerSide := range [...]direction{outgoing: incoming, incoming: outgoing} {
		witnesses, goodDomains := make(map[domainKey]bool), make(map[domainKey]bool)
		for _, result := range probed.transfers[side] {
			domain := getDomainKey(result.peer.node)
			if a.hasFewDomains {
				domain = domainKey{nodeID: result.peer.node.Id}
			}
			if slices.ContainsFunc(result.peer.transfers[peerSide], isGood) || isGood(result) {
				witnesses[domain] = true
			}
			if isGood(result) {
				goodDomains[domain] = true
			}
		}
		if count := len(witnesses) - len(goodDomains); count >= minWitnessDomainCount && count > len(goodDomains) {
			return true
		}
	}
	return false
}

// addLinkFaults adds the failed transfers that the faults of nodes do not explain.
func (a *probeAnalysis) addLinkFaults(faults map[faultSubject]storageFault) {
	isSound := func(probed *probedNode) bool {
		_, hasFault := faults[faultSubject{nodeID: probed.node.Id}]
		return probed.isUp && !hasFault
	}
	for _, source := range a.nodes {
		for _, result := range source.transfers[outgoing] {
			if target := result.peer; result.HasFailed && isSound(source) && isSound(target) {
				link := faultSubject{source.node.Id, target.node.Id}
				faults[link] = storageFault{kind: faultLink, reason: source.node.Name + " to " + target.node.Name}
			}
		}
	}
}

// domainKey identifies a failure domain. A node without one is a domain of its own.
type domainKey struct {
	name   string
	nodeID uint32
}

func getDomainKey(node *controlpb.StorageNode) domainKey {
	if node.FailureDomain == "" {
		return domainKey{nodeID: node.Id}
	}
	return domainKey{name: node.FailureDomain}
}
