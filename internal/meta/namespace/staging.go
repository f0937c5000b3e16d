package namespace

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A staged mutation logs its decider's part and each participant's part in
// parallel (N3). The decider plans with a prediction of the participant's
// steps, and places intents for its own steps instead of applying them. The
// participant places its intents only if the prediction still holds. Once both
// have, the coordinator may answer, so a later Decide entry has to commit; package
// txn has the rules for that entry.

// stagePlan places intents for the local steps of a complete plan.
func (e *execution) stagePlan() error {
	mutation := e.plan.mutation
	intent := &shardpb.IntentRecord{
		Transaction: e.transaction, Index: e.index, Staging: mutation.Staging, Mutation: mutation.Request.Id,
	}
	for _, step := range e.plan.local {
		intent.Steps = append(intent.Steps, &shardpb.PreparedStep{Step: step})
	}
	e.plan.staged, e.result.Staging = intent.Steps, mutation.Staging
	return e.placeIntents(intent)
}

// findStagedIntent returns nil unless this shard has staged the transaction and
// not decided it.
func (e *execution) findStagedIntent(transaction *shardpb.Transaction) *shardpb.IntentRecord {
	if intents := e.machine.mu.intents[transaction.GetID()]; len(intents) > 0 && intents[0].Staging != nil {
		return intents[0]
	}
	return nil
}

// decide commits or aborts a staged transaction. Only the first such entry has an effect.
func (e *execution) decide(decide *shardpb.Decide) error {
	intent := e.findStagedIntent(decide.Transaction)
	if intent == nil {
		return e.abort(decide.Transaction)
	}
	if err := e.resolveStagedResult(intent, decide); err != nil {
		return err
	}
	decision := &shardpb.Decision{Transaction: decide.Transaction}
	if decide.Prepared.GetIndex() == 0 {
		if err := e.restoreMtimes(intent); err != nil {
			return err
		}
		e.result.Decision = decision
		return e.resolve(decision)
	}
	decision.Committed = []*shardpb.IntentID{
		{Group: intent.Staging.Participant, Index: decide.Prepared.Index},
		{Group: uint32(e.machine.group), Index: intent.Index},
	}
	if intent.TimeNs != 0 {
		// The mutation took effect when both shards had their intents.
		decision.TimeNs = max(intent.TimeNs, decide.Prepared.TimeNs)
	}
	staging := intent.Staging
	for _, further := range decide.FurtherPrepared {
		staging = staging.Next
		decision.Committed = append(decision.Committed, &shardpb.IntentID{
			Group: staging.Participant, Index: further.Index,
		})
		decision.TimeNs = max(decision.TimeNs, further.TimeNs)
	}
	return e.commitTransaction(decision)
}

// resolveStagedResult releases the stored result of a staged mutation to retries,
// or withdraws it so that a retry executes the mutation (N1).
func (e *execution) resolveStagedResult(intent *shardpb.IntentRecord, decide *shardpb.Decide) error {
	channel, prepared := makeChannelID(intent.Mutation), decide.Prepared
	stored, err := readRecord[shardpb.ChannelRecord](e.database, e.makeChannelKey(channel))
	if err != nil || !stored.GetIntent().EqualVT(intent.Transaction) {
		// The session has ended, or has reused the channel.
		return err
	}
	if prepared.GetIndex() != 0 {
		if stored.Intent = nil; e.isAtLeast(version.Format2) {
			CompleteStagedResponse(stored.Response, prepared)
			for _, further := range decide.FurtherPrepared {
				CompleteStagedResponse(stored.Response, further)
			}
		} else {
			stored.Response.SourceDirectory = prepared.GetFirstAttributes()
		}
	} else {
		superseded := fserr.New(fserr.Conflict, "the mutation was superseded by sequence %d", stored.Sequence)
		stored = &shardpb.ChannelRecord{Sequence: stored.Sequence - 1, Failure: shardpb.NewFailure(superseded)}
	}
	return writeRecord(e.batch, e.makeChannelKey(channel), stored)
}

// CompleteStagedResponse adds what the participant changed to the decider's response.
func CompleteStagedResponse(response *namespacepb.MutateResponse, prepared *shardpb.PrepareResponse) {
	for _, step := range prepared.Steps {
		switch attributes := step.State.GetAttributes(); {
		case step.Step.GetReplaceEntry() != nil:
			response.SourceDirectory = attributes
		case attributes.GetInode() == response.Entry.GetInode():
			response.State = step.State
		case attributes.GetInode() == response.Replaced.GetInode():
			response.ReplacedAttributes = attributes
		}
	}
}

// CanStageSteps reports whether a participant's checked steps succeed, and need nothing further:
// neither a walk of ancestors nor the removal of partitions.
func CanStageSteps(checked []*shardpb.PreparedStep) bool {
	return !slices.ContainsFunc(checked, func(step *shardpb.PreparedStep) bool {
		return step.Failure != nil || step.Step.GetMoveDirectory() != nil && !step.IsLeaf ||
			step.Step.GetRemoveDirectory() != 0 && step.State.GetAttributes().IsPartitioned()
	})
}

// acceptPrediction reports whether the decider's plan holds with the checked steps in place of the
// predicted ones. If so, a step that creates an inode gets the predicted number.
func (e *execution) acceptPrediction(checked, predicted *shardpb.PrepareResponse) (bool, error) {
	if predicted.Generation != e.shard.Generation || !CanStageSteps(checked.Steps) ||
		!slices.EqualFunc(checked.Steps, predicted.Steps, hasPredictedAttributes) {
		return false, nil
	}
	if first := checked.Steps[0]; first.Step.GetCreateInode() != nil {
		return e.useReservedInode(first, predicted.GetFirstAttributes().GetInode())
	}
	return true, nil
}

func hasPredictedAttributes(checked, predicted *shardpb.PreparedStep) bool {
	actual, expected := checked.State.GetAttributes(), predicted.State.GetAttributes()
	return expected == nil || actual.Mode == expected.Mode && actual.Uid == expected.Uid &&
		actual.Project == expected.Project && actual.PartitionOf == expected.PartitionOf
}

// fencePrediction makes a participant that has no intent of a staged transaction
// refuse it permanently.
func (e *execution) fencePrediction(generation uint64) error {
	e.result.Prepare = &shardpb.PrepareResponse{MustYield: true}
	return e.endGeneration(generation)
}

// StagedView is the database and what its leader knew of its staged mutations, at
// one instant. A listing that has one need not wait for their intents, of which a
// directory that many jobs publish into always has some.
type StagedView struct {
	Snapshot pebble.Reader
	Changes  map[shardpb.TransactionID]StagedChange
}

// StagedChange is the effect of a staged mutation on its entries in the decider's shard.
type StagedChange struct {
	HasTakenEffect bool
	// NewEntry is nil for a removal.
	NewEntry *namespacepb.Entry
}

// WithStagedView returns a reader whose ReadDirectory lists the entries of view.
func (r Reader) WithStagedView(view StagedView) Reader {
	r.staged = view
	return r
}

// resolveEntry returns the target of a name, nil if it is absent, or a blocker.
func (view StagedView) resolveEntry(
	stored *shardpb.EntryRecord,
) (entry *namespacepb.Entry, blocker *shardpb.Transaction) {
	if stored.Intent != nil {
		if change, isKnown := view.Changes[stored.Intent.GetID()]; change.HasTakenEffect {
			if stored.Entry.EqualVT(change.NewEntry) {
				// The name is the source of a rename.
				return nil, nil
			}
			return change.NewEntry, nil
		} else if isKnown {
			return stored.Entry, nil
		}
	}
	return stored.Entry, stored.Intent
}
