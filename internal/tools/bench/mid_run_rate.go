package bench

import (
	"sync"
	"time"
)

// completionLog records when this worker's jobs succeeded. It is safe for concurrent use.
type completionLog struct {
	mutex sync.Mutex // guards times
	times []time.Time
}

func (l *completionLog) recordCompletion() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.times = append(l.times, time.Now())
}

// computeMidRunRate returns the jobs per hour over the middle half of the jobs, which excludes the cold start and
// the last jobs. It is 0 for fewer than two jobs.
func (l *completionLog) computeMidRunRate() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first, last := len(l.times)/4, len(l.times)*3/4
	if first == last {
		return 0
	}
	return float64(last-first) / l.times[last].Sub(l.times[first]).Hours()
}
