package nodehealth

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
	// minReportingDomainCount failure domains must agree that a node's transfers are bad.
	minReportingDomainCount = 2
	// A lower load than minLoadBytesPerSecond explains no slow probe.
	minLoadBytesPerSecond = 1 << 20
	// If more than one node in nodesPerSlowNode is slow, the cause is not in those nodes.
	nodesPerSlowNode = 10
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
	// FaultLink is a failed transfer that cannot be attributed to either node.
	FaultLink
)

// isImpairment reports whether a node with the fault counts as down.
func (kind faultKind) isImpairment() bool { return kind <= faultSlow }

// FaultSubject is a storage node or, if peerID is not 0, its link to another.
type FaultSubject struct{ NodeID, peerID uint32 }

type storageFault struct {
	Kind   faultKind
	Reason string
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
	StorageNode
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
	// With hasFewDomains, each node counts as a domain.
	hasFewDomains bool
	isCongested   bool
}

// findStorageFaults returns what the latest reports show, however briefly.
func findStorageFaults(storage []StorageNode) map[FaultSubject]storageFault {
	analysis := newProbeAnalysis(storage)
	faults, counts := make(map[FaultSubject]storageFault), make(map[faultKind]int)
	for _, probed := range analysis.nodes {
		if fault := analysis.findNodeFault(probed); fault != nil {
			faults[FaultSubject{NodeID: probed.Node.Id}] = *fault
			counts[fault.Kind]++
		}
	}
	for subject, fault := range faults {
		switch {
		case fault.Kind == faultUnreachable && 2*counts[faultUnreachable] > len(analysis.nodes):
			delete(faults, subject) // The network is partitioned, so the links are named instead.
		case fault.Kind == faultSlow && counts[faultSlow] > max(len(analysis.nodes)/nodesPerSlowNode, 1):
			faults[subject] = storageFault{faultLoad, fault.Reason, fault.mayBeCongestion}
		}
	}
	for _, current := range storage {
		if current.IsRestarting {
			faults[FaultSubject{NodeID: current.Node.Id}] = storageFault{Kind: faultRestarts, Reason: RestartLoopReason}
		}
	}
	analysis.addLinkFaults(faults)
	return faults
}

