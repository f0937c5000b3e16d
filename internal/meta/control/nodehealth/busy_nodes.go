package nodehealth

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// A node that serves far more calls than the others fills the queues of its link, which delays and drops
// its probes and reports. Its leaderships would take that load to the next node, so that is no fault.
const (
	// A node is busy above MinBusyRate calls a second and busyRateFactor times the median.
	busyRateFactor = 2
	// A node stays busy for BusyRetention, because its queues drain and its reports may be late.
	BusyRetention = 10 * time.Second
	// The calls that a busy node has received show for reachableRetention that clients reach it.
	reachableRetention = 4 * time.Second
)

// loadEvidence tells the effects of load from faults. Its fields are sets.
type loadEvidence struct {
	// isBusy has the nodes whose call rate explains latency and packet loss, and isReachable those
	// whose call rate is recent enough to explain timeouts.
	isBusy, isReachable map[uint32]bool
	isPersistent        map[*controlpb.LinkReport]bool
}

func (m *LinkMonitor) collectLoadEvidenceLocked() loadEvidence {
	var rates []int64
	for key, last := range m.reports {
		if key.NodeID != 0 {
			rates = append(rates, last.report.CallsPerSecond)
		}
	}
	rateLimit := max(MinBusyRate, busyRateFactor*getLowerMedian(rates))
	evidence := loadEvidence{make(map[uint32]bool), make(map[uint32]bool), m.findPersistentLinksLocked()}
	for id, history := range m.nodes {
		if last := m.reports[ObserverKey{NodeID: id}]; last.report.GetCallsPerSecond() > rateLimit {
			history.busyUntil, history.reachableUntil = m.now+BusyRetention, last.at+reachableRetention
		}
		evidence.isBusy[id], evidence.isReachable[id] = m.now < history.busyUntil, m.now < history.reachableUntil
	}
	return evidence
}

// findSaturatedNodes returns the set of nodes whose load explains failed probes. Saturation
// affects several links of a node, unlike one cut link.
func (a *linkAnalysis) findSaturatedNodes() map[uint32]bool {
	isSaturated := make(map[uint32]bool)
	for _, id := range a.runningIDs {
		isDegraded := func(_ uint32, link *controlpb.LinkReport) bool { return link.NodeId == id && link.IsDegraded() }
		isSaturated[id] = a.isReachable[id] && a.countLinkReports(isDegraded) >= minReporterCount
	}
	return isSaturated
}

// listLossyBusyNodes returns the names of the busy nodes with persistent packet loss, whose cause is unknown.
func (a *linkAnalysis) listLossyBusyNodes() (names []string) {
	for _, id := range a.healthyNodeIDs {
		isLossy := func(sourceID uint32, link *controlpb.LinkReport) bool {
			return (sourceID == id || link.NodeId == id) && !link.HasFailed && a.isPersistent[link]
		}
		if a.isBusy[id] && a.countLinkReports(isLossy) >= minReporterCount {
			names = append(names, a.layout.FindNode(id).Name)
		}
	}
	return names
}
