package txn

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// The ways in which an attempt ends without a result.
var (
	errYielded    = errors.New("the transaction yielded to another")
	errNewHint    = errors.New("the source entry differs from the hint")
	errSequential = errors.New("the transaction cannot be staged")
)

// coordinator is the state of one mutation across its attempts.
type coordinator struct {
	*Driver
	request       *namespacepb.MutateRequest
	directorySlot *uint32
	split         *shardpb.SplitDirectory
	startNs       int64
	backoff       retryTimer
	// isSequential is set once staging has been tried.
	isSequential bool
	// queuedName is set once the rename has entered the queue of its destination.
	queuedName *destinationName
	// queueTurn is closed when the rename is the first of that queue.
	queueTurn chan struct{}
	// linkedFile is set once the mutation has entered the link queue of that file. linkTurn is closed when it may run.
	linkedFile ids.Inode
	linkTurn   chan struct{}
	// predecessor is the latest staged mutation whose commit a dry run has assumed, or nil.
	predecessor *shardpb.Transaction
	// isCountedAsStaged is set while Driver.stagedCounts includes the mutation.
	isCountedAsStaged bool

	// The current attempt.
	mutation *shardpb.Mutation
	// participants has the shard of each Prepare call, in order.
	participants []ids.GroupID
	// entryChangeCount is Machine.CountEntryChanges from before the first steps were planned.
	entryChangeCount uint32
	// isInDoubt is set if a proposal that could commit has an unknown outcome.
	isInDoubt bool
	// stagedCommit is set when both parts of a staged transaction are in place.
	stagedCommit *shardpb.Decide
}

// Mutate executes a mutation that has passed namespace.ValidateMutation.
// directorySlot, if not nil, is the slot of the directory that it creates.
func (d *Driver) Mutate(
	ctx context.Context, request *namespacepb.MutateRequest, directorySlot *uint32,
) (*namespacepb.MutateResponse, error) {
	c := &coordinator{Driver: d, request: request, directorySlot: directorySlot, backoff: d.newRetryTimer()}
	return c.run(ctx)
}

func (c *coordinator) run(ctx context.Context) (*namespacepb.MutateResponse, error) {
	defer func() {
		c.leaveLinkQueue()
		if c.stagedCommit == nil {
			c.leaveRenameQueue()
		}
	}()
	for {
		c.mutation = &shardpb.Mutation{
			Request: c.request, DirectorySlot: c.directorySlot,
			Split: c.split,
		}
		c.participants = c.participants[:0]
		result, err := c.runAttempt(ctx)
		if c.stagedCommit != nil {
			c.options.Runtime.RunInBackground(func() { c.finishStagedCommit(context.WithoutCancel(ctx)) })
		} else {
			c.finishAttempt(result)
		}
		switch {
		case err == nil:
			return result.Mutate, result.Err
		case errors.Is(err, errYielded):
			err = c.backoff.wait(ctx)
		case errors.Is(err, errNewHint), errors.Is(err, errSequential):
			err = ctx.Err()
		}
		if err != nil {
			return nil, err
		}
	}
}

// canSpanShards reports whether a dry run is worth its cost. Without one, a
// mutation that does span shards would spend a log entry to find out.
func (c *coordinator) canSpanShards() bool {
	return c.directorySlot != nil || c.split != nil || c.mutation.Transaction != nil ||
		c.request.GetLink() != nil || c.request.GetRemove() != nil || c.request.GetRename() != nil
}

