package memorybudget

import (
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// maxLimitAge lets the tasks of one tick share a reading, which parses the machine's whole mount table.
const maxLimitAge = 50 * time.Millisecond

var cgroupLimit = limitCache{readLimit: memlimit.FromCgroup}

// limitCache holds the last result of readLimit.
type limitCache struct {
	readLimit func() (uint64, error)

	mu         sync.Mutex
	readTime   time.Time
	limitBytes uint64
	err        error
}

func (c *limitCache) getLimit() (limitBytes uint64, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); now.Sub(c.readTime).Abs() >= maxLimitAge {
		c.readTime = now
		c.limitBytes, c.err = c.readLimit()
	}
	return c.limitBytes, c.err
}
