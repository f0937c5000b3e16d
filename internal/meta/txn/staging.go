package txn

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A removal or a file's rename that spans two shards is staged: both shards log their
// intents in parallel, and the call returns after the latency of one commit. The
// decider's Decide entry follows.
//
//   - The coordinator answers only when both shards have applied their intents.
//     It alone may abort a transaction that has both, and only if it has not answered.
//   - Anyone else asks the participant's log. That entry either finds the intents,
//     or ends the generation in which they could be placed.
//   - Neither part waits for another transaction. If one is refused, the mutation
//     starts over as a sequential transaction, which also chooses any error.

// canStage reports whether result lacks only the source entry of a file's rename,
// or the inode of a removal.
func (c *coordinator) canStage(result *namespace.Result) bool {
	if c.isSequential || c.mutation.Transaction != nil || result.ExpectsRefusal || len(result.MissingSteps) != 1 {
		return false
	}
	if rename := c.request.GetRename(); rename != nil {
		source := result.MissingSteps[0].GetReplaceEntry()
		return !rename.Exchange && source != nil && !source.OldEntry.IsDirectory()
	}
	return c.request.GetRemove() != nil
}

// runStaged returns the result of a staged attempt, or errSequential.
func (c *coordinator) runStaged(ctx context.Context, steps []*shardpb.Step, command *shardpb.Command) (*namespace.Result, error) {
	c.isSequential = true
	request, err := c.predictSteps(ctx, steps)
	if err != nil {
		return nil, err
	}
	if preview := c.options.Machine.Preview(c.options.Database, command); preview.Blocker != nil || len(preview.MissingSteps) > 0 ||
		preview.MustRestart || preview.AffectsDirectory {
		return nil, errSequential
	}

	var staged *namespace.Result
	var prepared *shardpb.PrepareResponse
	var prepareErr error
	c.participants = append(c.participants, ids.GroupID(request.Group))
	c.setStagedChange(request.Transaction, namespace.StagedChange{})
	c.options.Runtime.RunConcurrently(
		func() { prepared, prepareErr = c.options.Peers.Prepare(ctx, request) },
		func() { staged, err = c.proposeCommit(ctx, command) },
	)
	switch {
	case err != nil:
		return nil, err
	case staged.Staging == nil:
		return nil, errSequential
	case prepareErr == nil && prepared.Index != 0:
		change := namespace.StagedChange{HasTakenEffect: true}
		if c.request.GetRename() != nil {
			change.NewEntry = staged.Mutate.Entry
		}
		c.setStagedChange(request.Transaction, change)
		c.stagedCommit = &shardpb.Decide{Transaction: c.mutation.Transaction, Prepared: prepared}
		namespace.CompleteStagedResponse(staged.Mutate, prepared, c.request.GetRemove() != nil)
		return staged, nil
	}
	aborted, err := c.proposeCommit(ctx, newDecideCommand(&shardpb.Decide{Transaction: c.mutation.Transaction}))
	if err != nil {
		return nil, err
	}
	if prepareErr != nil {
		return aborted, asUnavailable(prepareErr)
	}
	return aborted, errSequential
}

// predictSteps adds the participant's prediction to the mutation, and returns the
// request that places the intents.
func (c *coordinator) predictSteps(ctx context.Context, steps []*shardpb.Step) (*shardpb.PrepareRequest, error) {
	request, err := c.newPrepareRequest(steps)
	if err != nil {
		return nil, err
	}
	query := request.CloneVT()
	query.Mode = shardpb.PrepareRequest_MODE_PREDICT
	predicted, err := c.options.Peers.Prepare(ctx, query)
	switch {
	case err != nil:
		return nil, asUnavailable(err)
	case predicted.ActualEntry != nil:
		c.setSourceHint(predicted.ActualEntry)
		return nil, errSequential
	case predicted.MustYield || predicted.Steps[0].Failure != nil:
		return nil, errSequential
	}
	step := predicted.Steps[0].Step
	if source := step.GetReplaceEntry(); source != nil {
		c.setSourceHint(source.OldEntry)
		c.mutation.Prepared = predicted.Steps
	} else {
		// The predicted state of the inode precedes the removal, so the stored result must not have it.
		c.mutation.Prepared = []*shardpb.PreparedStep{{Step: step}}
	}
	c.mutation.Staging = &shardpb.Staging{Participant: request.Group, Generation: predicted.Generation}
	request.Mode, request.Steps, request.Predicted = shardpb.PrepareRequest_MODE_STAGE, []*shardpb.Step{step}, predicted
	return request, nil
}

