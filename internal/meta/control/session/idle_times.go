package session

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// A leader logs for how long sessions have been idle, and its successor continues from there. A logged time must never
// outlast an acknowledged renewal, so the leader logs its removal before it responds.

const (
	maxFailoverDelay = 3 * time.Second
	// maxLoggedSessions bounds one log entry. The successor restarts the timers of the remaining sessions.
	maxLoggedSessions = 4096
)

// GetFailoverDelay returns the time that clients have to find a new leader before the inherited timers continue.
func GetFailoverDelay(timeout time.Duration) time.Duration { return min(timeout/2, maxFailoverDelay) }

// InheritIdleTimes takes what the previous leader has logged. It must precede all other calls.
func (t *Tracker) InheritIdleTimes(idleTimes map[ids.SessionID]time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, idleTime := range idleTimes {
		t.getReportLocked(id, 0).inheritedIdleTime, t.logged[id] = idleTime, true
	}
}

// getIdleTime returns the time since the session's last direct or relayed renewal.
func (r *sessionReport) getIdleTime(now, timeout time.Duration) time.Duration {
	idleTime := now - max(r.renewedAt, r.relayedAt)
	if r.inheritedIdleTime == 0 {
		return idleTime
	}
	return max(idleTime, r.inheritedIdleTime+max(now-GetFailoverDelay(timeout), 0))
}

// IsLogged reports whether a successor could inherit an idle time of any of sessions.
func (t *Tracker) IsLogged(sessions ...uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range sessions {
		if t.logged[ids.SessionID(id)] {
			return true
		}
	}
	return false
}

// LogIdleTimes calls log with the idle sessions of live, unless there are none and none are logged. Each call of log
// replaces the earlier ones, so calls of LogIdleTimes must not overlap.
func (t *Tracker) LogIdleTimes(
	live []ids.SessionID, now, timeout time.Duration, log func(map[ids.SessionID]time.Duration) error,
) error {
	idleTimes, logged, delay := make(map[ids.SessionID]time.Duration), make(map[ids.SessionID]bool),
		GetFailoverDelay(timeout)
	t.mu.Lock()
	for _, id := range live {
		report := t.getReportLocked(id, now)
		isRenewing := report.activeCallCount > 0 || report.answeredAt > 0 && now-report.answeredAt <= delay
		idleTime := t.getExpiryTimerLocked(report, now, timeout)
		if !isRenewing && idleTime > delay && len(idleTimes) < maxLoggedSessions {
			idleTimes[id], logged[id], t.logged[id] = min(idleTime, timeout), true, true
		}
	}
	isNeeded := len(t.logged) > 0
	t.mu.Unlock()
	if !isNeeded {
		return nil
	}
	if err := log(idleTimes); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.logged = logged
	return nil
}
