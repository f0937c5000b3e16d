package session

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
)

// A client sends its next renewal as soon as it receives a response, so the leader measures a round trip
// of every client. That reveals a saturated link, on which the client's own link reports time out.
const (
	// The part of a round trip beyond maxTimelyRoundTrip is lateness, which decays exponentially.
	maxTimelyRoundTrip   = 500 * time.Millisecond
	latenessTimeConstant = 15 * time.Second
	// A session is late from minLateness plus nodehealth.SlowFactor times the upper quartile, which
	// rises under overload, until its lateness falls to half of that limit.
	minLateness = 2 * time.Second
)

// renewalTiming is the leader's measurement of one session's round trips.
type renewalTiming struct {
	// activeCallCount exceeds 1 if a retry overlaps the call that it replaces.
	activeCallCount int
	// answeredAt is 0 until this leader's first response.
	answeredAt time.Duration
	lateness   time.Duration
	// lateDuration is the time for which the session has been late, or 0.
	lateDuration time.Duration
}

// StartRenewalCall ends a round trip. The caller must call FinishRenewalCall.
func (t *Tracker) StartRenewalCall(id ids.SessionID, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.getReportLocked(id, now).activeCallCount++
}

// FinishRenewalCall starts a round trip.
func (t *Tracker) FinishRenewalCall(id ids.SessionID, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if report := t.reports[id]; report != nil {
		report.activeCallCount--
		report.answeredAt = now
	}
}

// UpdateLateness must be called once per nodehealth.TickInterval.
func (t *Tracker) UpdateLateness(live []ids.SessionID, now time.Duration) {
	if len(live) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	values := make([]time.Duration, len(live))
	for index, id := range live {
		report := t.getReportLocked(id, now)
		report.lateness -= report.lateness / (latenessTimeConstant / nodehealth.TickInterval)
		if report.activeCallCount == 0 && report.answeredAt > 0 && now-report.answeredAt > maxTimelyRoundTrip {
			report.lateness += nodehealth.TickInterval
		}
		values[index] = report.lateness
	}
	slices.Sort(values)
	limit := minLateness + nodehealth.SlowFactor*values[(len(values)-1)*3/4]
	for _, id := range live {
		if report := t.reports[id]; report.lateness > limit || report.lateDuration > 0 && report.lateness > limit/2 {
			report.lateDuration += nodehealth.TickInterval
		} else {
			report.lateDuration = 0
		}
	}
}

// ListUnresponsive returns the sessions without a renewal for half of timeout, and the others that are late. They must
// have been late for renewalWait, within which an overload delays the other sessions too.
func (t *Tracker) ListUnresponsive(now, timeout, renewalWait time.Duration) (overdue, late []ids.SessionID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, report := range t.reports {
		if report.getIdleTime(now, timeout) > timeout/2 {
			overdue = append(overdue, id)
		} else if report.lateDuration > renewalWait {
			late = append(late, id)
		}
	}
	return overdue, late
}
