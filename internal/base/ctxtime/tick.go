package ctxtime

import (
	"context"
	"sync/atomic"
	"time"
)

// tickOrigin is the start of WatchPauses, or nil before it.
var tickOrigin atomic.Pointer[time.Time]

// SleepUntilTick is Sleep for a periodic task, and lasts at most period. After WatchPauses, all tasks of the process
// wake at multiples of their periods since the same instant, so that they share the cost of waking its threads.
func SleepUntilTick(ctx context.Context, period time.Duration) bool {
	return Sleep(ctx, computeTickDelay(tickOrigin.Load(), period))
}

func computeTickDelay(origin *time.Time, period time.Duration) time.Duration {
	if origin == nil {
		return period
	}
	return period - time.Since(*origin)%period
}
