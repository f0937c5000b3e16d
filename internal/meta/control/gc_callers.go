package control

import (
	"slices"
	"sync"
	"time"
)

// gcCallers has the retention of each running RunGC call. It is safe for concurrent use.
type gcCallers struct {
	mu         sync.Mutex
	retentions []time.Duration
}

func (c *gcCallers) addCaller(retention time.Duration) (removeCaller func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retentions = append(c.retentions, retention)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		index := slices.Index(c.retentions, retention)
		c.retentions = slices.Delete(c.retentions, index, index+1)
	}
}

// selectRetention returns less than configured only while a caller requests that. A cycle can start long after its
// request, and must not discard the history of deletions that followed the end of the command.
func (c *gcCallers) selectRetention(requested, configured time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Contains(c.retentions, requested) {
		return requested
	}
	return max(requested, configured)
}
