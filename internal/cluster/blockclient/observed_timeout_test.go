package blockclient

import (
	"context"
	"testing"
	"time"
)

// newObservedTimeoutContext returns a context that ends just before the observedAge of a new attempt reaches timeout.
// The delays of hedging exclude the time for which the process is starved of CPU, so a limit on them must too.
func newObservedTimeoutContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	go cancelAfterObservedTime(ctx, timeout-4*recheckInterval, cancel)
	return ctx
}
