package namespace

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A staged mutation logs its decider's part and its one participant's part in
// parallel (N3). The decider plans with steps that the participant has only
// predicted, and places intents for its own steps instead of applying them. The
// participant places its intents only if the prediction still holds. Once both
// have, the coordinator may answer, so a later Decide entry has to commit; package
// txn has the rules for that entry.

// stagePlan places intents for the local steps of a complete plan.
func (e *execution) stagePlan() error {
	mutation := e.plan.mutation
	intent := &shardpb.IntentRecord{Transaction: e.transaction, Index: e.index, Staging: mutation.Staging, Mutation: mutation.Request.Id}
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
	if err := e.settleStagedResult(intent, decide.Prepared); err != nil {
		return err
	}
	decision := &shardpb.Decision{Transaction: decide.Transaction}
	if decide.Prepared.GetIndex() == 0 {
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
	return e.commitTransaction(decision)
}

// settleStagedResult releases the stored result of a staged mutation to retries,
// or withdraws it so that a retry executes the mutation (N1).
func (e *execution) settleStagedResult(intent *shardpb.IntentRecord, prepared *shardpb.PrepareResponse) error {
	channel := makeChannelID(intent.Mutation)
	stored, err := readRecord[shardpb.ChannelRecord](e.database, e.makeChannelKey(channel))
	if err != nil || !stored.GetIntent().EqualVT(intent.Transaction) {
		// The session has ended, or has reused the channel.
		return err
	}
	if prepared.GetIndex() != 0 {
		// A removal is the only staged mutation that leaves the decider's entry absent.
		isRemoval := !slices.ContainsFunc(intent.Steps, func(step *shardpb.PreparedStep) bool {
			return step.Step.GetReplaceEntry().GetNewEntry() != nil
		})
		stored.Intent = nil
		CompleteStagedResponse(stored.Response, prepared, isRemoval && e.isAtLeast(version.Format2))
	} else {
		superseded := fserr.New(fserr.Conflict, "the mutation was superseded by sequence %d", stored.Sequence)
		stored = &shardpb.ChannelRecord{Sequence: stored.Sequence - 1, Failure: shardpb.NewFailure(superseded)}
	}
	return writeRecord(e.batch, e.makeChannelKey(channel), stored)
}

// CompleteStagedResponse adds what the participant changed to the decider's response: the inode of a
// removal, or the source directory of a rename.
func CompleteStagedResponse(response *namespacepb.MutateResponse, prepared *shardpb.PrepareResponse, isRemoval bool) {
	if attributes := prepared.GetFirstAttributes(); !isRemoval {
		response.SourceDirectory = attributes
	} else if attributes != nil {
		response.State = &namespacepb.InodeState{Attributes: attributes}
	}
}

// isAsPredicted reports whether the decider's plan would have been the same with
// the checked steps as with the predicted ones.
func (e *execution) isAsPredicted(checked, predicted *shardpb.PrepareResponse) bool {
	actual, expected := checked.GetFirstAttributes(), predicted.GetFirstAttributes()
	if checked.Steps[0].Step.GetRemoveDirectory() != 0 && actual.IsPartitioned() {
		// The decider must plan the removal of the directory together with all its partitions.
		return false
	}
	return predicted.Generation == e.shard.Generation && checked.Steps[0].Failure == nil &&
		actual.Mode == expected.Mode && actual.Uid == expected.Uid && actual.Project == expected.Project
}

// fencePrediction makes a participant that has no intent of a staged transaction
// refuse it for good.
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

// StagedChange is the effect of a staged mutation on its one entry in the decider's shard.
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
func (view StagedView) resolveEntry(stored *shardpb.EntryRecord) (entry *namespacepb.Entry, blocker *shardpb.Transaction) {
	if stored.Intent != nil {
		if change, isKnown := view.Changes[stored.Intent.GetID()]; change.HasTakenEffect {
			return change.NewEntry, nil
		} else if isKnown {
			return stored.Entry, nil
		}
	}
	return stored.Entry, stored.Intent
}
