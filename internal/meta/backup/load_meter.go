package backup

import (
	"sync"
	"time"
)

const (
	loadInterval = 200 * time.Millisecond
	// busyRequestsPerSecond exceeds what garbage collection and the reports of usage cause on an idle shard.
	busyRequestsPerSecond = 50
)

// loadMeter derives whether a shard is busy from the readings of its request counter. It is safe for concurrent use.
type loadMeter struct {
	mu           sync.Mutex
	requestCount uint64
	readingTime  time.Time
	isBusy       bool
}

// recordReading reports whether the shard was busy in the last complete interval.
func (m *loadMeter) recordReading(requestCount uint64, now time.Time) (isBusy bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if elapsed := now.Sub(m.readingTime); elapsed >= loadInterval {
		m.isBusy = float64(requestCount-m.requestCount) > busyRequestsPerSecond*elapsed.Seconds()
		m.requestCount, m.readingTime = requestCount, now
	}
	return m.isBusy
}
