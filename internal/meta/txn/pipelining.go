package txn

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A mutation need not wait for the Decide entry of a staged mutation that has taken effect on the same name. That
// entry is being proposed, and usually precedes the mutation's own in the log. Only the dry run assumes so.

// dryRunPastStaged is a dry run that a staged mutation blocks only until it has taken effect.
func (c *coordinator) dryRunPastStaged(command *shardpb.Command) *namespace.Result {
	result := c.options.Machine.DryRun(c.options.Database, command)
	if result.Blocker == nil {
		return result
	}
	c.mu.Lock()
	change := c.mu.stagedChanges[result.Blocker.GetID()]
	c.mu.Unlock()
	var changes map[shardpb.TransactionID]namespace.StagedChange
	if change.HasTakenEffect {
		c.predecessor = result.Blocker
		changes = map[shardpb.TransactionID]namespace.StagedChange{result.Blocker.GetID(): change}
	}
	// Without changes, this finds a blocker that was decided after the first dry run.
	return c.options.Machine.DryRunAfter(c.options.Database, command, changes)
}

// proposeStaged proposes the decider's part of a staged attempt, and again if that has overtaken the predecessor's
// Decide entry. The predecessor waits for no transaction, so waiting for it cannot deadlock.
func (c *coordinator) proposeStaged(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	result, err := c.proposeCommit(ctx, command)
	if err != nil || result.Blocker == nil || !result.Blocker.EqualVT(c.predecessor) {
		return result, err
	}
	if err := c.waitOrYield(ctx, nil, c.predecessor, &c.backoff); err != nil {
		return nil, err
	}
	return c.proposeCommit(ctx, command)
}

// markAwaited records that a call on this shard waits for transaction, if that is a staged mutation of this driver.
func (d *Driver) markAwaited(transaction *shardpb.Transaction) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, isStaged := d.mu.stagedChanges[transaction.GetID()]; isStaged {
		d.mu.awaited[transaction.GetID()] = true
	}
}

func (d *Driver) isAwaited(transaction *shardpb.Transaction) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.mu.awaited[transaction.GetID()]
}
