package blockclient

import "time"

// A hedge tries a further node while a slow attempt stays in flight. It helps
// if one node is slow, and adds load if all are, so an attempt is hedged only
//   - when it becomes late, if Client.hedgeBudget allows;
//   - when its node fails a probe, or is known to be hung;
//   - after trialDelay, if Client.trialBudget allows. A trial that succeeds
//     quickly shows that the node is hung, although it answers probes;
//   - after stalledFactor times the typical latency, and minStalledDelay.
const (
	// An attempt is late after lateFactor times the typical latency plus lateMargin.
	lateFactor = 3
	lateMargin = 15 * time.Millisecond
	// An early hedge costs one token, and one more per bytesPerHedgeToken.
	hedgeTokensPerSecond = 20
	hedgeTokenBurst      = 64
	bytesPerHedgeToken   = 256 << 10

	// trialDelay lets a get pass two hung nodes in turn within 3 s.
	trialDelay      = 1100 * time.Millisecond
	trialsPerSecond = 1
	trialBurst      = 4
	// A node is hung, for hungLifetime, if an attempt on it is older than
	// trialDelay and than hungFactor times the latency of its replacement.
	hungFactor   = 4
	hungLifetime = 2 * time.Second

	stalledFactor   = 8
	minStalledDelay = 4 * time.Second
	// unacknowledgedDelay is the least age at which a write is hedged before any
	// node has acknowledged it. That points at the client or at general overload.
	unacknowledgedDelay = 10 * time.Second
)

func (q *quorum) getLateDelay() time.Duration { return lateFactor*q.typicalLatency + lateMargin }

// getHedgeTime returns when the attempt next needs attention.
func (q *quorum) getHedgeTime(running *attempt) time.Time {
	if lateTime := running.startTime.Add(q.getLateDelay()); lateTime.After(running.recheckTime) {
		return lateTime
	}
	return running.recheckTime
}

func (q *quorum) hedgeLateAttempts(now time.Time) {
	for _, running := range q.inFlight {
		if running.isHedged || now.Before(q.getHedgeTime(running)) {
			continue
		}
		running.recheckTime = now.Add(recheckInterval)
		running.observedAge = max(running.observedAge+recheckInterval, q.getLateDelay())
		isUnacknowledged := q.requiredCount > 1 && len(q.succeeded) == 0
		if isUnacknowledged && running.observedAge < unacknowledgedDelay || q.redirectCount != nil && q.redirectCount.Load() > 0 {
			continue
		}
		isStalled, isOutlier := q.isStalled(running, now), !running.isLate
		if isOutlier || isStalled {
			q.tracker.recordFailure(running.node.ID, running.startTime, now)
		}
		running.isHedged = isStalled || q.takeHedgeToken(running, now)
		running.isLate = true
		if running.isHedged {
			q.client.metrics.hedges.WithLabelValues(q.name).Inc()
		}
	}
}

// isStalled reports whether a late attempt is hedged regardless of the budgets.
func (q *quorum) isStalled(running *attempt, now time.Time) bool {
	return !q.client.prober.isResponsive(running.node.Address) || q.tracker.isHung(running.node.ID, now) ||
		running.observedAge >= max(stalledFactor*q.typicalLatency, minStalledDelay)
}

// takeHedgeToken reports whether a budget pays for the hedge of a late attempt.
func (q *quorum) takeHedgeToken(running *attempt, now time.Time) bool {
	// A single pass would give up on a node that is merely late, and its caller
	// would then transfer the whole block.
	if !running.isLate && !q.isSinglePass && q.client.hedgeBudget.AllowN(now, 1+q.byteCount/bytesPerHedgeToken) {
		return true
	}
	if running.observedAge < trialDelay {
		return false
	}
	q.hasTrialToken = q.hasTrialToken || q.client.trialBudget.AllowN(now, 1)
	return q.hasTrialToken
}

// recordHungNodes judges the attempts that are still in flight when the last
// required success arrives with the given latency.
func (q *quorum) recordHungNodes(latency time.Duration, now time.Time) {
	for _, running := range q.inFlight {
		if running.observedAge >= max(trialDelay, hungFactor*latency) {
			q.tracker.recordHang(running.node.ID, now)
		}
	}
}
