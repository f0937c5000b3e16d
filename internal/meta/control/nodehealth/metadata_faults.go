package nodehealth

import (
	"cmp"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// This file interprets the probes of metadata nodes (package linkprobe). A bad link has
// two ends, so an observer's word counts only if its links to other nodes are good.
const (
	// A fault needs one reporter in observersPerReporter observers, within these limits. Each reporter
	// of the median node requires noiseFactor more, because congestion produces those for every node.
	minReporterCount, maxReporterCount = 2, FullObserverCount / 2
	observersPerReporter               = 4
	noiseFactor                        = 2
	// A disk is slow if its fastest append takes minSlowAppendLatency, and slowFactor times the median.
	minSlowAppendLatency = 50 * time.Millisecond
)

// linkState is ordered by severity.
type linkState int

const (
	linkUnknown linkState = iota
	linkGood
	linkSlow
	linkLossy
	linkFailed
)

var linkStateReasons = map[linkState]string{
	linkSlow:   "its links are far slower than the others",
	linkLossy:  "its links lose packets",
	linkFailed: "test transfers with it fail",
}

// observation is the latest report of a metadata node, or of the client clientName.
type observation struct {
	*controlpb.ReportLinksRequest
	clientName string
}

// MetadataFault is the reason why a metadata node should not lead.
type MetadataFault struct {
	NodeID uint32
	Reason string
	// MayBeDistance is set if the node may be healthy, in another site.
	MayBeDistance bool
	// IsSlowness is set for a fault of slow_nodes.go, which needs no further confirmation.
	IsSlowness bool
}

// linkAnalysis holds the state of every link that was probed.
type linkAnalysis struct {
	loadEvidence
	layout       *controlpb.MetadataLayout
	observations []observation
	// nodeReports and nodeLinks are keyed by node id. nodeLinks is symmetric.
	nodeReports map[uint32]*controlpb.ReportLinksRequest
	nodeLinks   map[uint32]map[uint32]linkState
	clients     []observation
	clientLinks []map[uint32]linkState
	isSaturated map[uint32]bool
	// runningIDs are the nodes that show a sign of life, in ascending order. The others
	// are down, which Raft handles. healthyNodeIDs are those of them without a fault so far.
	runningIDs, healthyNodeIDs []uint32
}

// newLinkAnalysis takes leaderIDs, the nodes that are known to lead a group.
func newLinkAnalysis(
	layout *controlpb.MetadataLayout, observations []observation, leaderIDs []uint32, evidence loadEvidence,
) *linkAnalysis {
	a := &linkAnalysis{
		layout: layout, nodeReports: make(map[uint32]*controlpb.ReportLinksRequest),
		nodeLinks: make(map[uint32]map[uint32]linkState), loadEvidence: evidence, observations: observations,
	}
	isRunning := make(map[uint32]bool)
	for _, observed := range observations {
		if observed.NodeId == 0 {
			a.clients = append(a.clients, observed)
		} else {
			a.nodeReports[observed.NodeId], isRunning[observed.NodeId] = observed.ReportLinksRequest, true
		}
		for _, link := range observed.Links {
			// A client that probes one node does so too rarely to tell.
			isRunning[link.NodeId] = isRunning[link.NodeId] || !link.HasFailed && len(observed.Links) > 1
		}
	}
	for _, node := range layout.Nodes {
		if node.State != stateRemoved && (isRunning[node.Id] || slices.Contains(leaderIDs, node.Id)) {
			a.runningIDs = append(a.runningIDs, node.Id)
			a.nodeLinks[node.Id] = make(map[uint32]linkState)
		}
	}
	a.healthyNodeIDs, a.isSaturated = slices.Clone(a.runningIDs), a.findSaturatedNodes()
	for _, source := range a.runningIDs {
		report := a.nodeReports[source]
		for target, state := range a.classifyLinks(report, getTypicalLatency(report)) {
			state = max(state, a.nodeLinks[source][target])
			a.nodeLinks[source][target], a.nodeLinks[target][source] = state, state
		}
	}
	for _, client := range a.clients {
		report := client.ReportLinksRequest
		a.clientLinks = append(a.clientLinks, a.classifyLinks(report, getTypicalLatency(report)))
	}
	return a
}

// getTypicalLatency returns the lower median over an observer's links to other machines, or 0.
func getTypicalLatency(report *controlpb.ReportLinksRequest) int64 {
	var latencies []int64
	for _, link := range report.GetLinks() {
		if !link.HasFailed && link.NodeId != report.NodeId {
			latencies = append(latencies, link.MinLatencyNanoseconds)
		}
	}
	return getLowerMedian(latencies)
}

// classifyLinks returns the states of an observer's links to the other running nodes.
func (a *linkAnalysis) classifyLinks(report *controlpb.ReportLinksRequest, typicalLatency int64) map[uint32]linkState {
	states := make(map[uint32]linkState)
	for _, link := range report.GetLinks() {
		switch id := link.NodeId; {
		case id == report.NodeId || a.nodeLinks[id] == nil:
		case link.HasFailed && (a.isPersistent[link] || !a.isSaturated[id] && !a.isSaturated[report.NodeId]):
			states[id] = linkFailed
		case a.isBusy[id] || a.isBusy[report.NodeId]:
			states[id] = linkGood
		case link.Segments.IsLossy():
			states[id] = linkLossy
		case link.MinLatencyNanoseconds > int64(controlpb.MinSlowLinkLatency)+2*(typicalLatency+a.getOwnLatency(id)):
			states[id] = linkSlow
		default:
			states[id] = linkGood
		}
	}
	return states
}

// getOwnLatency returns the latency of a node's probes of itself, which only its load causes.
func (a *linkAnalysis) getOwnLatency(id uint32) int64 {
	for _, link := range a.nodeReports[id].GetLinks() {
		if link.NodeId == id {
			return link.MeanLatencyNanoseconds
		}
	}
	return 0
}

// findFaults returns the nodes that should not lead, those with the strongest evidence first. A faulty node
// explains its own bad links, so they are no evidence about any other node.
func (a *linkAnalysis) findFaults(controlLeaderID uint32) (faults []MetadataFault) {
	for {
		fault := cmp.Or(a.findMostReportedNode(), a.findSlowDisk(), a.findBadLink(controlLeaderID))
		if fault.NodeID == 0 {
			return faults
		}
		faults = append(faults, fault)
		a.healthyNodeIDs = slices.DeleteFunc(a.healthyNodeIDs, func(id uint32) bool { return id == fault.NodeID })
	}
}

func (a *linkAnalysis) findMostReportedNode() (fault MetadataFault) {
	var observers []map[uint32]linkState
	for index, client := range a.clients {
		if len(client.Links) > 1 {
			observers = append(observers, a.clientLinks[index])
		}
	}
	for _, id := range a.healthyNodeIDs {
		observers = append(observers, a.nodeLinks[id])
	}
	var badLinkCounts []int64
	highestCount := 0
	for _, id := range a.healthyNodeIDs {
		badLinkCount, reporterCount, worstState := int64(0), 0, linkGood
		for _, links := range observers {
			if links[id] <= linkGood {
				continue
			}
			if badLinkCount++; a.hasMostlyGoodLinks(links, id) {
				reporterCount, worstState = reporterCount+1, max(worstState, links[id])
			}
		}
		if badLinkCounts = append(badLinkCounts, badLinkCount); reporterCount > highestCount {
			highestCount = reporterCount
			fault.NodeID, fault.Reason, fault.MayBeDistance = id, linkStateReasons[worstState], worstState == linkSlow
		}
	}
	requiredCount := min(len(observers)/observersPerReporter, maxReporterCount)
	if len(a.healthyNodeIDs) > maxReporterCount {
		// With fewer nodes, the links of the faulty ones would determine the median.
		requiredCount += noiseFactor * int(getLowerMedian(badLinkCounts))
	}
	if highestCount < max(requiredCount, minReporterCount) {
		return MetadataFault{}
	}
	return fault
}

// hasMostlyGoodLinks considers the links to the healthy nodes other than excludedID.
func (a *linkAnalysis) hasMostlyGoodLinks(links map[uint32]linkState, excludedID uint32) bool {
	goodCount, badCount := 0, 0
	for _, id := range a.healthyNodeIDs {
		if links[id] == linkGood {
			goodCount++
		} else if links[id] > linkGood && id != excludedID {
			badCount++
		}
	}
	return goodCount > badCount
}

func (a *linkAnalysis) findSlowDisk() MetadataFault {
	var latencies []int64
	for _, report := range a.nodeReports {
		latencies = append(latencies, report.DiskLatencyNanoseconds)
	}
	limit := ComputeSlowLimit(getMedian(latencies), minSlowAppendLatency)
	for _, id := range a.healthyNodeIDs {
		if a.nodeReports[id].GetDiskLatencyNanoseconds() > limit {
			return MetadataFault{NodeID: id, Reason: "its disk is far slower than the others"}
		}
	}
	return MetadataFault{}
}

// findBadLink attributes a bad link between two nodes to one of them, because transactions need a link
// between any two leaders. It prefers the end that costs the fewest changes.
func (a *linkAnalysis) findBadLink(controlLeaderID uint32) MetadataFault {
	getCost := func(id uint32) int {
		switch {
		case a.layout.FindNode(id).Impairment != "":
			return 0
		case id != controlLeaderID:
			return 1
		}
		return 2
	}
	for index, first := range a.healthyNodeIDs {
		for _, second := range a.healthyNodeIDs[:index] {
			state, faultyNodeID, other := a.nodeLinks[first][second], first, second
			if getCost(second) < getCost(first) {
				faultyNodeID, other = second, first
			}
			switch subject := "its link to " + a.layout.FindNode(other).Name; {
			case state == linkFailed && (!a.hasLossElsewhere(first, second) || a.isPersistentLink(first, second)):
				return MetadataFault{NodeID: faultyNodeID, Reason: subject + " fails"}
			case state == linkLossy && a.hasMostlyGoodLinks(a.nodeLinks[other], faultyNodeID) &&
				!a.hasLossElsewhere(first, second) && a.isPersistentLink(first, second):
				return MetadataFault{NodeID: faultyNodeID, Reason: subject + " loses packets"}
			}
		}
	}
	return MetadataFault{}
}

type clientFault struct {
	state linkState
	// nodeNames are the nodes to which the client's links are in that state.
	nodeNames []string
}

// findClientFaults returns, by client name, the worst links to the healthy nodes. Latency is
// compared between clients. It must follow findFaults.
func (a *linkAnalysis) findClientFaults() map[string]clientFault {
	var latencies []int64
	for _, client := range a.clients {
		if latency := getTypicalLatency(client.ReportLinksRequest); latency > 0 {
			latencies = append(latencies, latency)
		}
	}
	faults, typicalLatency := make(map[string]clientFault), getLowerMedian(latencies)
	for _, client := range a.clients {
		links, fault := a.classifyLinks(client.ReportLinksRequest, typicalLatency), clientFault{}
		for _, id := range a.healthyNodeIDs {
			if links[id] > fault.state {
				fault = clientFault{state: links[id]}
			}
			if links[id] == fault.state {
				fault.nodeNames = append(fault.nodeNames, a.layout.FindNode(id).Name)
			}
		}
		if fault.state > linkSlow || fault.state == linkSlow && !a.hasMostlyGoodLinks(links, 0) {
			faults[client.clientName] = fault
		}
	}
	return faults
}
