package control

import "time"

// A node that serves far more calls than the others delays its probes and reports. Its leaderships
// would take that load to the next node, so its latency is no evidence of a fault.
const (
	// A node is busy above minBusyRate calls a second and busyRateFactor times the median.
	busyRateFactor = 2
	// A node stays busy for busyRetention, because its queues drain and its reports may be late.
	busyRetention = 10 * time.Second
)

// findBusyNodesLocked returns the set of nodes that have been busy within busyRetention.
func (m *linkMonitor) findBusyNodesLocked() map[uint32]bool {
	var rates []int64
	rateByNode := make(map[uint32]int64)
	for key, last := range m.reports {
		if key.nodeID != 0 {
			rates, rateByNode[key.nodeID] = append(rates, last.report.CallsPerSecond), last.report.CallsPerSecond
		}
	}
	rateLimit := max(minBusyRate, busyRateFactor*getLowerMedian(rates))
	isBusy := make(map[uint32]bool)
	for id, history := range m.nodes {
		if rateByNode[id] > rateLimit {
			history.busyUntil = m.now + busyRetention
		}
		isBusy[id] = m.now < history.busyUntil
	}
	return isBusy
}

// rateMeter converts the readings of a counter into rates.
type rateMeter struct {
	lastCount uint64
	lastTime  time.Time
}

// measureRate returns the increase of count per second since the previous call, or 0 for the first.
func (r *rateMeter) measureRate(count uint64, now time.Time) (rate int64) {
	if !r.lastTime.IsZero() && now.After(r.lastTime) {
		rate = int64(float64(count-r.lastCount) / now.Sub(r.lastTime).Seconds())
	}
	r.lastCount, r.lastTime = count, now
	return rate
}
