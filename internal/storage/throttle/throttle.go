// Package throttle makes a storage node's background I/O yield to its clients.
package throttle

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

const (
	// idleDelay is how long after a client's last call the node counts as busy.
	idleDelay = time.Second
	// MaxLoadPause is the pause that ends any period of load.
	MaxLoadPause = 45 * time.Second
	// minCostBytes is charged for a smaller transfer, which still costs a seek.
	minCostBytes = 16 << 10
	burstBytes   = 2 * block.MaxSize
)

// Throttle limits the rate of background I/O while clients use the node, and
// not otherwise. It is safe for concurrent use.
type Throttle struct {
	limiter   *rate.Limiter
	startTime time.Time
	// busyUntil and loadStart are each a time.Duration since startTime. loadStart is the beginning of the last
	// period of load, which includes the pauses that IsLoaded tolerates.
	busyUntil, loadStart atomic.Int64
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
	now := time.Since(throttle.startTime)
	if !throttle.isLoadedAt(now, MaxLoadPause) {
		throttle.loadStart.Store(int64(now))
	}
	until := int64(now + duration)
	for previous := throttle.busyUntil.Load(); previous < until; previous = throttle.busyUntil.Load() {
		throttle.busyUntil.CompareAndSwap(previous, until)
	}
}

// IsBusy reports whether a client has used the node within the last second, or MarkBusy applies.
func (throttle *Throttle) IsBusy() bool {
	return int64(time.Since(throttle.startTime)) < throttle.busyUntil.Load()
}

// IsLoaded reports whether the node is busy, or its load may only be pausing: the pause is shorter than maxPause and
// than half of the load before it. maxPause is at most MaxLoadPause.
func (throttle *Throttle) IsLoaded(maxPause time.Duration) bool {
	return throttle.isLoadedAt(time.Since(throttle.startTime), maxPause)
}

func (throttle *Throttle) isLoadedAt(now, maxPause time.Duration) bool {
	busyUntil := time.Duration(throttle.busyUntil.Load())
	return now < busyUntil+min((busyUntil-time.Duration(throttle.loadStart.Load()))/2, maxPause)
}

// Wait blocks until a background transfer of byteCount bytes may proceed.
func (throttle *Throttle) Wait(ctx context.Context, byteCount int) error {
	if !throttle.IsBusy() {
		return ctx.Err()
	}
	return throttle.limiter.WaitN(ctx, min(max(byteCount, minCostBytes), burstBytes))
}
