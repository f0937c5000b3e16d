package txn

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// The decider of a staged mutation plans with a prediction of the participant's answer, which the
// participant verifies. A wrong prediction costs an aborted attempt, and that advances the ctime of
// the decider's directory. So a step that can fail is predicted without a call only if the client's
// hints show that it will succeed.

// maxSpareInodes bounds the reserved inode numbers that a driver keeps for one participant.
const maxSpareInodes = 64

// participantState is what a driver has learned from the responses of one shard.
type participantState struct {
	// generation is at most the shard's.
	generation uint64
	// spareInodes are reserved numbers that no attempt has used.
	spareInodes []uint64
}

// sendPrepare calls Peers.Prepare, and records the participant's state.
func (d *Driver) sendPrepare(ctx context.Context, request *shardpb.PrepareRequest) (*shardpb.PrepareResponse, error) {
	response, err := d.options.Peers.Prepare(ctx, request)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	state := d.mu.participants[ids.GroupID(request.Group)]
	state.generation = max(state.generation, response.Generation)
	if request.ReservesInode && response.ReservedInode == 0 {
		// A quota is exhausted, or the shard has dropped old reservations.
		state.spareInodes = nil
	} else if request.ReservesInode && len(state.spareInodes) < maxSpareInodes {
		state.spareInodes = append(state.spareInodes, response.ReservedInode)
	}
	d.mu.participants[ids.GroupID(request.Group)] = state
	return response, nil
}

func (d *Driver) getParticipantGeneration(group ids.GroupID) (generation uint64, isKnown bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	state, isKnown := d.mu.participants[group]
	return state.generation, isKnown
}

// takeSpareInode returns 0 if the driver has no reserved number on the shard.
func (d *Driver) takeSpareInode(group ids.GroupID) (number uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if state := d.mu.participants[group]; len(state.spareInodes) > 0 {
		last := len(state.spareInodes) - 1
		number, state.spareInodes = state.spareInodes[last], state.spareInodes[:last]
		d.mu.participants[group] = state
	}
	return number
}

// predictFromHints returns nil unless it can predict that all steps of request succeed.
func (c *coordinator) predictFromHints(request *shardpb.PrepareRequest) *shardpb.PrepareResponse {
	generation, isKnown := c.getParticipantGeneration(ids.GroupID(request.Group))
	if !isKnown || !c.hasFormat2() {
		return nil
	}
	predicted := &shardpb.PrepareResponse{Generation: generation}
	for _, step := range request.Steps {
		attributes, succeeds := c.predictStep(ids.GroupID(request.Group), step)
		if !succeeds {
			return nil
		}
		state := &namespacepb.InodeState{Attributes: attributes}
		predicted.Steps = append(predicted.Steps, &shardpb.PreparedStep{Step: step, State: state})
	}
	return predicted
}

// predictStep returns those attributes of the step's inode on which the plan depends, if any.
func (c *coordinator) predictStep(group ids.GroupID, step *shardpb.Step) (_ *namespacepb.Attributes, succeeds bool) {
	caller, number := c.request.Caller, uint64(step.GetInode())
	switch action := step.Action.(type) {
	case *shardpb.Step_RemoveLink:
		return nil, true
	case *shardpb.Step_RemoveDirectory:
		return nil, c.request.GetRemove().GetEmptyDirectoryHint() == number
	case *shardpb.Step_CreateInode:
		number = c.takeSpareInode(group)
		return &namespacepb.Attributes{Inode: number}, number != 0
	case *shardpb.Step_AddLink:
		hint := c.request.GetLink().GetAttributesHint()
		return nil, hint != nil && hint.Inode == number && !hint.IsDirectory() && hint.LinkCount > 0 &&
			hint.LinkCount < namespacepb.MaxLinkCount && caller.ToCredentials().MayLink(hint.ToFile()) &&
			caller.PassesLinkProtection(hint)
	case *shardpb.Step_MoveDirectory:
		hint := c.request.GetRename().GetMovedDirectoryHint()
		return nil, namespace.IsLeafMove(action.MoveDirectory, hint) && hint.Inode == number &&
			caller.CheckAccess(hint, namespacepb.AccessWrite) == nil
	case *shardpb.Step_ReplaceEntry:
		return c.predictSourceDirectory(c.request.GetRename())
	default:
		return nil, false
	}
}

func (c *coordinator) predictSourceDirectory(rename *namespacepb.Rename) (_ *namespacepb.Attributes, succeeds bool) {
	hint, machine := rename.GetSourceDirectoryHint(), c.options.Machine
	if hint == nil || rename.SourceHint == nil ||
		c.request.Caller.CheckAccess(hint, namespacepb.AccessWrite|namespacepb.AccessExecute) != nil {
		return nil, false
	}
	// The decider records the source for a project change, and advances its ctime, even if the attempt
	// aborts. An unverified hint must not cause either for an inode of another project.
	if len(machine.GetShardRecord().GetProjectChanges()) > 0 {
		return nil, false
	}
	reader := machine.NewReader(c.options.Database)
	if source := ids.Inode(rename.SourceHint.Inode); reader.IsLocal(source) {
		if inode, err := reader.ReadInode(source); err != nil || inode.Attributes.Project != hint.Project {
			return nil, false
		}
	}
	return &namespacepb.Attributes{
		Inode: rename.SourceDirectory, PartitionOf: rename.SourcePartitionOf,
		Mode: hint.Mode, Uid: hint.Uid, Project: hint.Project,
	}, true
}

// requestPrediction asks the participant. It fails with errSequential unless all steps can be staged.
func (c *coordinator) requestPrediction(
	ctx context.Context, request *shardpb.PrepareRequest,
) (*shardpb.PrepareResponse, error) {
	query := request.CloneVT()
	query.Mode = shardpb.PrepareRequest_MODE_PREDICT
	predicted, err := c.sendPrepare(ctx, query)
	switch {
	case err != nil:
		return nil, asUnavailable(err)
	case predicted.ActualEntry != nil:
		c.setSourceHint(predicted.ActualEntry)
		return nil, errSequential
	case predicted.MustYield || !namespace.CanStageSteps(predicted.Steps):
		return nil, errSequential
	}
	if source := predicted.Steps[0].Step.GetReplaceEntry(); source != nil {
		c.setSourceHint(source.OldEntry)
	}
	return predicted, nil
}

// predictTargetRefusal reports whether first prepares the source of a rename whose target directory, on a later shard
// of steps, will refuse its removal. first would advance the mtime of the source directory, which no abort restores.
func (c *coordinator) predictTargetRefusal(
	ctx context.Context, first *shardpb.PrepareRequest, steps []*shardpb.Step,
) (bool, error) {
	index := slices.IndexFunc(steps, func(step *shardpb.Step) bool { return step.GetRemoveDirectory() != 0 })
	if index < 0 || first.Steps[0].GetReplaceEntry() == nil || slices.Contains(first.Steps, steps[index]) {
		return false, nil
	}
	query, err := c.newPrepareRequest([]*shardpb.Step{steps[index]})
	if err != nil {
		return false, err
	}
	query.Mode = shardpb.PrepareRequest_MODE_PREDICT
	predicted, err := c.sendPrepare(ctx, query)
	if err != nil {
		return false, asUnavailable(err)
	}
	return len(predicted.Steps) > 0 && predicted.Steps[0].Failure != nil, nil
}
