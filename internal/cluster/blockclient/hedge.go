package blockclient

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// A hedge tries a further node while a slow attempt stays in flight. It helps
// if one node is slow, and adds load if all are, so an attempt is hedged only
//   - when it becomes late, if Client.hedgeBudget allows;
//   - when its node fails a probe, or is known to be hung or on a slow machine;
//   - after trialDelay, if Client.trialBudget allows. A trial that succeeds
//     quickly shows that the node is hung, although it answers probes;
//   - after stalledFactor times the typical latency, and minStalledDelay.
//
// With maxFailedNodeCount hedged attempts in flight only the last rule applies:
// so many unresponsive nodes point at overload, of them or of the client.
// An attempt without a large payload is exempt if other nodes are known to be faster, and spare.go has a further
// exception for writes.
// An attempt whose transfer is progressing also needs a trial of its transferWindow.
const (
	maxFailedNodeCount = placement.CopyCount - 1

	// An attempt is late after lateFactor times the typical latency plus lateMargin.
	lateFactor = 3
	lateMargin = 15 * time.Millisecond
	// probeDelay is the least age at which one late attempt starts probes of its node.
	probeDelay = 250 * time.Millisecond
	// An early hedge costs one token, and one more per bytesPerHedgeToken.
	hedgeTokensPerSecond = 20
	hedgeTokenBurst      = 64
	bytesPerHedgeToken   = 256 << 10
	// At most one call in callsPerHedge is hedged early without success, after a burst of hedgeBurst.
	callsPerHedge = 10
	hedgeBurst    = 4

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

// hedgeBudget keeps early hedges from multiplying the load on a cluster that is
// slow because it is overloaded. The token bucket bounds a busy client. The ratio
// bounds thousands of clients that each make too few calls to empty theirs.
type hedgeBudget struct {
	tokens *rate.Limiter

	mu sync.Mutex
	// chargedCallCount rises by callsPerHedge with each hedge, and falls by 1 with each call.
	chargedCallCount int
}

func (b *hedgeBudget) recordCall() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.chargedCallCount = max(b.chargedCallCount-1, 0)
}

// takeHedge reports whether a call of byteCount bytes may be hedged, and if so charges it.
func (b *hedgeBudget) takeHedge(byteCount int, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.chargedCallCount > (hedgeBurst-1)*callsPerHedge || !b.tokens.AllowN(now, 1+byteCount/bytesPerHedgeToken) {
		return false
	}
	b.chargedCallCount += callsPerHedge
	return true
}

// refundHedge cancels the charge for a hedge that has replaced its attempt in time. Under general overload few do.
func (b *hedgeBudget) refundHedge() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.chargedCallCount = max(b.chargedCallCount-callsPerHedge, 0)
}

func getLateDelay(typicalLatency time.Duration) time.Duration {
	return lateFactor*typicalLatency + lateMargin
}

func (q *quorum) getLateDelay() time.Duration { return getLateDelay(q.typicalLatency) }

// getLatency returns the duration of a successful attempt, unless that is mostly CPU starvation of this process.
func (q *quorum) getLatency(finished *attempt, now time.Time) time.Duration {
	latency := now.Sub(finished.startTime)
	if finished.isHedged {
		return latency // Its observedAge stopped growing at the hedge.
	}
	// A latency below trialDelay/lateFactor delays no trial, so it needs no correction.
	return min(latency, max(2*finished.observedAge, 2*q.getCheckDelay(), trialDelay/lateFactor))
}

// getCheckDelay returns the age from which an attempt is checked for a hedge.
func (q *quorum) getCheckDelay() time.Duration {
	if q.isWrite() {
		return min(q.getLateDelay(), trialDelay)
	}
	return q.getLateDelay()
}

// getHedgeTime returns when the attempt must next be checked for a hedge.
func (q *quorum) getHedgeTime(running *attempt) time.Time {
	if checkTime := running.startTime.Add(q.getCheckDelay()); checkTime.After(running.recheckTime) {
		return checkTime
	}
	return running.recheckTime
}

