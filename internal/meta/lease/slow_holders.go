package lease

import (
	"cmp"
	"slices"
	"time"
)

// Each lease of a client with a bad link delays another client's change. A holder whose acknowledgements
// keep taking far longer than the shard's median therefore gets no new lease on an inode that has changed
// recently. Overload raises the median, so it does not withdraw the leases that relieve it.
const (
	// A recall is late after lateRecallFactor times the median plus lateRecallMargin.
	lateRecallFactor = 4
	lateRecallMargin = 15 * time.Millisecond
	// The estimate of the median starts at initialRecallLatency. Each sample moves it by 1/medianStepDivisor of itself.
	initialRecallLatency = 2 * time.Millisecond
	medianStepDivisor    = 16
	// A late recall adds lateRecallScore to the holder's score, and another subtracts 1. The
	// restriction starts at restrictionScore, and ends early at half that score.
	lateRecallScore  = 2
	restrictionScore = 3 * lateRecallScore
	// A restriction lasts restrictionFactor times the lowest latency of its late recalls, up to restrictionDuration,
	// and covers the inodes that have changed within twice that time. A machine that was briefly short of CPU has late
	// recalls too, and must not resolve each path component of a new software tree with a call for 30 s.
	restrictionFactor   = 30
	restrictionDuration = 30 * time.Second
)

// recallHistory summarizes how long mutations have waited for one holder.
type recallHistory struct {
	score                           int
	lastSampleTime, restrictedUntil time.Duration
	// lateLatencies has the latencies of the latest late recalls.
	lateLatencies [restrictionScore / lateRecallScore]time.Duration
	// totalKernelWait is from the last acknowledgement, which has raised it by lastKernelWait.
	totalKernelWait, lastKernelWait time.Duration
}

func (h *recallHistory) getRestrictionDuration() time.Duration {
	return min(restrictionFactor*slices.Min(h.lateLatencies[:]), restrictionDuration)
}

func (h *recallHistory) recordKernelWait(total time.Duration) {
	h.totalKernelWait, h.lastKernelWait = max(total, h.totalKernelWait), max(total-h.totalKernelWait, 0)
}

// recordRecallWait records that a mutation has waited for h since start. Waits that overlap count once,
// because one stall prolongs them all.
func (t *table) recordRecallWait(h *holder, start time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, history := t.runtime.ReadMonotonicClock(), &h.recallHistory
	if start < history.lastSampleTime {
		return
	}
	// The kernel's entry cache bounds its own delays, and they show no bad link.
	latency, median := max(now-start-history.lastKernelWait, 0), cmp.Or(t.medianRecallLatency, initialRecallLatency)
	t.medianRecallLatency = median + time.Duration(cmp.Compare(latency, median))*(median/medianStepDivisor+1)
	history.lastSampleTime, history.lastKernelWait = now, 0
	if latency > lateRecallFactor*median+lateRecallMargin {
		history.score = min(history.score+lateRecallScore, restrictionScore)
		copy(history.lateLatencies[1:], history.lateLatencies[:])
		history.lateLatencies[0] = latency
	} else {
		history.score = max(history.score-1, 0)
	}
	if history.score == restrictionScore {
		history.restrictedUntil = now + history.getRestrictionDuration()
	} else if history.score <= restrictionScore/2 {
		history.restrictedUntil = 0
	}
}

// isRestrictedLocked reports whether h gets no lease on an inode with the change time ctimeNs.
func (t *table) isRestrictedLocked(h *holder, ctimeNs int64, now time.Duration) bool {
	return now < h.recallHistory.restrictedUntil &&
		t.runtime.Now()-ctimeNs < int64(2*h.recallHistory.getRestrictionDuration())
}
