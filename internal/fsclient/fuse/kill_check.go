package fuse

import (
	"sync/atomic"
	"time"
)

const (
	// killCheckInterval is how often a blocked request checks whether its caller was killed.
	// An exit can take one interval for the call, and one for each descriptor with unsaved bytes.
	killCheckInterval = 250 * time.Millisecond
	// maxKillChecksPerInterval makes requests skip intervals if more are blocked. Each check reads /proc, so
	// thousands of them would take the CPU from the requests for which they wait.
	maxKillChecksPerInterval = 128
	// interruptRetention is how long a request can find its INTERRUPT in recentInterrupts.
	interruptRetention = 10 * time.Second
)

// killCheckScheduler limits the rate of checks for killed callers. A kill usually causes an INTERRUPT, so the
// check after one is never skipped. The zero value is ready.
type killCheckScheduler struct {
	blockedCount atomic.Int32
	// recentInterrupts has the ids of interrupted requests. Entries expire, because a request may have finished.
	recentInterrupts table[uint64, bool]
}

func (s *killCheckScheduler) recordInterrupt(requestID uint64) {
	if !s.recentInterrupts.get(requestID) {
		s.recentInterrupts.add(requestID, true)
		time.AfterFunc(interruptRetention, func() { s.recentInterrupts.remove(requestID) })
	}
}

// runChecks calls checkKill immediately, and then repeatedly until it returns true or isFinished is set.
func (s *killCheckScheduler) runChecks(requestID uint64, isFinished *atomic.Bool, checkKill func() bool) {
	s.blockedCount.Add(1)
	defer s.blockedCount.Add(-1)
	for !isFinished.Load() && !checkKill() {
		for skippedCount := int32(0); !isFinished.Load(); skippedCount++ {
			time.Sleep(killCheckInterval)
			if s.recentInterrupts.get(requestID) || skippedCount >= s.blockedCount.Load()/maxKillChecksPerInterval {
				break
			}
		}
		s.recentInterrupts.remove(requestID)
	}
}