func (q *quorum) hedgeLateAttempts(now time.Time) {
	isSpareTaken := false
	for _, running := range q.inFlight {
		if running.isHedged || now.Before(q.getHedgeTime(running)) {
			continue
		}
		running.recheckTime = now.Add(recheckInterval)
		running.observedAge = max(running.observedAge+recheckInterval, q.getCheckDelay())
		if connectionTime := running.progress.GetConnectionTime(); !connectionTime.IsZero() {
			// A node that has just finished a slow handshake has not had the request for that long.
			running.observedAge = min(running.observedAge, max(now.Sub(connectionTime), q.getCheckDelay()))
		}
		isTransferring := running.observedAge >= probeDelay && q.window != nil && running.isTransferring(now)
		if isTransferring && !q.window.allowsTrial() {
			continue
		}
		if q.isHedgingSuspended(running, now) && (isSpareTaken || !q.canUseSpare(running, now)) {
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
			isSpareTaken = true
			if isTransferring {
				q.hasHedgedTransfer = true
				q.window.recordTrial()
			}
		}
	}
}

// isHedgingSuspended reports whether the delay of an attempt probably has another cause than its node.
func (q *quorum) isHedgingSuspended(running *attempt, now time.Time) bool {
	// A latency includes handshakes and CPU starvation, which must not prolong the wait for a hung node.
	isHung := running.observedAge >= trialDelay && q.tracker.isHung(running.node.ID, now)
	if running.observedAge < q.getLateDelay() && !isHung || q.isRedirected != nil && q.isRedirected() {
		return true
	}
	// Each of these shows that neither this client nor the whole cluster is slow.
	if (!q.isWrite() || q.isSmall() || running.isPing) &&
		(!q.timelyStartTime.IsZero() || q.client.machines.isSlow(running.node, now)) {
		return false
	}
	return q.isWrite() && len(q.succeeded) == 0 && running.observedAge < unacknowledgedDelay ||
		q.countHedgedAttempts() >= maxFailedNodeCount && running.observedAge < q.getStalledDelay()
}

// isStalled reports whether a late attempt is hedged regardless of the budgets.
func (q *quorum) isStalled(running *attempt, now time.Time) bool {
	return q.client.machines.isSlow(running.node, now) && !q.isSinglePass ||
		!q.client.prober.isResponsive(running.node.Address, running.observedAge >= probeDelay) ||
		q.tracker.isHung(running.node.ID, now) || running.observedAge >= q.getStalledDelay()
}

func (q *quorum) getStalledDelay() time.Duration {
	return max(stalledFactor*q.typicalLatency, minStalledDelay)
}

func (q *quorum) countHedgedAttempts() (count int) {
	for _, running := range q.inFlight {
		if running.isHedged && !running.isBypassed {
			count++
		}
	}
	return count
}

// takeHedgeToken reports whether a budget allows the hedge of a late attempt.
func (q *quorum) takeHedgeToken(running *attempt, now time.Time) bool {
	// A single pass would exclude a node that is merely late, and its caller
	// would then transfer the whole block.
	if !running.isLate && !q.isSinglePass && q.client.hedgeBudget.takeHedge(q.byteCount, now) {
		running.isCharged = true
		return true
	}
	if running.observedAge < trialDelay {
		return false
	}
	q.hasTrialToken = q.hasTrialToken || q.client.trialBudget.AllowN(now, 1)
	return q.hasTrialToken
}

// recordHungNodes classifies the attempts that are still in flight when the last
// required success arrives with the given latency.
func (q *quorum) recordHungNodes(latency time.Duration, now time.Time) {
	for _, running := range q.inFlight {
		if running.observedAge >= max(trialDelay, hungFactor*latency) {
			q.tracker.recordHang(running.node.ID, now)
		}
	}
}

// recordAbandonment follows the end of an attempt that was in flight when the operation ended.
func (q *quorum) recordAbandonment(abandoned *attempt) {
	c := q.client
	bufpool.Put(abandoned.data)
	if !abandoned.isPing {
		c.metrics.abandonedAttempts.WithLabelValues(q.name).Inc()
		c.metrics.abandonedBytes.WithLabelValues(q.name).Add(float64(q.countAbandonedBytes(abandoned)))
	}
	if abandoned.isHedged && q.timelyStartTime.After(abandoned.startTime) {
		c.machines.recordOvertaken(abandoned.node)
		if abandoned.isCharged {
			c.hedgeBudget.refundHedge()
		}
	}
}

func (q *quorum) countAbandonedBytes(abandoned *attempt) int {
	if q.window == nil || abandoned.progress.GetConnectionTime().IsZero() {
		return 0
	}
	return q.byteCount
}
