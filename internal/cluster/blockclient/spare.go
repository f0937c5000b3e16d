package blockclient

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// The rules that suspend hedging assume that the client or the whole cluster is slow. A write can test that,
// because any candidate can take its copy. A spare is an untried candidate that has just answered a probe.

// spareProbeCount is the number of candidates that a write probes at a time. Each probe may cost a handshake.
const spareProbeCount = 2

// canUseSpare reports whether a write may consider a hedge of running although hedging is suspended.
// If so, the spare is the next candidate.
func (q *quorum) canUseSpare(running *attempt, now time.Time) bool {
	if !q.isWrite() || running.observedAge < trialDelay {
		return false
	}
	// Of the nodes that answer probes, one is replaced on trial, and the others only if that was much faster.
	isTrialUseful := q.countHedgedAttempts() == 0 ||
		len(q.succeeded) > 0 && running.observedAge >= hungFactor*q.lowestLatency
	isSuspect := isTrialUseful && running.observedAge >= q.getLateDelay() ||
		!q.client.prober.isResponsive(running.node.Address, true)
	return isSuspect && q.promoteSpare(now)
}

// promoteSpare moves a spare to the front of untried, or starts probes and returns false.
func (q *quorum) promoteSpare(now time.Time) bool {
	pendingCount := 0
	for index, node := range q.untried {
		if q.isKnownUnfit(node, now) || !q.addsCopy(node, q.succeeded) {
			continue
		}
		if q.client.prober.hasJustAnswered(node.Address) {
			q.untried = slices.Concat([]*placement.Node{node}, q.untried[:index], q.untried[index+1:])
			return true
		}
		if q.client.prober.isResponsive(node.Address, pendingCount < spareProbeCount) {
			pendingCount++
		}
	}
	return false
}

func (q *quorum) isKnownUnfit(node *placement.Node, now time.Time) bool {
	return node.Down || q.tracker.isHung(node.ID, now) || q.client.machines.isSlow(node, now)
}
