// Package ctxtime provides delays that a context can cancel, and timeouts that exclude the pauses of this process.
package ctxtime

import (
	"context"
	"time"
)

// Sleep blocks for duration or until ctx ends, and reports whether ctx is still
// active. It can therefore be the condition of a periodic loop.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
