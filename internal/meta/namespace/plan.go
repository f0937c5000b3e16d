package namespace

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// plan collects the steps of a create, link, remove or rename. An operation is
// planned when its log entry is applied, from the state at that moment, and the
// same code plans it whether it spans shards or not: each step is either checked
// here, found among those that the coordinator prepared, or reported as missing.
type plan struct {
	mutation *shardpb.Mutation
	// local steps have passed their checks.
	local   []*shardpb.Step
	missing []*shardpb.Step
	// usedCount is the number of prepared steps that the plan needs.
	usedCount int
	// staged has the local steps if they left intents.
	staged []*shardpb.PreparedStep
}

// addStep plans a step. It returns the attributes of the step's inode or
// directory, or nil if the step is missing. Of an inode that the step creates
// on this shard, only the number is set.
func (e *execution) addStep(step *shardpb.Step) (*namespacepb.Attributes, error) {
	for _, prepared := range e.plan.mutation.Prepared {
		if prepared.Step.EqualVT(step) {
			e.plan.usedCount++
			return prepared.State.GetAttributes(), cmp.Or(prepared.Failure.ToError(), e.checkWalkIsCurrent(prepared))
		}
	}
	isLocal := e.shard.OwnsSlot(step.GetSlot())
	if move := step.GetMoveDirectory(); isLocal && move != nil {
		var err error
		if isLocal, err = e.checkMoveLocally(move); err != nil {
			return nil, err
		}
	}
	if !isLocal {
		e.plan.missing = append(e.plan.missing, step)
		return nil, nil
	}
	e.plan.local = append(e.plan.local, step)
	return e.checkStep(step)
}

// checkMoveLocally walks the ancestors of the move's destination (N4), and
// reports whether all are on this shard. If not, the move needs an intent, and
// the coordinator walks them. A leaf needs no walk.
func (e *execution) checkMoveLocally(move *shardpb.MoveDirectory) (isComplete bool, err error) {
	moved, err := e.getInode(ids.Inode(move.Directory))
	if ignoreReclaimed(err) != nil || e.isLeafMove(move, moved.GetAttributes()) {
		return err == nil, err
	}
	ancestor := ids.Inode(move.NewParent)
	for range MaxDirectoryDepth {
		switch {
		case ancestor == ids.Inode(move.Directory):
			return false, fserr.FromErrno(syscall.EINVAL)
		case ancestor == ids.RootInode:
			return true, nil
		case !e.IsLocal(ancestor):
			return false, nil
		}
		directory, err := e.getInode(ancestor)
		if err != nil {
			return false, err
		}
		if directory.MoveIntent != nil && !e.isOwnIntent(directory.MoveIntent) {
			return false, checkIntent(directory.MoveIntent)
		}
		ancestor = ids.Inode(directory.Parent)
	}
	return false, fserr.FromErrno(syscall.ELOOP)
}

func (e *execution) isOwnIntent(intent *shardpb.Transaction) bool {
	return intent != nil && intent.GetID() == e.transaction.GetID()
}

// executePlan applies the local steps and commits the prepared ones.
func (e *execution) executePlan() error {
	mutation := e.plan.mutation
	switch {
	case len(e.plan.missing) > 0:
		return errIncomplete
	case e.plan.usedCount < len(mutation.Prepared), mutation.ExpectsRefusal:
		// The state has changed since the steps were prepared.
		return errMustRestart
	case e.transaction != nil && e.transaction.Generation != e.shard.Generation:
		return errMustRestart
	case e.isDryRun():
		return errDryRunEnd
	case mutation.Staging != nil:
		return e.stagePlan()
	}
	for _, step := range e.plan.local {
		inode, err := e.beginStep(step, nil)
		if err != nil {
			return err
		}
		if err := e.finishStep(step, inode, nil, true); err != nil {
			return err
		}
	}
	if e.transaction == nil {
		return nil
	}
	decision := &shardpb.Decision{Transaction: e.transaction, Committed: mutation.Intents, TimeNs: e.getHistoryTime()}
	return e.commitTransaction(decision)
}

// getPlannedState returns the state of an inode after executePlan, or nil if it
// is on another shard and no step concerns it.
func (e *execution) getPlannedState(number uint64) (*namespacepb.InodeState, error) {
	if number == 0 {
		return nil, nil
	}
	if !e.IsLocal(ids.Inode(number)) {
		return findPreparedState(e.plan.mutation.Prepared, number), nil
	}
	if state := findPreparedState(e.plan.staged, number); state != nil {
		return state, nil
	}
	inode, err := e.getInode(ids.Inode(number))
	if err != nil {
		return nil, err
	}
	return e.copyState(inode), nil
}

// findPreparedState returns the state of an inode after the last of steps that concerns it, or nil.
func findPreparedState(steps []*shardpb.PreparedStep, number uint64) *namespacepb.InodeState {
	for _, prepared := range slices.Backward(steps) {
		if prepared.State.GetAttributes().GetInode() == number {
			return prepared.State
		}
	}
	return nil
}

// finishOperation executes the plan, and describes entry and directory as they are afterwards.
func (e *execution) finishOperation(
	directory *shardpb.InodeRecord, entry *namespacepb.Entry,
) (*namespacepb.MutateResponse, error) {
	if err := e.executePlan(); err != nil {
		return nil, err
	}
	state, err := e.getPlannedState(entry.Inode)
	return &namespacepb.MutateResponse{State: state, Entry: entry, Directory: directory.Attributes.CloneVT()}, err
}
