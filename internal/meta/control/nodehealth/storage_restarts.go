package nodehealth

import "time"

// A process that crashes on a bad disk is started again by its supervisor. It is
// then never unresponsive for long, and never runs long enough to report a probe.
const (
	RestartLoopReason = "its process keeps restarting"
	// Starts are a loop if they are less than MaxRestartGap apart for MinRestartLoopDuration.
	MaxRestartGap          = 20 * time.Second
	MinRestartLoopDuration = time.Minute
)

// restartSeries is a run of registrations of one node, on the leader's clock.
type restartSeries struct{ first, last time.Duration }

func (s restartSeries) isLoop(now time.Duration) bool {
	return now-s.last < MaxRestartGap && s.last-s.first >= MinRestartLoopDuration
}

// RecordStart notes the registration of a storage node, which voids its last report.
func (t *Tracker) RecordStart(id uint32, isDiskChange bool, now time.Duration) {
	t.RecordStorage(id, nil, now)
	if isDiskChange {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	series := restartSeries{first: now, last: now}
	if previous, isKnown := t.restarts[id]; isKnown && now-previous.last < MaxRestartGap {
		series.first = previous.first
	}
	t.restarts[id] = series
}
