package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// Prepare serves the call of that name. The caller has revoked the leases on
// the entries of its steps.
func (d *Driver) Prepare(ctx context.Context, request *shardpb.PrepareRequest) (*shardpb.PrepareResponse, error) {
	if source := d.readUnknownSource(request); source != nil {
		if source.IsDirectory() || request.ExpectsRefusal {
			// The coordinator planned for a file, and must plan again.
			return &shardpb.PrepareResponse{ActualEntry: source}, nil
		}
		request = request.CloneVT()
		request.Steps[0].GetReplaceEntry().OldEntry = source
	}
	command := &shardpb.Command{Action: &shardpb.Command_Prepare{Prepare: request}}
	if request.Mode == shardpb.PrepareRequest_MODE_PREDICT {
		return cmp.Or(d.options.Machine.DryRun(d.options.Database, command).Prepare,
			&shardpb.PrepareResponse{MustYield: true}), nil
	}
	if err := d.waitForEarlierReads(ctx, request.Steps); err != nil {
		return nil, err
	}
	var holder *shardpb.Transaction
	if request.Round > 0 {
		holder = request.Transaction
	}
	retry := d.newRetryTimer()
	for {
		blocker := d.findExcessIntent(request.Steps)
		if blocker == nil || d.options.Machine.HasIntent(request.Transaction) {
			result, err := d.options.Log.Propose(ctx, command)
			if err != nil {
				return nil, err
			}
			if blocker = result.Blocker; blocker == nil {
				return result.Prepare, result.Err
			}
		}
		if request.Mode == shardpb.PrepareRequest_MODE_STAGE {
			return &shardpb.PrepareResponse{MustYield: true}, nil
		}
		if err := d.waitOrYield(ctx, holder, blocker, &retry); errors.Is(err, errYielded) {
			return &shardpb.PrepareResponse{MustYield: true}, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// readUnknownSource returns the source entry of a rename that has no hint. It
// may be stale, because the step verifies it.
func (d *Driver) readUnknownSource(request *shardpb.PrepareRequest) *namespacepb.Entry {
	if len(request.Steps) == 0 {
		return nil
	}
	if replace := request.Steps[0].GetReplaceEntry(); replace == nil || replace.OldEntry != nil {
		return nil
	}
	return d.options.Machine.DryRun(d.options.Database,
		&shardpb.Command{Action: &shardpb.Command_Prepare{Prepare: request}}).Prepare.GetActualEntry()
}

// Resolve serves the call of that name. When it succeeds, the transactions have
// no intent on this shard that they prepared before the call.
func (d *Driver) Resolve(ctx context.Context, request *shardpb.ResolveRequest) (*shardpb.ResolveResponse, error) {
	hasIntent := func(decision *shardpb.Decision) bool { return d.options.Machine.HasIntent(decision.Transaction) }
	if !slices.ContainsFunc(request.Decisions, hasIntent) {
		if err := d.options.Log.ReadIndex(ctx); err != nil || !slices.ContainsFunc(request.Decisions, hasIntent) {
			return &shardpb.ResolveResponse{}, err
		}
	}
	return &shardpb.ResolveResponse{}, d.proposeResolve(ctx, request.Decisions)
}

func (d *Driver) proposeResolve(ctx context.Context, decisions []*shardpb.Decision) error {
	result, err := d.options.Log.Propose(ctx, &shardpb.Command{
		Action: &shardpb.Command_Resolve{Resolve: &shardpb.ResolveRequest{Decisions: decisions}},
	})
	if err != nil {
		return err
	}
	return result.Err
}

// GetDecision serves the call of that name.
func (d *Driver) GetDecision(
	ctx context.Context, request *shardpb.GetDecisionRequest,
) (*shardpb.GetDecisionResponse, error) {
	// A coordinator finishes after its commit is applied, so read in this order.
	state := d.getAttemptState(request.Transaction)
	if decision := d.options.Machine.GetDecision(request.Transaction); decision != nil || state == attemptActive {
		return &shardpb.GetDecisionResponse{Decision: decision}, nil
	}
	if state != attemptUnknown {
		return &shardpb.GetDecisionResponse{Decision: &shardpb.Decision{Transaction: request.Transaction}}, nil
	}
	result, err := d.options.Log.Propose(ctx, &shardpb.Command{
		Action: &shardpb.Command_Abort{Abort: request.Transaction},
	})
	if err == nil && result.Staging != nil {
		result, err = d.recoverStaged(ctx, request.Transaction, result.Staging)
	}
	if err != nil {
		return nil, err
	}
	return &shardpb.GetDecisionResponse{Decision: result.Decision}, result.Err
}

// ReadAncestors serves the call of that name.
func (d *Driver) ReadAncestors(
	ctx context.Context, request *shardpb.ReadAncestorsRequest,
) (*shardpb.ReadAncestorsResponse, error) {
	if err := d.options.Log.ReadIndex(ctx); err != nil {
		return nil, err
	}
	response, err := retryRead(ctx, d, request.Transaction,
		func(reader namespace.Reader) (*shardpb.ReadAncestorsResponse, error) {
			return reader.ReadAncestors(request)
		})
	if errors.Is(err, errYielded) {
		return &shardpb.ReadAncestorsResponse{MustYield: true}, nil
	}
	return response, err
}

// Read performs a linearizable read (N2). It repeats read after each intent
// that it meets has been resolved.
func Read[Response any](
	ctx context.Context, d *Driver, read func(namespace.Reader) (*Response, error),
) (*Response, error) {
	if err := d.options.Log.ReadIndex(ctx); err != nil {
		return nil, err
	}
	return retryRead(ctx, d, nil, read)
}

// ReadUnconfirmed is Read after multiraft.Group.GetReadQuorum. It confirms the leadership only for an error,
// which cannot carry the quorum to the client.
func ReadUnconfirmed[Response any](
	ctx context.Context, d *Driver, read func(namespace.Reader) (*Response, error),
) (*Response, error) {
	response, err := retryRead(ctx, d, nil, read)
	if err != nil {
		return nil, cmp.Or(d.options.Log.ReadIndex(ctx), err)
	}
	return response, nil
}

func retryRead[Response any](
	ctx context.Context, d *Driver, holder *shardpb.Transaction, read func(namespace.Reader) (*Response, error),
) (*Response, error) {
	reader := d.options.Machine.NewReader(d.options.Database)
	retry, waiting := d.newRetryTimer(), waitingRead{driver: d}
	defer waiting.unregister()
	var earlyChanges stagedChanges
	for {
		response, err := readPastStaged(ctx, d, reader, &earlyChanges, read)
		if blocked, ok := errors.AsType[*namespace.BlockedError](err); ok {
			if _, isEarly := earlyChanges[blocked.Blocker.GetID()]; isEarly {
				err = d.waitForEffect(ctx, blocked.Blocker, &retry)
				delete(earlyChanges, blocked.Blocker.GetID())
			} else {
				waiting.recordBlock(blocked.ListedDirectory)
				err = d.waitOrYield(ctx, holder, blocked.Blocker, &retry)
			}
		} else if pending, ok := errors.AsType[*namespace.PendingInodeError](err); ok {
			waiting.recordBlock(pending.Inode)
			err = d.waitForAll(ctx, pending.Transactions, &retry)
		} else {
			return response, err
		}
		if err != nil {
			return nil, err
		}
	}
}

// waitForAll returns when the database shows the resolution of all transactions.
func (d *Driver) waitForAll(ctx context.Context, transactions []*shardpb.Transaction, retry *retryTimer) error {
	for _, transaction := range transactions {
		// waitOrYield would sleep once for each resolved transaction, and a hot directory has hundreds.
		if !d.options.Machine.HasIntent(transaction) {
			continue
		}
		if err := d.waitOrYield(ctx, nil, transaction, retry); err != nil {
			return err
		}
	}
	// The machine drops an intent before the batch with its resolution is committed.
	return d.options.Log.ReadIndex(ctx)
}

// waitOrYield returns nil once blocker's intents on this shard are resolved. If
// holder, the waiting transaction, has intents and must not wait for blocker, it
// returns errYielded instead.
func (d *Driver) waitOrYield(ctx context.Context, holder, blocker *shardpb.Transaction, retry *retryTimer) error {
	if !d.options.Machine.HasIntent(blocker) {
		// The resolution is in a batch that is about to be committed.
		return retry.wait(ctx)
	}
	d.markAwaited(blocker)
	// Of the calls that never yield, only one asks the decider and proposes the resolution.
	for holder == nil && d.options.Machine.HasIntent(blocker) {
		if _, isAsked := d.inquiries.LoadOrStore(blocker.GetID(), true); !isAsked {
			err := d.pollDecision(ctx, nil, blocker, retry)
			d.inquiries.Delete(blocker.GetID())
			return err
		}
		if err := retry.wait(ctx); err != nil {
			return err
		}
	}
	return d.pollDecision(ctx, holder, blocker, retry)
}

// pollDecision is waitOrYield for a call that asks the decider itself.
func (d *Driver) pollDecision(ctx context.Context, holder, blocker *shardpb.Transaction, retry *retryTimer) error {
	for d.options.Machine.HasIntent(blocker) {
		response, err := d.options.Peers.GetDecision(ctx, &shardpb.GetDecisionRequest{Transaction: blocker})
		switch {
		case err != nil:
			return asUnavailable(err)
		case response.Decision != nil:
			return d.proposeResolve(ctx, []*shardpb.Decision{response.Decision})
		case holder != nil && shardpb.ComparePriority(holder, blocker) >= 0:
			return errYielded
		}
		if err := retry.wait(ctx); err != nil {
			return err
		}
	}
	return nil
}
