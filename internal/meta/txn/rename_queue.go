package txn

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
)

// Renames across shards onto one name run in the order of their arrival. If they ran concurrently,
// all would plan to replace the same inode, and all but one would abort. A queued rename has no
// intent, so no transaction waits for it. The next starts as soon as a staged rename has taken effect.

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
	c.queueTurn = make(chan struct{})
	c.mu.Lock()
	c.mu.renameQueues[*c.queuedName] = append(c.mu.renameQueues[*c.queuedName], c)
	c.mu.Unlock()
	for !c.isFirstInRenameQueue() {
		if err := c.options.Runtime.WaitForSignal(ctx, c.queueTurn, maxBackoff); err != nil {
			return err
		}
	}
	return nil
}

func (c *coordinator) isFirstInRenameQueue() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.renameQueues[*c.queuedName][0] == c
}

// leaveRenameQueue does nothing unless the mutation is in a queue.
func (c *coordinator) leaveRenameQueue() {
	if c.queuedName == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	name := *c.queuedName
	index := slices.Index(c.mu.renameQueues[name], c)
	queue := slices.Delete(c.mu.renameQueues[name], index, index+1)
	if c.mu.renameQueues[name], c.queuedName = queue, nil; len(queue) == 0 {
		delete(c.mu.renameQueues, name)
	} else if index == 0 {
		close(queue[0].queueTurn)
	}
}
