package multiraft

import (
	"sync/atomic"
	"time"
)

// minimumWindow holds the shortest duration of the current and the previous period, each of
// which lasts at least diskProbeInterval. One goroutine adds durations, and any may read.
type minimumWindow struct {
	periodStart       time.Time
	current, previous time.Duration
	published         atomic.Int64
}

func (w *minimumWindow) addDuration(now time.Time, duration time.Duration) {
	if now.Sub(w.periodStart) >= diskProbeInterval {
		w.periodStart, w.previous, w.current = now, w.current, duration
	}
	w.current = min(w.current, duration)
	w.published.Store(int64(min(w.current, w.previous)))
}

func (w *minimumWindow) getMinimum() time.Duration { return time.Duration(w.published.Load()) }
