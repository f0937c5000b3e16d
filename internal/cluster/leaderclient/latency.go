package leaderclient

import (
	"cmp"
	"sync/atomic"
	"time"
)

// To a client with few calls, an overloaded node looks like a dead one. Hedges at a fixed delay would then
// multiply the calls, and keep the node overloaded (journal/overload.md). The delay therefore grows with the
// node's latency, like TCP's retransmission timeout.
const (
	// A latencyAverage covers about latencyAverageWindow calls.
	latencyAverageWindow = 8
	// A node counts as overloaded from an average latency of minOverloadLatency.
	minOverloadLatency  = 50 * time.Millisecond
	overloadDelayFactor = 4
	// maxOverloadDelay bounds the time that each probe adds to the failover from an overloaded node.
	maxOverloadDelay = time.Second
	// After maxLatencyAge without an answer, a node no longer counts as overloaded.
	maxLatencyAge = 3 * time.Second
)

// latencyAverage is an exponential moving average. It is 0 before the first sample.
type latencyAverage struct {
	averageNs atomic.Int64
}

// addSample may lose one of two concurrent samples.
func (a *latencyAverage) addSample(latency time.Duration) {
	average := cmp.Or(a.getAverage(), latency)
	a.averageNs.Store(int64(average + (latency-average)/latencyAverageWindow))
}

func (a *latencyAverage) getAverage() time.Duration {
	return time.Duration(a.averageNs.Load())
}

// getOverloadDelay returns the extra time that a call waits for address before each probe of
// another replica. It is 0 unless the node counts as overloaded.
func (r *Router) getOverloadDelay(address string) time.Duration {
	node := r.getNode(address)
	latency, latest := node.callLatency.getAverage(), node.latestAnswer.Load()
	if latency < minOverloadLatency || latest == nil || r.isSuspect(address) {
		return 0
	}
	return max(min(overloadDelayFactor*latency, maxOverloadDelay, maxLatencyAge-time.Since(latest.time)), 0)
}
