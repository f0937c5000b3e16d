package nodehealth

import (
	"cmp"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Among hundreds of loaded links some always lose packets or time out. Where load may be the cause,
// a link counts only after persistenceDelay in that state, which is two windows of the loss counts.
const persistenceDelay = 16 * time.Second

// linkCondition is a lossy or failed link, as one end reports it.
type linkCondition struct {
	source   ObserverKey
	targetID uint32
	state    linkState
}

// findPersistentLinksLocked returns the set of links that have been lossy, or failed, for persistenceDelay.
func (m *LinkMonitor) findPersistentLinksLocked() map[*controlpb.LinkReport]bool {
	isPersistent, startTimes := make(map[*controlpb.LinkReport]bool), make(map[linkCondition]time.Duration)
	for source, last := range m.reports {
		for _, link := range last.report.Links {
			condition := linkCondition{source, link.NodeId, linkLossy}
			if link.HasFailed {
				condition.state = linkFailed
			} else if !link.Segments.IsLossy() {
				continue
			}
			startTimes[condition] = cmp.Or(m.linkConditionTimes[condition], m.now)
			isPersistent[link] = m.now-startTimes[condition] >= persistenceDelay
		}
	}
	m.linkConditionTimes = startTimes
	return isPersistent
}

// countLinkReports counts the reports of links between two machines for which matches is true.
// The sourceID of a client is 0.
func (a *linkAnalysis) countLinkReports(matches func(sourceID uint32, link *controlpb.LinkReport) bool) (count int) {
	for _, observed := range a.observations {
		for _, link := range observed.Links {
			if link.NodeId != observed.NodeId && matches(observed.NodeId, link) {
				count++
			}
		}
	}
	return count
}

// isPersistentLink reports whether either of two nodes has a persistent report of the other.
func (a *linkAnalysis) isPersistentLink(first, second uint32) bool {
	return a.countLinkReports(func(sourceID uint32, link *controlpb.LinkReport) bool {
		return (sourceID == first && link.NodeId == second || sourceID == second && link.NodeId == first) &&
			a.isPersistent[link]
	}) > 0
}

// hasLossElsewhere reports whether a link between two healthy nodes other than first and second is lossy.
func (a *linkAnalysis) hasLossElsewhere(first, second uint32) bool {
	for index, source := range a.healthyNodeIDs {
		for _, target := range a.healthyNodeIDs[:index] {
			if a.nodeLinks[source][target] == linkLossy &&
				source != first && source != second && target != first && target != second {
				return true
			}
		}
	}
	return false
}
