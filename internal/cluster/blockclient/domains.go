package blockclient

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// A write needs three nodes in as many failure domains, up to three, as it can
// reach (B1). If a rack of three is lost, two of the copies share a domain. One of
// those is then not on an owner, so repair moves it once the rack is back.
//
// A domain that is full or merely slow is not lost.

// addsCopy reports whether a success on node would count beside those on others.
func (q *quorum) addsCopy(node *placement.Node, others []*placement.Node) bool {
	if containsNode(others, node) {
		return false
	}
	if !slices.ContainsFunc(others, node.SharesDomain) || q.clusterMap.DomainCount() < q.requiredCount {
		return true
	}
	repeatCount := len(others) - len(selectOnePerDomain(others))
	return repeatCount < q.requiredCount-(q.clusterMap.DomainCount()-len(q.lostDomains))
}

func containsNode(nodes []*placement.Node, node *placement.Node) bool {
	return slices.ContainsFunc(nodes, func(other *placement.Node) bool { return other.ID == node.ID })
}

func selectOnePerDomain(nodes []*placement.Node) (selected []*placement.Node) {
	for _, node := range nodes {
		if !slices.ContainsFunc(selected, node.SharesDomain) {
			selected = append(selected, node)
		}
	}
	return selected
}

func (q *quorum) isInLostDomain(node *placement.Node) bool {
	return slices.ContainsFunc(q.lostDomains, node.SharesDomain)
}

// findLostDomains sets lostDomains to those in which no candidate is reachable.
func (q *quorum) findLostDomains(now time.Time) {
	q.lostDomains = nil
	// With a domain for each candidate, no copy can take the place of another domain's.
	if count := q.clusterMap.DomainCount(); q.requiredCount == 1 ||
		count < q.requiredCount || count >= q.candidateCount {
		return
	}
	isDown := func(node *placement.Node) bool { return node.Down }
	isSuspect := func(running *attempt) bool { return running.isHedged || running.node.Down }
	if len(q.failed) == 0 && !slices.ContainsFunc(q.untried, isDown) && !slices.ContainsFunc(q.inFlight, isSuspect) {
		return
	}
	candidates := q.clusterMap.GetCandidates(placement.GetGroup(q.hash))
	reachable := slices.DeleteFunc(slices.Clone(candidates), func(node *placement.Node) bool {
		return !containsNode(q.succeeded, node) && q.isUnreachable(node, now)
	})
	q.lostDomains = slices.DeleteFunc(selectOnePerDomain(candidates), func(node *placement.Node) bool {
		return slices.ContainsFunc(reachable, node.SharesDomain)
	})
}

// recordDomainRecovery discards the earlier signs of unreachable nodes if acknowledged shows that a node
// or a domain is back. The fault may have been the client's own, and then the other domains are back too.
func (q *quorum) recordDomainRecovery(acknowledged *attempt, now time.Time) {
	if q.isInLostDomain(acknowledged.node) || slices.Contains(q.failed, acknowledged.node.ID) ||
		acknowledged.isHedged && len(q.succeeded) == 0 && len(q.lostDomains) > 0 {
		q.failed, q.recoveryTime = nil, now
		q.findLostDomains(now)
	}
}

// isUnreachable reports whether node is not expected to answer. An unresponsive node has
// the rest of its domain probed, so that a write need not wait for each in turn.
func (q *quorum) isUnreachable(node *placement.Node, now time.Time) bool {
	if node.Down || slices.Contains(q.failed, node.ID) || q.recoveryTime.IsZero() && q.tracker.isHung(node.ID, now) {
		return true
	}
	var isSuspect bool
	for _, running := range q.inFlight {
		age := now.Sub(running.startTime)
		if running.isHedged && running.node.ID == node.ID && min(age, now.Sub(q.recoveryTime)) >= q.getStalledDelay() {
			return true
		}
		isSuspect = isSuspect || running.isHedged && running.node.SharesDomain(node) && age >= probeDelay
	}
	prober := q.client.prober
	return !prober.isResponsive(node.Address, isSuspect) && prober.hasFailedSince(node.Address, q.recoveryTime)
}
