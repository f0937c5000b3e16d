package ctxtime

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// A timeout bounds the wait for other nodes. While this process is paused, as by SIGSTOP, it can neither receive their
// answers nor retry, so that time says nothing about them. Leases and sessions must still count it.

const (
	pauseCheckInterval = 250 * time.Millisecond
	// maxRunningGap is how much of the time between two checks counts as running.
	maxRunningGap = 2 * pauseCheckInterval
)

// pauseRecord has the sum of the pauses before checkTime.
type pauseRecord struct {
	checkTime time.Time
	total     time.Duration
}

// lastPauseRecord is nil before WatchPauses.
var lastPauseRecord atomic.Pointer[pauseRecord]

// WatchPauses makes each Deadline exclude the later pauses of this process.
var WatchPauses = sync.OnceFunc(func() {
	lastPauseRecord.Store(&pauseRecord{checkTime: time.Now()})
	tickOrigin.Store(new(time.Now()))
	go func() {
		for SleepUntilTick(context.Background(), pauseCheckInterval) {
			lastPauseRecord.Store(new(readPauses()))
		}
	}()
})

// readPauses includes a pause that has just ended, even if the periodic check has not run since.
func readPauses() pauseRecord {
	last, now := lastPauseRecord.Load(), time.Now()
	if last == nil {
		return pauseRecord{checkTime: now}
	}
	return pauseRecord{now, last.total + max(0, now.Sub(last.checkTime)-maxRunningGap)}
}

// Deadline is the end of a timeout that counts only the time in which this process runs.
type Deadline struct {
	start   pauseRecord
	timeout time.Duration
}

// NewDeadline starts timeout.
func NewDeadline(timeout time.Duration) Deadline {
	return Deadline{readPauses(), timeout}
}

// GetTime returns when d passes, unless another pause delays it.
func (d Deadline) GetTime() time.Time {
	return d.start.checkTime.Add(d.timeout).Add(max(0, readPauses().total-d.start.total))
}

// HasPassed reports whether the process has run for the timeout of d.
func (d Deadline) HasPassed() bool {
	return !time.Now().Before(d.GetTime())
}

// WithRunningTimeout is context.WithTimeout for a Deadline. The result's Deadline method may be that of parent.
func WithRunningTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if lastPauseRecord.Load() == nil {
		return context.WithTimeout(parent, timeout)
	}
	deadline := NewDeadline(timeout)
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() {
		for !deadline.HasPassed() {
			if !Sleep(ctx, time.Until(deadline.GetTime())) {
				return
			}
		}
		cancel(context.DeadlineExceeded)
	})
	return ReportTimeoutCause(ctx, parent), func() {
		timer.Stop()
		cancel(nil)
	}
}

// ReportTimeoutCause wraps ctx, the result of context.WithCancelCause(parent), so that the cause
// context.DeadlineExceeded is also its error.
func ReportTimeoutCause(ctx, parent context.Context) context.Context {
	return timeoutContext{ctx, parent}
}

type timeoutContext struct {
	context.Context
	parent context.Context
}

func (c timeoutContext) Err() error {
	err := c.Context.Err()
	if err != nil && errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

// Value hides the embedded context, from which a derived one would inherit context.Canceled.
func (c timeoutContext) Value(key any) any { return c.parent.Value(key) }
