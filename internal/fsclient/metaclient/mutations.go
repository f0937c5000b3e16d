package metaclient

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Result is the outcome of a mutation.
type Result struct {
	*namespacepb.MutateResponse
	// Epoch is like State.Epoch.
	Epoch ids.Epoch
	// Session is the session under which the mutation took effect.
	Session ids.SessionID
}

// ToState returns the state of the mutated inode.
func (r Result) ToState() State {
	return State{InodeState: r.GetState(), Epoch: r.Epoch}
}

// Create makes an inode of any type. The result always has a state. With
// OpenExisting, the loser of a create race gets the winner's inode (N2).
func (c *Client) Create(ctx context.Context, caller *namespacepb.Caller, create *namespacepb.Create) (Result, error) {
	request := &namespacepb.MutateRequest{Caller: caller, Operation: &namespacepb.MutateRequest_Create{Create: create}}
	result, err := c.mutate(ctx, request)
	if err != nil || result.State != nil {
		return result, err
	}
	// The name existed, and its inode is on another shard.
	isFirstRead := true
	key := leasepb.MakeEntryKey(ids.Inode(create.Directory), string(create.Name))
	state, err := c.resolveEntry(ctx, key, func() (_ *namespacepb.Entry, _ State, err error) {
		if !isFirstRead {
			result, err = c.mutate(ctx, request)
		}
		isFirstRead = false
		return result.GetEntry(), result.ToState(), err
	})
	if err != nil {
		return Result{}, err
	}
	result.State = state.InodeState
	return result, nil
}

// Link adds a name for an inode.
func (c *Client) Link(ctx context.Context, caller *namespacepb.Caller, link *namespacepb.Link) (Result, error) {
	c.addLinkHints(link)
	if !caller.IsPrivileged() {
		caller = caller.CloneVT()
		caller.ProtectsHardLinks = procfs.AreHardLinksProtected()
	}
	return c.mutate(ctx, &namespacepb.MutateRequest{
		Caller: caller, Operation: &namespacepb.MutateRequest_Link{Link: link},
	})
}

// Remove is unlink or rmdir.
func (c *Client) Remove(ctx context.Context, caller *namespacepb.Caller, remove *namespacepb.Remove) (Result, error) {
	c.addRemoveHints(remove)
	if remove.Remover == nil {
		remove.Remover = new(namespacepb.Remover)
	}
	if listedNs := c.listings.getStart(remove.Directory); listedNs != 0 {
		remove.Remover.ListedNs, remove.Remover.ListingAgeNs = listedNs, c.clock.Now()-listedNs
	}
	return c.mutate(ctx, &namespacepb.MutateRequest{
		Caller: caller, Operation: &namespacepb.MutateRequest_Remove{Remove: remove},
	})
}

// Rename is renameat2. It sets rename.TouchesSource, rename.RecordsBothSources and the hints.
func (c *Client) Rename(ctx context.Context, caller *namespacepb.Caller, rename *namespacepb.Rename) (Result, error) {
	rename.TouchesSource, rename.RecordsBothSources = true, rename.Exchange
	c.addRenameHints(rename)
	result, err := c.mutate(ctx, &namespacepb.MutateRequest{
		Caller: caller, Operation: &namespacepb.MutateRequest_Rename{Rename: rename},
	})
	if err != nil || result.Existed {
		return result, err
	}
	source, destination := ids.Inode(rename.SourceDirectory), ids.Inode(rename.DestinationDirectory)
	// The shards advance the ctime of a directory whose parent changes, and of an inode on one of ownShards.
	advanceChangeTime := func(moved *namespacepb.Entry, ownShards ...ids.GroupID) {
		inode := ids.Inode(moved.GetInode())
		if !slices.Contains(ownShards, c.getShard(inode)) && (source == destination || !moved.IsDirectory()) {
			// The rename has succeeded, and POSIX does not require this.
			_, _ = c.SetAttributes(ctx, nil, inode, new(namespacepb.AttributeChanges))
		}
	}
	destinationShard := c.getEntryShard(rename.DestinationDirectory, rename.DestinationName)
	advanceChangeTime(result.Entry, c.getEntryShard(rename.SourceDirectory, rename.SourceName), destinationShard)
	if rename.Exchange {
		advanceChangeTime(result.Replaced, destinationShard)
	}
	return result, nil
}

