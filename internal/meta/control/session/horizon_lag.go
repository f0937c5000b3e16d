package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// A session lags if it has held the horizon back by more than maxEpochLag epochs for maxLagTime. The time is
// required too, because manual collections advance the epoch every second.
const (
	maxEpochLag = 16
	maxLagTime  = 10 * time.Minute
)

// Lag describes a session that delays garbage collection.
type Lag struct {
	Session ids.SessionID
	// Duration is the time since the session was last within maxEpochLag of the epoch.
	Duration time.Duration
}

// UpdateLags must be called periodically with the current epoch.
func (t *Tracker) UpdateLags(live []ids.SessionID, epoch ids.Epoch, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range live {
		if report := t.getReportLocked(id, now); report.oldestEpoch+maxEpochLag >= epoch {
			report.currentAt = now
		}
	}
}

// ListLags returns the sessions of live that lag, the longest first.
func (t *Tracker) ListLags(live []ids.SessionID, now time.Duration) (lags []Lag) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range live {
		if duration := now - t.getReportLocked(id, now).currentAt; duration > maxLagTime {
			lags = append(lags, Lag{Session: id, Duration: duration})
		}
	}
	slices.SortStableFunc(lags, func(a, b Lag) int { return cmp.Compare(b.Duration, a.Duration) })
	return lags
}
