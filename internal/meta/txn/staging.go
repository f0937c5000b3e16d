package txn

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A mutation that spans two shards, or a rename that spans more, is staged if possible: all shards
// log their intents in parallel, and the call returns after the latency of one commit. The
// decider's Decide entry follows.
//
//   - The coordinator answers only when all shards have applied their intents.
//     It alone may abort a transaction that has all, and only if it has not answered.
//   - Anyone else asks each participant's log. That entry either finds the intents,
//     or ends the generation in which they could be placed.
//   - No part waits for another transaction. If one is refused, the mutation
//     starts over as a sequential transaction, which also chooses any error.

// canStage reports whether result lacks only steps that other shards may be able to stage.
func (c *coordinator) canStage(result *namespace.Result) bool {
	steps, rename := result.MissingSteps, c.request.GetRename()
	if c.isSequential || c.mutation.Transaction != nil || result.ExpectsRefusal || len(steps) == 0 ||
		rename.GetExchange() || c.split != nil || c.request.GetSetAttributes() != nil {
		return false
	}
	if !c.hasFormat2() {
		// Release 0.3.0 stages only the inode of a removal, and the source entry of a file's rename.
		source := steps[0].GetReplaceEntry()
		return len(steps) == 1 && (c.request.GetRemove() != nil || source != nil && !source.OldEntry.IsDirectory())
	}
	firstGroup, moved := c.options.Peers.GetSlotGroup(steps[0].GetSlot()), rename.GetMovedDirectoryHint()
	return !slices.ContainsFunc(steps, func(step *shardpb.Step) bool {
		group, move := c.options.Peers.GetSlotGroup(step.GetSlot()), step.GetMoveDirectory()
		return group == c.options.Group || group != firstGroup && rename == nil ||
			move != nil && moved != nil && !namespace.IsLeafMove(move, moved)
	})
}

