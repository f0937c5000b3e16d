package namespace

import (
	"errors"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// prepare checks a participant's steps and places their intents (N3).
func (e *execution) prepare(request *shardpb.PrepareRequest) error {
	e.caller, e.transaction, e.keepsTimestamps = request.Caller, request.Transaction, request.ExpectsRefusal
	if !e.isDryRun() {
		for _, intent := range e.machine.mu.intents[request.Transaction.GetID()] {
			if intent.Round == request.Round {
				e.result.Prepare = &shardpb.PrepareResponse{
					Index: intent.Index, Steps: intent.Steps, TimeNs: intent.TimeNs,
				}
				return nil
			}
		}
	}
	if request.Mode == shardpb.PrepareRequest_MODE_FENCE {
		return e.fencePrediction(request.Predicted.GetGeneration())
	}
	if e.hasMovedStep(request.Steps) {
		e.result.Prepare = &shardpb.PrepareResponse{MustYield: true, Generation: e.shard.Generation}
		return nil
	}
	response, err := e.checkSteps(request.Steps)
	if e.result.Prepare = response; err != nil || response.ActualEntry != nil || e.isDryRun() {
		return err
	}
	if request.Mode == shardpb.PrepareRequest_MODE_STAGE {
		if isAccepted, err := e.acceptPrediction(response, request.Predicted); !isAccepted {
			e.result.Prepare = &shardpb.PrepareResponse{MustYield: true, Generation: e.shard.Generation}
			return err
		}
	}
	if request.ReservesInode && response.Steps[0].Failure == nil {
		if response.ReservedInode, err = e.reserveInode(request.Steps[0].GetSlot()); err != nil {
			return err
		}
	}
	response.Index, response.TimeNs = e.index, e.getHistoryTime()
	return e.placeIntents(&shardpb.IntentRecord{
		Transaction: request.Transaction, Round: request.Round, Index: e.index, Steps: response.Steps,
	})
}

// checkSteps returns the steps up to the first that fails. The state of each other
// has the attributes that its inode has now.
func (e *execution) checkSteps(steps []*shardpb.Step) (*shardpb.PrepareResponse, error) {
	response := &shardpb.PrepareResponse{Generation: e.shard.Generation}
	for _, step := range steps {
		attributes, err := e.checkStep(step)
		if mismatch, ok := errors.AsType[*entryMismatchError](err); ok {
			return &shardpb.PrepareResponse{ActualEntry: mismatch.actual}, nil
		}
		if refusal := asRefusal(err); refusal != nil {
			// The decider relies on the earlier steps to choose the error, so they need their intents.
			response.Steps, e.keepsTimestamps = append(response.Steps, &shardpb.PreparedStep{
				Step: step, Failure: shardpb.NewFailure(refusal),
			}), true
			break
		}
		if err != nil {
			return nil, err
		}
		response.Steps = append(response.Steps, &shardpb.PreparedStep{
			Step: step, State: &namespacepb.InodeState{Attributes: attributes},
			IsLeaf: e.isLeafMove(step.GetMoveDirectory(), attributes),
		})
	}
	return response, nil
}

func (e *execution) placeIntents(intent *shardpb.IntentRecord) error {
	e.placedIntent, intent.TimeNs = intent, e.getHistoryTime()
	for _, prepared := range intent.Steps {
		if prepared.Failure != nil {
			continue
		}
		mtimeChange, err := e.addMtimeChange(intent, prepared.Step)
		if err != nil {
			return err
		}
		inode, err := e.beginPreparedStep(prepared, intent.Transaction)
		if err != nil {
			return err
		}
		if mtimeChange != nil {
			mtimeChange.NewMtimeNs = inode.Attributes.MtimeNs
		}
		prepared.State = e.predictState(prepared.Step, inode)
	}
	id := intent.Transaction.GetID()
	e.machine.mu.Lock()
	// Keep the order of Load, so that every replica resolves them alike.
	intents := append(slices.Clip(e.machine.mu.intents[id]), intent)
	slices.SortFunc(intents, func(a, b *shardpb.IntentRecord) int { return int(a.Round) - int(b.Round) })
	e.machine.mu.intents[id] = intents
	e.machine.mu.Unlock()
	return nil
}

func (e *execution) makeIntentKey(intent *shardpb.IntentRecord) key {
	return e.makeTransactionKey(tableIntent, intent.Transaction).addNumber(uint64(intent.Round))
}

func (e *execution) resolveAll(decisions []*shardpb.Decision) error {
	for _, decision := range decisions {
		if err := e.resolve(decision); err != nil {
			return err
		}
	}
	return nil
}

// resolve applies a decision to the intents that its transaction has on this shard, if any.
func (e *execution) resolve(decision *shardpb.Decision) error {
	id := decision.Transaction.GetID()
	e.decisionNs = decision.TimeNs
	e.advanceHistoryClock(decision.TimeNs)
	if len(decision.Committed) == 0 {
		for _, intent := range e.machine.mu.intents[id] {
			if err := e.restoreTimes(intent); err != nil {
				return err
			}
		}
	}
	for _, intent := range e.machine.mu.intents[id] {
		isCommitted := slices.ContainsFunc(decision.Committed, func(committed *shardpb.IntentID) bool {
			return ids.GroupID(committed.Group) == e.machine.group && committed.Index == intent.Index
		})
		if err := e.finishIntent(intent, isCommitted); err != nil {
			return err
		}
	}
	e.machine.mu.Lock()
	defer e.machine.mu.Unlock()
	delete(e.machine.mu.intents, id)
	return nil
}

func (e *execution) finishIntent(intent *shardpb.IntentRecord, isCommitted bool) error {
	for _, prepared := range intent.Steps {
		if prepared.Failure != nil || prepared.Step.GetCheckOwner() != 0 {
			// It left no intent on its inode, which may have been reclaimed since.
			continue
		}
		inode, err := e.getInode(ids.Inode(prepared.State.Attributes.Inode))
		if isReclaimed(err) && prepared.Step.GetCreateInode() != nil && e.isAtLeast(version.Format3) {
			continue // A new inode has no intent either.
		}
		if err != nil {
			return err
		}
		inode.MtimeIntents = slices.DeleteFunc(inode.MtimeIntents, intent.Transaction.EqualVT)
		if err := e.finishStep(prepared.Step, inode, intent.Transaction, isCommitted); err != nil {
			return err
		}
	}
	return e.batch.Delete(e.makeIntentKey(intent), nil)
}

// commitTransaction is the commit point of a transaction that this shard decides.
func (e *execution) commitTransaction(decision *shardpb.Decision) error {
	e.result.Decision = decision
	if err := e.resolve(decision); err != nil {
		return err
	}
	e.machine.mu.Lock()
	e.machine.mu.decisions[decision.Transaction.GetID()] = decision
	e.machine.mu.Unlock()
	return writeRecord(e.batch, e.makeTransactionKey(tableDecision, decision.Transaction), decision)
}

// abort makes sure that a transaction which is neither committed nor staged never
// commits. It ends the generation instead of storing a record that could never be
// deleted safely. That restarts the shard's other undecided transactions, which is
// acceptable because only recovery aborts this way.
func (e *execution) abort(transaction *shardpb.Transaction) error {
	if e.result.Decision = e.machine.mu.decisions[transaction.GetID()]; e.result.Decision != nil {
		return nil
	}
	if staged := e.findStagedIntent(transaction); staged != nil {
		e.result.Staging = staged.Staging
		return nil
	}
	e.result.Decision = &shardpb.Decision{Transaction: transaction}
	return e.endGeneration(transaction.Generation)
}

func (e *execution) endGeneration(generation uint64) error {
	if generation < e.shard.Generation {
		return nil
	}
	return e.updateShard(func(shard *shardpb.ShardRecord) { shard.Generation = generation + 1 })
}

// forgetDecisions deletes commits that every participant has applied.
func (e *execution) forgetDecisions(transactions []*shardpb.Transaction) error {
	e.machine.mu.Lock()
	defer e.machine.mu.Unlock()
	for _, transaction := range transactions {
		delete(e.machine.mu.decisions, transaction.GetID())
		if err := e.batch.Delete(e.makeTransactionKey(tableDecision, transaction), nil); err != nil {
			return err
		}
	}
	return nil
}
