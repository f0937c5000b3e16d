package control

import (
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// A session that keeps renewing is expired if it holds the horizon back by more
// than maxEpochLag epochs for maxLagTime. The time is required too, because
// manual collections advance the epoch every second.
const (
	maxEpochLag = 16
	maxLagTime  = 10 * time.Minute
)

// sessionTracker holds what live sessions have reported to one leader. Times are
// readings of the leader's clock.
type sessionTracker struct {
	// mu guards reports and its values.
	mu      sync.Mutex
	reports map[ids.SessionID]*sessionReport
}

type sessionReport struct {
	// oldestEpoch is 0 until the session reports to this leader.
	oldestEpoch ids.Epoch
	renewedAt   time.Duration
	// currentAt is the last time at which the lag was at most maxEpochLag.
	currentAt time.Duration
}

func newSessionTracker() *sessionTracker {
	return &sessionTracker{reports: make(map[ids.SessionID]*sessionReport)}
}

// getReportLocked returns the report of a session, whose timers start now if it
// has none yet.
func (t *sessionTracker) getReportLocked(id ids.SessionID, now time.Duration) *sessionReport {
	report := t.reports[id]
	if report == nil {
		report = &sessionReport{renewedAt: now, currentAt: now}
		t.reports[id] = report
	}
	return report
}

func (t *sessionTracker) recordRenewal(id ids.SessionID, oldestEpoch ids.Epoch, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	report := t.getReportLocked(id, now)
	report.oldestEpoch = max(report.oldestEpoch, oldestEpoch)
	report.renewedAt = now
}

func (t *sessionTracker) forgetSessions(sessions []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range sessions {
		delete(t.reports, ids.SessionID(id))
	}
}

// findExpired returns the sessions of live that are silent or lag, ascending.
func (t *sessionTracker) findExpired(live []ids.SessionID, epoch ids.Epoch, now, timeout time.Duration) []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	var expired []uint64
	for _, id := range live {
		report := t.getReportLocked(id, now)
		if report.oldestEpoch+maxEpochLag >= epoch {
			report.currentAt = now
		}
		if now-report.renewedAt > timeout || now-report.currentAt > maxLagTime {
			expired = append(expired, uint64(id))
		}
	}
	slices.Sort(expired)
	return expired
}

// computeHorizon returns the lowest epoch of the live sessions, and a session
// that has it if it is below epoch. A session that has not reported to this
// leader counts as loggedHorizon (G4).
func (t *sessionTracker) computeHorizon(live []ids.SessionID, epoch, loggedHorizon ids.Epoch) (horizon ids.Epoch, holder ids.SessionID) {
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