func newProbeAnalysis(storage []StorageNode) *probeAnalysis {
	analysis, nodesByID := new(probeAnalysis), make(map[uint32]*probedNode)
	for _, current := range storage {
		if current.HasHeartbeat && current.Node.State != stateRemoved {
			nodesByID[current.Node.Id] = &probedNode{StorageNode: current}
			analysis.nodes = append(analysis.nodes, nodesByID[current.Node.Id])
		}
	}
	for _, source := range analysis.nodes {
		for _, report := range source.Report.GetTransfers() {
			target := nodesByID[report.PeerId]
			if target != nil && target.IsUp {
				source.transfers[outgoing] = append(source.transfers[outgoing], transfer{report, target})
			}
			if target != nil && source.IsUp {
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
	return t.LatencyNanoseconds > limit+t.getDistanceLatency()
}

func (t transfer) getDistanceLatency() int64 {
	return int64(controlpb.GetDistanceLatency(time.Duration(t.RoundTripNanoseconds)))
}

func (a *probeAnalysis) detectCongestion() {
	totalCount, delayedCount := 0, 0
	for _, probed := range a.nodes {
		for _, result := range probed.transfers[outgoing] {
			if totalCount++; probed.IsUp && !result.HasFailed && result.isSlowerThan(int64(controlpb.MinSlowLatency)) {
				delayedCount++
			}
		}
	}
	a.isCongested = delayedCount > max(totalCount/transfersPerDelayed, minDelayedCount)
}

func (a *probeAnalysis) computeLimits() {
	var transferLatencies, diskLatencies []int64
	var loads []uint64
	domains := make(map[DomainKey]bool)
	for _, probed := range a.nodes {
		if !probed.IsUp {
			continue
		}
		domains[GetDomainKey(probed.Node)] = true
		diskLatencies = append(diskLatencies, probed.Report.GetDiskLatencyNanoseconds())
		loads = append(loads, probed.Report.GetLoadBytesPerSecond())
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
	a.transferLimit = ComputeSlowLimit(getMedian(transferLatencies), controlpb.MinSlowLatency)
	a.diskLimit = ComputeSlowLimit(getMedian(diskLatencies), controlpb.MinSlowLatency)
	a.medianLoad, a.hasFewDomains = getMedian(loads), len(domains) < placement.CopyCount
}

// findNodeFault returns the worst fault of a node, or nil. A node that does about its share of the
// work may be slow. It may time out if the cluster is congested, or if it does far more.
func (a *probeAnalysis) findNodeFault(probed *probedNode) *storageFault {
	newFaultWithLoadLimit := func(limit uint64, kind faultKind, reason string) *storageFault {
		if probed.Report.GetLoadBytesPerSecond() > max(limit, minLoadBytesPerSecond) {
			kind = faultLoad
		}
		return &storageFault{kind, reason, a.isCongested}
	}
	isSlow := func(result transfer) bool { return result.isSlowerThan(a.transferLimit) }
	hasFailed := func(result transfer) bool { return result.HasFailed && result.LatencyNanoseconds > a.transferLimit }
	isLossy := func(result transfer) bool { return result.Segments.IsLossy() }
	formatLimit := func(limit int64) string { return time.Duration(limit).Round(time.Millisecond).String() }
	switch {
	case probed.Report.GetDiskFault() != "":
		return &storageFault{Kind: faultDisk, Reason: fmt.Sprintf("%.200s", probed.Report.DiskFault)}
	case a.hasBadTransfers(probed, hasFailed):
		loadLimit := 2 * a.medianLoad
		if a.isCongested {
			loadLimit = a.medianLoad / 2
		}
		return newFaultWithLoadLimit(loadLimit, faultUnreachable, "its transfers with other storage nodes fail")
	case a.hasBadTransfers(probed, isSlow):
		return newFaultWithLoadLimit(a.medianLoad/2, faultSlow,
			"its test transfers take over "+formatLimit(a.transferLimit))
	case probed.Report.GetDiskLatencyNanoseconds() > a.diskLimit:
		return newFaultWithLoadLimit(a.medianLoad/2, faultSlow,
			"a write to its disk takes over "+formatLimit(a.diskLimit))
	case a.hasBadTransfers(probed, isLossy):
		return &storageFault{Kind: faultLoss, Reason: linkStateReasons[linkLossy]}
	}
	return nil
}

// hasBadTransfers reports whether, in either direction, a node's transfers are bad with
// several failure domains and with most of those that it is probed with. A peer
// counts only if it has a good transfer in the same role with some node.
func (a *probeAnalysis) hasBadTransfers(probed *probedNode, isBad func(transfer) bool) bool {
	isGood := func(result transfer) bool { return !isBad(result) }
	for side, peerSide := range [...]direction{outgoing: incoming, incoming: outgoing} {
		reportingDomains, goodDomains := make(map[DomainKey]bool), make(map[DomainKey]bool)
		for _, result := range probed.transfers[side] {
			domain := GetDomainKey(result.peer.Node)
			if a.hasFewDomains {
				domain = DomainKey{nodeID: result.peer.Node.Id}
			}
			if slices.ContainsFunc(result.peer.transfers[peerSide], isGood) || isGood(result) {
				reportingDomains[domain] = true
			}
			if isGood(result) {
				goodDomains[domain] = true
			}
		}
		count := len(reportingDomains) - len(goodDomains)
		if count >= minReportingDomainCount && count > len(goodDomains) {
			return true
		}
	}
	return false
}

// addLinkFaults adds the failed transfers that the faults of nodes do not explain.
func (a *probeAnalysis) addLinkFaults(faults map[FaultSubject]storageFault) {
	isHealthy := func(probed *probedNode) bool {
		_, hasFault := faults[FaultSubject{NodeID: probed.Node.Id}]
		return probed.IsUp && !hasFault
	}
	for _, source := range a.nodes {
		for _, result := range source.transfers[outgoing] {
			if target := result.peer; result.HasFailed && isHealthy(source) && isHealthy(target) {
				link := FaultSubject{source.Node.Id, target.Node.Id}
				faults[link] = storageFault{Kind: FaultLink, Reason: source.Node.Name + " to " + target.Node.Name}
			}
		}
	}
}

// DomainKey identifies a failure domain. A node without one is a domain of its own.
type DomainKey struct {
	name   string
	nodeID uint32
}

// GetDomainKey returns the failure domain of node.
func GetDomainKey(node *controlpb.StorageNode) DomainKey {
	if node.FailureDomain == "" {
		return DomainKey{nodeID: node.Id}
	}
	return DomainKey{name: node.FailureDomain}
}
