package session

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// When many sessions are overdue at once, a network outage is likelier than the
// failure of their machines. Their timeout is then outageTimeoutFactor times as
// long. Many means all of at least two, or a majority of at least minOutageSessionCount.
const (
	outageTimeoutFactor   = 20
	minOutageSessionCount = 8
)

// FindExpired returns the sessions of live that have timed out, ascending. A session that renews never expires,
// however old its pins are.
// isStorageUnreachable means that the leader receives no storage heartbeat.
func (t *Tracker) FindExpired(
	live []ids.SessionID, now, timeout time.Duration, isStorageUnreachable bool,
) []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	isOutagePossible := t.detectOutageLocked(live, now, timeout, isStorageUnreachable)
	var expired []uint64
	for _, id := range live {
		report := t.getReportLocked(id, now)
		idleTime := now - max(report.renewedAt, report.relayedAt, t.isolatedAt)
		if isOutagePossible && idleTime <= timeout {
			continue // Only an inherited timer could have run out.
		}
		if t.getExpiryTimerLocked(report, now, timeout) > timeout || idleTime > outageTimeoutFactor*timeout {
			expired = append(expired, uint64(id))
		}
	}
	slices.Sort(expired)
	return expired
}

// getExpiryTimerLocked returns the session's idle time since the last outage.
func (t *Tracker) getExpiryTimerLocked(report *sessionReport, now, timeout time.Duration) time.Duration {
	idleTime := report.getIdleTime(now, timeout)
	if outageAt := max(t.isolatedAt, t.outageAt); outageAt > 0 {
		return min(idleTime, now-outageAt)
	}
	return idleTime
}

// detectOutageLocked records an outage. It reports whether there is one if the sessions that have not reached this
// leader count as overdue: their timers have restarted, unless the previous leader had logged them.
func (t *Tracker) detectOutageLocked(
	live []ids.SessionID, now, timeout time.Duration, isStorageUnreachable bool,
) (isOutagePossible bool) {
	var overdueCount, unreportedCount int
	for _, id := range live {
		if report := t.getReportLocked(id, now); report.getIdleTime(now, timeout) > timeout/2 {
			overdueCount++
		} else if report.oldestEpoch == 0 && report.relayedAt == 0 {
			unreportedCount++
		}
	}
	switch {
	case overdueCount == len(live) && isStorageUnreachable:
		t.isolatedAt = now
	case isOutage(overdueCount, len(live)):
		t.outageAt = now
	}
	return isOutage(overdueCount+unreportedCount, len(live))
}

func isOutage(overdueCount, liveCount int) bool {
	return overdueCount == liveCount && overdueCount > 1 ||
		overdueCount >= minOutageSessionCount && 2*overdueCount > liveCount
}
