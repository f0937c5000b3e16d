package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// A client sends its next renewal as soon as it receives a response, so the leader measures a round trip
// of every client. That reveals a saturated link, on which the client's own link reports time out.
const (
	// The part of a round trip beyond maxTimelyRoundTrip is lateness, which decays exponentially.
	maxTimelyRoundTrip   = 500 * time.Millisecond
	latenessTimeConstant = 15 * time.Second
	// A session is late from minLateness plus slowFactor times the upper quartile, which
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

// startRenewalCall ends a round trip. The caller must call finishRenewalCall.
func (t *sessionTracker) startRenewalCall(id ids.SessionID, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.getReportLocked(id, now).activeCallCount++
}

// finishRenewalCall starts a round trip.
func (t *sessionTracker) finishRenewalCall(id ids.SessionID, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if report := t.reports[id]; report != nil {
		report.activeCallCount--
		report.answeredAt = now
	}
}

// updateLateness must be called once per tickInterval.
func (t *sessionTracker) updateLateness(live []ids.SessionID, now time.Duration) {
	if len(live) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	values := make([]time.Duration, len(live))
	for index, id := range live {
		report := t.getReportLocked(id, now)
		report.lateness -= report.lateness / (latenessTimeConstant / tickInterval)
		if report.activeCallCount == 0 && report.answeredAt > 0 && now-report.answeredAt > maxTimelyRoundTrip {
			report.lateness += tickInterval
		}
		values[index] = report.lateness
	}
	slices.Sort(values)
	limit := minLateness + slowFactor*values[(len(values)-1)*3/4]
	for _, id := range live {
		if report := t.reports[id]; report.lateness > limit || report.lateDuration > 0 && report.lateness > limit/2 {
			report.lateDuration += tickInterval
		} else {
			report.lateDuration = 0
		}
	}
}

// listUnresponsive returns the sessions without a renewal for half of timeout, and the others that are late. They must
// have been late for one renewal interval, within which an overload delays the other sessions too.
func (t *sessionTracker) listUnresponsive(now, timeout time.Duration) (overdue, late []ids.SessionID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, report := range t.reports {
		if now-max(report.renewedAt, report.relayedAt) > timeout/2 {
			overdue = append(overdue, id)
		} else if report.lateDuration > getRenewalWait(timeout) {
			late = append(late, id)
		}
	}
	return overdue, late
}

// checkRenewals names the clients that are cut off or congested, and so cannot report their links.
func (l *leader) checkRenewals(p *problemList) {
	overdue, late := l.sessions.listUnresponsive(l.getElapsed(), l.policy.SessionTimeout)
	reportNames(p.addWarning, "clients have stopped renewing their sessions", l.listSessionNames(overdue),
		"check those machines and their links; the sessions and their locks expire by themselves")
	reportNames(p.addWarning, "clients respond far more slowly than the others", l.listSessionNames(late),
		"check the load of those machines and the bandwidth of their links")
}

// listSessionNames returns the distinct names of the live sessions among sessions, quoted and sorted.
func (l *leader) listSessionNames(sessions []ids.SessionID) (names []string) {
	for _, id := range sessions {
		if name, isLive := l.state.getLiveSessionName(id); isLive {
			names = append(names, fmt.Sprintf("%.64q", name))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