// SetAttributes is chmod, chown and utimens.
func (c *Client) SetAttributes(
	ctx context.Context, caller *namespacepb.Caller, inode ids.Inode, changes *namespacepb.AttributeChanges,
) (Result, error) {
	operation := &namespacepb.MutateRequest_SetAttributes{
		SetAttributes: &namespacepb.SetAttributes{Inode: uint64(inode), Changes: changes},
	}
	return c.mutate(ctx, &namespacepb.MutateRequest{Caller: caller, Operation: operation})
}

// Truncate sets the size of the newest version of a file. The shard does not
// check permissions for it.
func (c *Client) Truncate(
	ctx context.Context, caller *namespacepb.Caller, inode ids.Inode, size uint64,
) (Result, error) {
	commit := &namespacepb.Commit{
		Inode: uint64(inode), Mode: namespacepb.CommitMode_COMMIT_MODE_EDIT_NEWEST, KeepSize: &size, Size: size,
	}
	return c.mutate(ctx, &namespacepb.MutateRequest{
		Caller: caller, Operation: &namespacepb.MutateRequest_Commit{Commit: commit},
	})
}

// Mutate sends any mutation, and does not modify request. If request.Id names a
// session, the mutation takes effect in that session or fails; SessionExpired
// then means that it had no effect. Otherwise it uses the current session, or
// that one's replacement.
func (c *Client) Mutate(ctx context.Context, request *namespacepb.MutateRequest) (*namespacepb.MutateResponse, error) {
	result, err := c.mutate(ctx, request)
	return result.MutateResponse, err
}

func (c *Client) mutateShard(ctx context.Context, request *namespacepb.MutateRequest) (Result, error) {
	if session := request.Id.GetSession(); session != 0 {
		return c.mutateInSession(ctx, ids.SessionID(session), request)
	}
	session := c.session.ID()
	result, err := c.mutateInSession(ctx, session, request)
	if !fserr.Is(err, fserr.SessionExpired) {
		return result, err
	}
	replacementCtx, cancel := ctxtime.WithRunningTimeout(ctx, c.router.Timeout())
	defer cancel()
	replacement, waitErr := c.session.WaitForReplacement(replacementCtx, session)
	if waitErr != nil {
		return Result{}, err
	}
	return c.mutateInSession(ctx, replacement, request)
}

// mutateInSession sends request under a new identity, which all retries share.
func (c *Client) mutateInSession(
	ctx context.Context, session ids.SessionID, request *namespacepb.MutateRequest,
) (Result, error) {
	if err := c.checkSession(ctx, session, request); err != nil {
		return Result{}, err
	}
	if err := c.checkLeasedCreate(request); err != nil {
		return Result{}, err
	}
	start := time.Now()
	id, err := c.channels.acquireID(ctx)
	if err != nil {
		return Result{}, err
	}
	defer c.channels.releaseID(id)
	id.Session = uint64(session)
	// The order of these steps matters, because the mutation channel may be that of a mutation which has just
	// failed. A later sequence would end its Cancel while a staged rename is undecided.
	err = c.waitForCancellations(ctx, request.GetRoutingInode())
	for c.keepsWaiting(ctx, request, err) {
		err = c.waitForCancellations(ctx, request.GetRoutingInode())
	}
	if rename := request.GetRename(); err == nil && rename != nil {
		err = c.waitForCancellations(ctx, ids.Inode(rename.SourceDirectory))
	}
	if err != nil {
		return Result{}, err
	}

	mutation := c.leases.BeginMutation(request)
	epoch := c.session.GetEpoch()
	identified := &namespacepb.MutateRequest{Id: id, Caller: request.Caller, Operation: request.Operation}
	identified.Lease, identified.PartitionOf = mutation.Request, request.PartitionOf
	response, err := c.sendMutation(ctx, identified)
	if fserr.Is(err, fserr.Unavailable) {
		abandoned := &AbandonedMutationError{
			error: err, Request: identified, client: c, result: Result{Epoch: epoch, Session: session},
		}
		c.cancelMutation(abandoned)
		err = abandoned
	}
	c.leases.EndMutation(mutation, response)
	c.mutationSeconds.Observe(time.Since(start).Seconds())
	return Result{MutateResponse: response, Epoch: epoch, Session: session}, err
}
