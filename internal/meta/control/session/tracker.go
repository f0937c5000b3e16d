// Package session decides from the renewals that one control leader receives which
// sessions expire, which are late, and how far the GC horizon may advance (G4).
package session

import (
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// Tracker holds what live sessions have reported to one leader. Times are
// readings of the leader's clock.
type Tracker struct {
	// mu guards the other fields, and the values of reports.
	mu      sync.Mutex
	reports map[ids.SessionID]*sessionReport
	// logged has the sessions of the last committed LogIdleTimes, and of those that began after it.
	logged map[ids.SessionID]bool
	// isolatedAt is the last time at which no session and no storage node reached
	// the leader, and outageAt the last at which many sessions were overdue.
	isolatedAt, outageAt time.Duration
}

type sessionReport struct {
	renewalTiming
	// oldestEpoch is 0 until the session reports to this leader.
	oldestEpoch ids.Epoch
	renewedAt   time.Duration
	// relayedAt is the time of the last renewal that another metadata node relayed.
	relayedAt time.Duration
	// inheritedIdleTime is from earlier leaders. It is 0 after a renewal.
	inheritedIdleTime time.Duration
	// currentAt is the last time at which the lag was at most maxEpochLag.
	currentAt time.Duration
}

// NewTracker returns a tracker to which no session has reported.
func NewTracker() *Tracker {
	return &Tracker{reports: make(map[ids.SessionID]*sessionReport), logged: make(map[ids.SessionID]bool)}
}

// getReportLocked returns the report of a session, whose timers start now if it
// has none yet.
func (t *Tracker) getReportLocked(id ids.SessionID, now time.Duration) *sessionReport {
	report := t.reports[id]
	if report == nil {
		report = &sessionReport{renewedAt: now, currentAt: now}
		t.reports[id] = report
	}
	return report
}

// RecordRenewal restarts the expiry timer of the session id.
func (t *Tracker) RecordRenewal(id ids.SessionID, oldestEpoch ids.Epoch, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	report := t.getReportLocked(id, now)
	report.oldestEpoch = max(report.oldestEpoch, oldestEpoch)
	report.renewedAt, report.inheritedIdleTime = now, 0
}

// RecordRelayedRenewals records that sessions have reached another metadata node.
func (t *Tracker) RecordRelayedRenewals(sessions []uint64, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range sessions {
		if report := t.reports[ids.SessionID(id)]; report != nil {
			report.relayedAt, report.inheritedIdleTime = now, 0
		}
	}
}

// ForgetSessions deletes the reports of ended sessions.
func (t *Tracker) ForgetSessions(sessions []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range sessions {
		delete(t.reports, ids.SessionID(id))
	}
}

// ComputeHorizon returns the lowest epoch of the live sessions, and a session
// that has it if it is below epoch. A session that has not reported to this
// leader counts as loggedHorizon (G4).
func (t *Tracker) ComputeHorizon(
	live []ids.SessionID, epoch, loggedHorizon ids.Epoch,
) (horizon ids.Epoch, holder ids.SessionID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	horizon = epoch
	for _, id := range live {
		sessionEpoch := loggedHorizon
		if report := t.reports[id]; report != nil {
			sessionEpoch = max(sessionEpoch, report.oldestEpoch)
		}
		if sessionEpoch < horizon {
			horizon, holder = sessionEpoch, id
		}
	}
	return horizon, holder
}
