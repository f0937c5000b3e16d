// Package hlc implements a hybrid logical clock. Every RPC frame carries the
// sender's reading, so an effect never has an earlier timestamp than its cause.
//
// The physical part is the process's estimate of the cluster time, which package
// clustertime maintains. The logical part may lead it by MaxLead only, so a wrong
// timestamp neither spreads nor persists.
package hlc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/watch"
)

// MaxLead is how far a received timestamp may be ahead of the physical time. It
// is far above the error of an estimate, which is at most one round trip.
const MaxLead = time.Second

// Clock is a hybrid logical clock in nanoseconds since the Unix epoch. The
// zero value is ready, and it is safe for concurrent use.
type Clock struct {
	// latest >= every timestamp that was returned or accepted, unless the
	// physical time has since been set back by more than MaxLead.
	latest atomic.Int64
	// reference is nil until the first call of Synchronize.
	reference watch.Value[*reference]
}

// reference pairs a reading of the monotonic clock with the physical time.
type reference struct {
	instant    time.Time
	physicalNs int64
}

// Synchronize declares that the physical time was physicalNs at instant, a
// result of time.Now. From then on, steps of the wall clock have no effect.
func (c *Clock) Synchronize(instant time.Time, physicalNs int64) {
	c.reference.Store(&reference{instant, physicalNs})
	c.Now() // This discards a latest timestamp that is now too far ahead.
}

// IsSynchronized reports whether Synchronize was called.
func (c *Clock) IsSynchronized() bool {
	return c.reference.Load() != nil
}

// WaitUntilSynchronized reports whether Synchronize was called within timeout.
func (c *Clock) WaitUntilSynchronized(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := c.reference.WaitUntil(ctx, func(current *reference) bool { return current != nil })
	return err == nil
}

// GetPhysicalAt returns the physical time at instant, a result of time.Now.
// Before the first call of Synchronize, that is the wall time.
func (c *Clock) GetPhysicalAt(instant time.Time) int64 {
	if current := c.reference.Load(); current != nil {
		return current.physicalNs + int64(instant.Sub(current.instant))
	}
	return instant.UnixNano()
}

// GetTime returns the current physical time.
func (c *Clock) GetTime() time.Time {
	return time.Unix(0, c.GetPhysicalAt(time.Now()))
}

// Now returns a timestamp that is at least the physical time and greater than Latest.
func (c *Clock) Now() int64 {
	for {
		// In this order, a pause between the reads cannot make latest seem ahead.
		latest := c.latest.Load()
		next := c.GetPhysicalAt(time.Now())
		if latest < next+int64(2*MaxLead) {
			next = max(next, latest+1)
		}
		if c.latest.CompareAndSwap(latest, next) {
			return next
		}
	}
}

// Latest returns the highest timestamp that was returned or accepted.
func (c *Clock) Latest() int64 {
	return c.latest.Load()
}

// Observe advances the clock to at least timestamp. It ignores a timestamp that
// is more than MaxLead ahead of the physical time.
func (c *Clock) Observe(timestamp int64) {
	latest := c.latest.Load()
	if timestamp <= latest || timestamp > c.GetPhysicalAt(time.Now())+int64(MaxLead) {
		return
	}
	for timestamp > latest && !c.latest.CompareAndSwap(latest, timestamp) {
		latest = c.latest.Load()
	}
}
