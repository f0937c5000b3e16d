package openfile

import (
	"context"
	"sync/atomic"
	"time"
)

// Requests on one file can deadlock on the kernel's locks of its pages, so a wait for those has a timeout. The holder
// of such a lock may instead be waiting for the cluster or for a cap on bytes. That time does not count.

const (
	deadlockTimeout      = 5 * time.Second
	deadlockPollInterval = 100 * time.Millisecond
)

// deadlockDetector counts the running operations on a file that wait for no request of the kernel.
type deadlockDetector struct{ operationCount atomic.Int32 }

// runOperation runs such an operation.
func (d *deadlockDetector) runOperation(operation func() error) error {
	d.operationCount.Add(1)
	defer d.operationCount.Add(-1)
	return operation()
}

// suspendOperation excludes the caller's own operation from the count, until the call of resume.
func (d *deadlockDetector) suspendOperation() (resume func()) {
	d.operationCount.Add(-1)
	return func() { d.operationCount.Add(1) }
}

// withTimeout returns a context that ends once no operation has been running for a total of deadlockTimeout.
func (d *deadlockDetector) withTimeout(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	timer := time.AfterFunc(deadlockPollInterval, func() {
		defer cancel()
		for idleTime := time.Duration(0); ctx.Err() == nil && idleTime < deadlockTimeout; {
			if time.Sleep(deadlockPollInterval); d.operationCount.Load() == 0 {
				idleTime += deadlockPollInterval
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
