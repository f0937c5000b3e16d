package leasecache

import (
	"sync/atomic"
	"time"
)

// maxOffsetNoise is the change of the difference between the two clocks that leaseClock ignores.
const maxOffsetNoise = time.Millisecond

// leaseClock advances with the boot clock, and also by whatever the wall clock gains on that. The boot clock of
// a virtual machine can stop during a pause, after which only its wall clock is corrected.
type leaseClock struct {
	readBootClock, readWallClock func() time.Duration
	// state is nil before the first reading.
	state atomic.Pointer[leaseClockState]
}

type leaseClockState struct {
	// offset is the wall time minus the boot time, and gain the sum of its increases.
	offset, gain time.Duration
}

var systemLeaseClock = leaseClock{
	readBootClock: ReadBootClock,
	readWallClock: func() time.Duration { return time.Duration(time.Now().UnixNano()) },
}

// ReadLeaseClock returns the time by which leases expire.
func ReadLeaseClock() time.Duration {
	return systemLeaseClock.readTime()
}

func (c *leaseClock) readTime() time.Duration {
	for {
		state := c.state.Load()
		wallTime, bootTime := c.readWallClock(), c.readBootClock()
		offset := wallTime - bootTime
		if state != nil && (offset-state.offset).Abs() <= maxOffsetNoise {
			return bootTime + state.gain
		}
		// A preemption between the two readings also looks like a change of the offset.
		if (c.readWallClock() - wallTime).Abs() <= maxOffsetNoise {
			next := &leaseClockState{offset: offset}
			if state != nil {
				next.gain = state.gain + max(offset-state.offset, 0)
			}
			c.state.CompareAndSwap(state, next)
		}
	}
}