// runStaged returns the result of a staged attempt, or errSequential.
func (c *coordinator) runStaged(
	ctx context.Context, steps []*shardpb.Step, command *shardpb.Command,
) (*namespace.Result, error) {
	c.isSequential = true
	var requests []*shardpb.PrepareRequest
	for staging := &c.mutation.Staging; len(steps) > 0; staging = &(*staging).Next {
		request, err := c.predictSteps(ctx, slices.Clone(steps))
		if err != nil {
			return nil, err
		}
		requests = append(requests, request)
		*staging = &shardpb.Staging{Participant: request.Group, Generation: request.Predicted.Generation}
		steps = slices.DeleteFunc(steps, func(step *shardpb.Step) bool {
			return c.options.Peers.GetSlotGroup(step.GetSlot()) == ids.GroupID(request.Group)
		})
	}
	c.mutation.Staging.RestoresMtimes = c.hasFormat2()
	if dryRun := c.dryRunPastStaged(command); dryRun.Blocker != nil || len(dryRun.MissingSteps) > 0 ||
		dryRun.MustRestart {
		return nil, errSequential
	}

	var staged *namespace.Result
	var err error
	prepared, prepareErrs := make([]*shardpb.PrepareResponse, len(requests)), make([]error, len(requests))
	runParts := func() { staged, err = c.proposeStaged(ctx, command) }
	for index, request := range requests {
		c.participants = append(c.participants, ids.GroupID(request.Group))
		runPrepare, runOthers := func() { prepared[index], prepareErrs[index] = c.sendPrepare(ctx, request) }, runParts
		runParts = func() { c.options.Runtime.RunConcurrently(runPrepare, runOthers) }
	}
	c.setStagedChange(c.mutation.Transaction, namespace.StagedChange{})
	runParts()
	prepareErr := cmp.Or(prepareErrs...)
	switch {
	case err != nil:
		return nil, err
	case staged.Staging == nil:
		return nil, errSequential
	case haveAllIntents(prepared):
		change := namespace.StagedChange{HasTakenEffect: true}
		if c.request.GetRemove() == nil {
			change.NewEntry = staged.Mutate.Entry
		}
		c.setStagedChange(c.mutation.Transaction, change)
		c.stagedCommit = newDecide(c.mutation.Transaction, prepared)
		for _, response := range prepared {
			// The caller may modify the result while the Decide entry is being encoded.
			namespace.CompleteStagedResponse(staged.Mutate, response.CloneVT())
		}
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

// predictSteps adds a prediction of those steps that share a shard with the first to the mutation,
// and returns the request that places their intents.
func (c *coordinator) predictSteps(ctx context.Context, steps []*shardpb.Step) (*shardpb.PrepareRequest, error) {
	request, err := c.newPrepareRequest(steps)
	if err != nil {
		return nil, err
	}
	predicted := c.predictFromHints(request)
	if predicted == nil && request.ReservesInode {
		// Only a logged prepare can name the new inode.
		return nil, errSequential
	}
	if predicted == nil {
		if predicted, err = c.requestPrediction(ctx, request); err != nil {
			return nil, err
		}
	}
	request.Mode, request.Steps, request.Predicted = shardpb.PrepareRequest_MODE_STAGE, nil, predicted
	for _, prepared := range predicted.Steps {
		if prepared.Step.GetReplaceEntry() == nil && prepared.Step.GetCreateInode() == nil {
			// The predicted state of the inode precedes its change, so the stored result must not have it.
			prepared = &shardpb.PreparedStep{Step: prepared.Step}
		}
		request.Steps, c.mutation.Prepared = append(request.Steps, prepared.Step), append(c.mutation.Prepared, prepared)
	}
	return request, nil
}

func haveAllIntents(prepared []*shardpb.PrepareResponse) bool {
	return !slices.ContainsFunc(prepared, func(response *shardpb.PrepareResponse) bool {
		return response.GetIndex() == 0
	})
}

// newDecide returns a commit if every participant has its intents, and otherwise an abort.
func newDecide(transaction *shardpb.Transaction, prepared []*shardpb.PrepareResponse) *shardpb.Decide {
	if !haveAllIntents(prepared) {
		return &shardpb.Decide{Transaction: transaction}
	}
	return &shardpb.Decide{Transaction: transaction, Prepared: prepared[0], FurtherPrepared: prepared[1:]}
}

func newDecideCommand(decide *shardpb.Decide) *shardpb.Command {
	return &shardpb.Command{Action: &shardpb.Command_Decide{Decide: decide}}
}

// finishStagedCommit logs the commit of a transaction whose call has returned.
func (c *coordinator) finishStagedCommit(ctx context.Context) {
	// The next rename's intent directly follows the Decide entry, which would starve a call that waits for this one.
	if !c.isAwaited(c.mutation.Transaction) {
		c.leaveRenameQueue()
	}
	result, _ := c.proposeCommit(ctx, newDecideCommand(c.stagedCommit)) // An error leaves the commit to recovery.
	c.finishAttempt(result)
	c.leaveRenameQueue()
}

// recoverStaged decides a staged transaction that has no coordinator.
func (d *Driver) recoverStaged(
	ctx context.Context, transaction *shardpb.Transaction, staging *shardpb.Staging,
) (*namespace.Result, error) {
	var prepared []*shardpb.PrepareResponse
	for ; staging != nil && haveAllIntents(prepared); staging = staging.Next {
		response, err := d.options.Peers.Prepare(ctx, &shardpb.PrepareRequest{
			Group: staging.Participant, Transaction: transaction,
			Mode:      shardpb.PrepareRequest_MODE_FENCE,
			Predicted: &shardpb.PrepareResponse{Generation: staging.Generation},
		})
		if err != nil {
			return nil, asUnavailable(err)
		}
		prepared = append(prepared, response)
	}
	return d.options.Log.Propose(ctx, newDecideCommand(newDecide(transaction, prepared)))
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

// waitForEffect returns when a staged mutation has taken effect, or its attempt has ended.
func (d *Driver) waitForEffect(ctx context.Context, transaction *shardpb.Transaction, retry *retryTimer) error {
	for {
		d.mu.Lock()
		change, isStaged := d.mu.stagedChanges[transaction.GetID()]
		d.mu.Unlock()
		if !isStaged || change.HasTakenEffect {
			return nil
		}
		if err := retry.wait(ctx); err != nil {
			return err
		}
	}
}

type stagedChanges = map[shardpb.TransactionID]namespace.StagedChange

// readPastStaged calls read, and again with a view if a staged mutation blocks it.
//
// A mutation sets its directory's times before it takes effect, and the reader may have seen those. So the first view
// sets earlyChanges to the mutations that have not taken effect, and they block the read until the caller deletes them.
func readPastStaged[Response any](
	ctx context.Context, d *Driver, reader namespace.Reader, earlyChanges *stagedChanges,
	read func(namespace.Reader) (*Response, error),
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
	if *earlyChanges == nil {
		*earlyChanges = maps.Clone(view.Changes)
		maps.DeleteFunc(*earlyChanges, func(_ shardpb.TransactionID, change namespace.StagedChange) bool {
			return change.HasTakenEffect
		})
	}
	for id := range *earlyChanges {
		if !view.Changes[id].HasTakenEffect {
			delete(view.Changes, id)
		}
	}
	if response, err = read(reader.WithStagedView(view)); err != nil {
		return nil, err
	}
	// A deposed leader's mutation may have taken effect after changes that its database lacks. Those are changes of
	// other names, because the mutation had its intent on this one.
	if _, readsOneName := any(response).(*namespacepb.LookupResponse); readsOneName {
		return response, nil
	}
	return response, d.options.Log.ReadIndex(ctx)
}

// WaitForDecisions waits until this shard has decided those of its transactions that now have intents on it.
func (d *Driver) WaitForDecisions(ctx context.Context) error {
	undecided := slices.DeleteFunc(d.options.Machine.ListIntents(), func(transaction *shardpb.Transaction) bool {
		return ids.GroupID(transaction.Decider) != d.options.Group
	})
	return d.waitForAll(ctx, undecided, new(d.newRetryTimer()))
}