// runAttempt returns the result of the log entry that decided the mutation.
func (c *coordinator) runAttempt(ctx context.Context) (*namespace.Result, error) {
	command := &shardpb.Command{Action: &shardpb.Command_Mutation{Mutation: c.mutation}}
	for {
		if c.mutation.Transaction == nil {
			c.entryChangeCount = c.options.Machine.CountEntryChanges(c.request)
		}
		var result *namespace.Result
		if c.canSpanShards() {
			result = c.dryRunPastStaged(command)
		}
		var err error
		if result == nil || (result.Blocker == nil && len(result.MissingSteps) == 0) {
			if result, err = c.proposeCommit(ctx, command); err != nil {
				return nil, err
			}
		}
		switch {
		case c.needsRenameQueue(result):
			err = c.waitInRenameQueue(ctx)
		case result.Blocker != nil:
			err = c.waitOrYield(ctx, c.mutation.Transaction, result.Blocker, &c.backoff)
		case c.linkedFile == 0 && c.mutation.Transaction == nil && c.findLinkQueue(result.MissingSteps) != 0:
			err = c.waitInLinkQueue(ctx, c.findLinkQueue(result.MissingSteps))
		case c.canStage(result) && c.acquireStagingSlot():
			return c.runStaged(ctx, result.MissingSteps, command)
		case len(result.MissingSteps) > 0:
			err = c.prepareSteps(ctx, result.MissingSteps, result.ExpectsRefusal)
		case result.MustRestart:
			err = errYielded
		default:
			return result, nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// proposeCommit proposes a command that may commit or stage the transaction.
func (c *coordinator) proposeCommit(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	result, err := c.options.Log.Propose(ctx, command)
	c.isInDoubt = err != nil
	return result, err
}

// finishAttempt tells the participants the outcome, if it is known. If not,
// they learn it from the decider's log when they next meet the intents.
func (c *coordinator) finishAttempt(result *namespace.Result) {
	c.releaseStagingSlot()
	transaction := c.mutation.Transaction
	if transaction == nil {
		return
	}
	if c.isInDoubt {
		c.setAttemptState(transaction, attemptUnknown)
		return
	}
	decision, state := &shardpb.Decision{Transaction: transaction}, attemptAborted
	if result != nil && result.Decision != nil {
		decision, state = result.Decision, attemptUnknown
	}
	c.setAttemptState(transaction, state)
	slices.Sort(c.participants)
	for _, group := range slices.Compact(c.participants) {
		// A commit has resolved the decider's own intents.
		if group != c.options.Group || state == attemptAborted {
			c.sendDecision(group, decision)
		}
	}
}

func (c *coordinator) beginTransaction() {
	if c.startNs == 0 {
		c.startNs = c.options.Runtime.Now()
	}
	c.mutation.Transaction = &shardpb.Transaction{
		Decider:    uint32(c.options.Group),
		Generation: c.options.Machine.GetShardRecord().GetGeneration(),
		Nonce:      c.options.Runtime.GetRandom(),
		StartNs:    c.startNs,
	}
	c.setAttemptState(c.mutation.Transaction, attemptActive)
}

// newPrepareRequest returns the request for those of steps that share a shard with the first.
func (c *coordinator) newPrepareRequest(steps []*shardpb.Step) (*shardpb.PrepareRequest, error) {
	group := c.options.Peers.GetSlotGroup(steps[0].GetSlot())
	if group == ids.ControlGroup {
		return nil, fserr.New(fserr.Unavailable, "the shard of slot %d is not known yet", steps[0].GetSlot())
	}
	first := steps[0] // A split may change its shard now.
	steps = slices.DeleteFunc(steps, func(step *shardpb.Step) bool {
		return step != first && c.options.Peers.GetSlotGroup(step.GetSlot()) != group
	})
	if c.mutation.Transaction == nil {
		c.beginTransaction()
	}
	return &shardpb.PrepareRequest{
		Group: uint32(group), Transaction: c.mutation.Transaction, Round: uint32(len(c.participants)), Steps: steps,
		Caller: c.request.Caller, Session: c.request.Id.GetSession(),
		ReservesInode: c.request.GetCreate() != nil && c.hasFormat2(),
	}, nil
}

// prepareSteps prepares those of steps that share a shard with the first.
func (c *coordinator) prepareSteps(ctx context.Context, steps []*shardpb.Step, expectsRefusal bool) error {
	request, err := c.newPrepareRequest(slices.Clone(steps))
	if err == nil && !expectsRefusal {
		expectsRefusal, err = c.predictTargetRefusal(ctx, request, steps)
	}
	if err != nil {
		return err
	}
	request.ExpectsRefusal = expectsRefusal
	c.participants = append(c.participants, ids.GroupID(request.Group))
	response, err := c.sendPrepare(ctx, request)
	switch {
	case err != nil:
		return asUnavailable(err)
	case response.MustYield:
		return errYielded
	case response.ActualEntry != nil:
		c.participants = c.participants[:len(c.participants)-1]
		c.setSourceHint(response.ActualEntry)
		return errNewHint
	}
	if source := response.Steps[0].Step.GetReplaceEntry().GetOldEntry(); source != nil &&
		c.request.GetRename().GetSourceHint() == nil {
		c.setSourceHint(source)
	}
	c.mutation.ExpectsRefusal = c.mutation.ExpectsRefusal || expectsRefusal
	c.mutation.PreparedNs = max(c.mutation.PreparedNs, response.TimeNs)
	c.mutation.Intents = append(c.mutation.Intents, &shardpb.IntentID{Group: request.Group, Index: response.Index})
	for _, prepared := range response.Steps {
		if move := prepared.Step.GetMoveDirectory(); move != nil && prepared.Failure == nil && !prepared.IsLeaf {
			if prepared, err = c.checkMove(ctx, prepared, move); err != nil {
				return err
			}
		}
		c.mutation.Prepared = append(c.mutation.Prepared, prepared)
	}
	return c.confirmFailure(ctx, response.Steps[len(response.Steps)-1])
}

// confirmFailure checks that an inode which refused its step, as a directory that
// is not empty does, had the planned name at that instant. A failed step leaves no
// intent, and the inode may have been renamed away and back.
func (c *coordinator) confirmFailure(ctx context.Context, prepared *shardpb.PreparedStep) error {
	if prepared.Failure == nil || prepared.Step.GetReplaceEntry() != nil {
		return nil
	}
	if err := c.options.Log.ReadIndex(ctx); err != nil {
		return err
	}
	if c.options.Machine.CountEntryChanges(c.request) != c.entryChangeCount {
		return errYielded
	}
	return nil
}

func (c *coordinator) setSourceHint(source *namespacepb.Entry) {
	c.request = c.request.CloneVT()
	c.request.GetRename().SourceHint = source
	c.mutation.Request = c.request
}

// asUnavailable keeps another shard's failure from passing for this call's
// definite result, or for a redirect to this shard's leader.
func asUnavailable(err error) error {
	return fserr.New(fserr.Unavailable, "call to another shard: %v", err)
}

// checkMove returns the prepared step, or a failed copy if the move would put
// the directory under itself (N4).
func (c *coordinator) checkMove(
	ctx context.Context, prepared *shardpb.PreparedStep, move *shardpb.MoveDirectory,
) (*shardpb.PreparedStep, error) {
	path, errno, err := c.walkAncestors(ctx, move)
	if err != nil {
		return nil, err
	}
	if errno == 0 {
		// A participant on this node shares prepared with its intent record.
		walked := &shardpb.PreparedStep{Step: prepared.Step, State: prepared.State}
		if len(path) > 0 {
			walked.NewParentMoveCount = &path[0].MoveCount
		}
		return walked, nil
	}
	// The pointers were read at different times. If none has changed since,
	// they all held at once, when the first walk ended.
	repeated, _, err := c.walkAncestors(ctx, move)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(path, repeated, (*shardpb.Ancestor).EqualVT) {
		return nil, errYielded
	}
	return &shardpb.PreparedStep{Step: prepared.Step, Failure: shardpb.NewFailure(fserr.FromErrno(errno))}, nil
}

// walkAncestors follows parent pointers from the move's destination. errno is 0
// if it reached the root.
func (c *coordinator) walkAncestors(
	ctx context.Context, move *shardpb.MoveDirectory,
) (path []*shardpb.Ancestor, errno syscall.Errno, err error) {
	for next := move.NewParent; ids.Inode(next) != ids.RootInode; {
		if len(path) >= namespace.MaxDirectoryDepth {
			return path, syscall.ELOOP, nil
		}
		response, err := c.options.Peers.ReadAncestors(ctx, &shardpb.ReadAncestorsRequest{
			Directory: next, Transaction: c.mutation.Transaction,
		})
		if err != nil {
			return nil, 0, asUnavailable(err)
		}
		if response.MustYield || len(response.Ancestors) == 0 {
			return nil, 0, errYielded
		}
		for _, ancestor := range response.Ancestors {
			if path = append(path, ancestor); ancestor.Directory == move.Directory {
				return path, syscall.EINVAL, nil
			}
			next = ancestor.Parent
		}
	}
	return path, 0, nil
}