func newDecideCommand(decide *shardpb.Decide) *shardpb.Command {
	return &shardpb.Command{Action: &shardpb.Command_Decide{Decide: decide}}
}

// finishStagedCommit logs the commit of a transaction whose call has returned.
func (c *coordinator) finishStagedCommit(ctx context.Context) {
	result, _ := c.proposeCommit(ctx, newDecideCommand(c.stagedCommit)) // An error leaves the commit to recovery.
	c.finishAttempt(result)
}

// recoverStaged decides a staged transaction that has no coordinator.
func (d *Driver) recoverStaged(ctx context.Context, transaction *shardpb.Transaction, staging *shardpb.Staging) (*namespace.Result, error) {
	prepared, err := d.options.Peers.Prepare(ctx, &shardpb.PrepareRequest{
		Group: staging.Participant, Transaction: transaction,
		Mode: shardpb.PrepareRequest_MODE_FENCE, Predicted: &shardpb.PrepareResponse{Generation: staging.Generation},
	})
	if err != nil {
		return nil, asUnavailable(err)
	}
	return d.options.Log.Propose(ctx, newDecideCommand(&shardpb.Decide{Transaction: transaction, Prepared: prepared}))
}

// setStagedChange with HasTakenEffect is the linearization point of a staged mutation.
func (d *Driver) setStagedChange(transaction *shardpb.Transaction, change namespace.StagedChange) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mu.stagedChanges[transaction.GetID()] = change
}

// openStagedView returns a nil snapshot unless blocker is a staged mutation of this driver.
func (d *Driver) openStagedView(blocker *shardpb.Transaction) (view namespace.StagedView) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, isStaged := d.mu.stagedChanges[blocker.GetID()]; isStaged {
		view = namespace.StagedView{Snapshot: d.options.Database.NewSnapshot(), Changes: maps.Clone(d.mu.stagedChanges)}
	}
	return view
}

// readPastStaged calls read, and again with a view if a staged mutation blocks it.
func readPastStaged[Response any](
	ctx context.Context, d *Driver, reader namespace.Reader, read func(namespace.Reader) (*Response, error),
) (*Response, error) {
	response, err := read(reader)
	blocked, isBlocked := errors.AsType[*namespace.BlockedError](err)
	if !isBlocked {
		return response, err
	}
	view := d.openStagedView(blocked.Blocker)
	if view.Snapshot == nil {
		return nil, err
	}
	defer view.Snapshot.Close()
	if response, err = read(reader.WithStagedView(view)); err != nil {
		return nil, err
	}
	// A deposed leader's mutation may have taken effect after changes that its database lacks.
	return response, d.options.Log.ReadIndex(ctx)
}

// ListDeleted serves the call of that name. A staged mutation returns before its
// Decide entry records the entry that it deleted, so the read waits for those.
func (d *Driver) ListDeleted(ctx context.Context, request *namespacepb.ListDeletedRequest) (*namespacepb.ListDeletedResponse, error) {
	if err := d.options.Log.ReadIndex(ctx); err != nil {
		return nil, err
	}
	undecided := slices.DeleteFunc(d.options.Machine.ListIntents(), func(transaction *shardpb.Transaction) bool {
		return ids.GroupID(transaction.Decider) != d.options.Group
	})
	if err := d.waitForAll(ctx, undecided, new(d.newBackoff())); err != nil {
		return nil, err
	}
	return d.options.Machine.NewReader(d.options.Database).ListDeleted(request)
}
