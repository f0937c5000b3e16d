package txn

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
)

// Renames across shards onto one name run in the order of their arrival. If they ran concurrently,
// all would plan to replace the same inode, and all but one would abort. A queued rename has no
// intent, so no transaction waits for it.

// pollDivisor makes a queued rename's pause a small part of the time since the queue last advanced.
const pollDivisor = 16

type destinationName struct {
	directory uint64
	name      string
}

// needsRenameQueue reports whether result shows a rename that needs more than one log entry and is not queued.
func (c *coordinator) needsRenameQueue(result *namespace.Result) bool {
	return c.request.GetRename() != nil && c.queuedName == nil && c.mutation.Transaction == nil &&
		(result.Blocker != nil || len(result.MissingSteps) > 0)
}

// waitInRenameQueue returns when the earlier renames onto the name have finished.
func (c *coordinator) waitInRenameQueue(ctx context.Context) error {
	rename := c.request.GetRename()
	c.queuedName = &destinationName{rename.DestinationDirectory, string(rename.DestinationName)}
	c.mu.Lock()
	c.mu.renameQueues[*c.queuedName] = append(c.mu.renameQueues[*c.queuedName], c)
	c.mu.Unlock()
	var stalled time.Duration
	for index := c.getRenameQueueIndex(); index > 0; {
		pause := min(max(stalled/pollDivisor, time.Duration(index)*minBackoff), maxBackoff)
		if err := c.options.Runtime.Sleep(ctx, pause); err != nil {
			return err
		}
		stalled += pause
		if next := c.getRenameQueueIndex(); next != index {
			index, stalled = next, 0
		}
	}
	return nil
}

func (c *coordinator) getRenameQueueIndex() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Index(c.mu.renameQueues[*c.queuedName], c)
}

func (c *coordinator) leaveRenameQueue() {
	if c.queuedName == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	queue := slices.DeleteFunc(c.mu.renameQueues[*c.queuedName], func(other *coordinator) bool { return other == c })
	if c.mu.renameQueues[*c.queuedName] = queue; len(queue) == 0 {
		delete(c.mu.renameQueues, *c.queuedName)
	}
}
