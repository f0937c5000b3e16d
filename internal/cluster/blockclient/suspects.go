package blockclient

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// ListSuspectNodes returns, in ascending order, the storage nodes whose latest attempts failed or were late.
func (c *Client) ListSuspectNodes() []ids.NodeID {
	suspects := append(c.gets.listSuspects(), c.puts.listSuspects()...)
	slices.Sort(suspects)
	return slices.Compact(suspects)
}

func (t *nodeTracker) listSuspects() (suspects []ids.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, state := range t.nodes {
		if state.failureCount >= failureThreshold {
			suspects = append(suspects, id)
		}
	}
	return suspects
}
