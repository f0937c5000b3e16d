// Package hlc implements a hybrid logical clock. Every RPC frame carries the
// sender's reading, so an effect never has an earlier timestamp than its
// cause, whatever the skew between wall clocks.
package hlc

import (
	"sync/atomic"
	"time"
)

// Clock is a hybrid logical clock in nanoseconds since the Unix epoch. The
// zero value is ready, and it is safe for concurrent use.
type Clock struct {
	// latest >= every timestamp that was returned or observed.
	latest atomic.Int64
}

// Now returns a timestamp that is at least the wall time and greater than
// every timestamp returned or observed before.
func (c *Clock) Now() int64 {
	wallTime := time.Now().UnixNano()
	for {
		latest := c.latest.Load()
		next := max(wallTime, latest+1)
		if c.latest.CompareAndSwap(latest, next) {
			return next
		}
	}
}

// Latest returns the highest timestamp that was returned or observed.
func (c *Clock) Latest() int64 {
	return c.latest.Load()
}

// Observe advances the clock to at least timestamp.
func (c *Clock) Observe(timestamp int64) {
	for {
		latest := c.latest.Load()
		if timestamp <= latest || c.latest.CompareAndSwap(latest, timestamp) {
			return
		}
	}
}
