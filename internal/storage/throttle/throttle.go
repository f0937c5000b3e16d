// Package throttle makes a storage node's background I/O yield to its clients.
package throttle

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	// idleDelay is how long after a client's last call the node counts as busy.
	idleDelay = time.Second
	// minCostBytes is charged for a smaller transfer, which still costs a seek.
	minCostBytes = 16 << 10
	burstBytes   = 2 * block.MaxSize
)

// Throttle limits the rate of background I/O while clients use the node, and
// not otherwise. It is safe for concurrent use.
type Throttle struct {
	limiter   *rate.Limiter
	startTime time.Time
	// busyUntil is a time.Duration since startTime.
	busyUntil atomic.Int64
}

// New returns a throttle that admits bytesPerSecond while the node is busy.
func New(bytesPerSecond int64) *Throttle {
	return &Throttle{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes), startTime: time.Now()}
}

// GetBytesPerSecond returns the rate that the throttle admits while the node is busy.
func (throttle *Throttle) GetBytesPerSecond() int64 { return int64(throttle.limiter.Limit()) }

// RecordClientCall marks the node as busy.
func (throttle *Throttle) RecordClientCall() { throttle.MarkBusy(idleDelay) }

// MarkBusy makes the node count as busy for at least duration.
func (throttle *Throttle) MarkBusy(duration time.Duration) {
	until := int64(time.Since(throttle.startTime) + duration)
	for previous := throttle.busyUntil.Load(); previous < until; previous = throttle.busyUntil.Load() {
		throttle.busyUntil.CompareAndSwap(previous, until)
	}
}

// IsBusy reports whether a client has used the node within the last second, or MarkBusy applies.
func (throttle *Throttle) IsBusy() bool {
	return int64(time.Since(throttle.startTime)) < throttle.busyUntil.Load()
}

// Wait blocks until a background transfer of byteCount bytes may proceed.
func (throttle *Throttle) Wait(ctx context.Context, byteCount int) error {
	if !throttle.IsBusy() {
		return ctx.Err()
	}
	return throttle.limiter.WaitN(ctx, min(max(byteCount, minCostBytes), burstBytes))
}

// WaitUntilIdle blocks while the node is busy, until maxDelay has passed or ctx ends.
func (throttle *Throttle) WaitUntilIdle(ctx context.Context, maxDelay time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, maxDelay)
	defer cancel()
	for throttle.IsBusy() {
		if !ctxtime.Sleep(ctx, time.Duration(throttle.busyUntil.Load())-time.Since(throttle.startTime)) {
			return
		}
	}
}
