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
	t.detectOutageLocked(live, now, timeout, isStorageUnreachable)
	var expired []uint64
	for _, id := range live {
		report := t.getReportLocked(id, now)
		idleTime := now - max(report.renewedAt, report.relayedAt, t.isolatedAt)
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

func (t *Tracker) detectOutageLocked(
	live []ids.SessionID, now, timeout time.Duration, isStorageUnreachable bool,
) {
	overdueCount := 0
	for _, id := range live {
		if t.getReportLocked(id, now).getIdleTime(now, timeout) > timeout/2 {
			overdueCount++
		}
	}
	areAllOverdue := overdueCount == len(live)
	switch {
	case areAllOverdue && isStorageUnreachable:
		t.isolatedAt = now
	case areAllOverdue && overdueCount > 1, overdueCount >= minOutageSessionCount && 2*overdueCount > len(live):
		t.outageAt = now
	}
}
