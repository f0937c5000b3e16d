package leaderclient

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// A client asks one replica per interval whether a group has a new leader,
// however many of its calls wait. Otherwise thousands of clients would saturate
// the replicas during an election, or because the leader is overloaded already
// (journal/shared-leases.md). The interval grows with the wait.
const (
	minProbeInterval     = 50 * time.Millisecond
	maxProbeInterval     = 500 * time.Millisecond
	probeIntervalDivisor = 16
)

// search is one call's state in the search for a group's leader.
type search struct {
	group ids.GroupID
	// pending are the nodes that have not answered an earlier attempt.
	pending []string
	start   time.Time
	// previous is the node of the latest attempt, which ended at previousEnd.
	previous    string
	previousEnd time.Time
}

// isNewLeader reports whether leader, which may be nil, has answered since the latest attempt and is not pending.
func (s *search) isNewLeader(leader *answer) bool {
	return leader != nil && leader.time.After(s.previousEnd) && !slices.Contains(s.pending, leader.address)
}

// chooseProbe returns the node that s should ask now, or "" if it should wait.
func (r *Router) chooseProbe(s *search) string {
	if slices.ContainsFunc(s.pending, r.isAnswering) {
		return ""
	}
	group := r.getGroup(s.group)
	if leader := group.leader.Load(); s.isNewLeader(leader) {
		return leader.address
	}
	now, next := time.Now(), group.nextProbe.Load()
	interval := min(max(now.Sub(s.start)/probeIntervalDivisor, minProbeInterval), maxProbeInterval)
	if next != nil && now.Before(*next) || !group.nextProbe.CompareAndSwap(next, new(now.Add(interval))) {
		return ""
	}
	// The calls take turns, so that together they ask every replica.
	return r.chooseReplica(s.group, int(group.probeCount.Add(1)), s.pending)
}

// isAnswering reports whether a node is merely slow: it has answered another call.
func (r *Router) isAnswering(address string) bool {
	return r.getRemainingAnswerTime(address) > 0
}

// getRemainingAnswerTime returns how long isAnswering stays true without a further answer.
func (r *Router) getRemainingAnswerTime(address string) time.Duration {
	latest := r.getNode(address).latestAnswer.Load()
	if latest == nil || r.options.IsImpaired(address) {
		return 0
	}
	return hedgeDelay + r.getOverloadDelay(address) - time.Since(latest.time)
}
