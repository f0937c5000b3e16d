package metaclient

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A mutation that fails with Unavailable may still be in a socket buffer or in a
// coordinator, and could undo a later call. So the client sends a Cancel under its
// identity. The shard stores the result of whichever arrives first (N1), and the
// client's later calls wait for that.

// cancellation is a Cancel without a definite result.
type cancellation struct {
	// inode routes the mutation. A split can change its shard.
	inode ids.Inode
	// sourceDirectory is that of a rename, or 0. It may be on another shard.
	sourceDirectory ids.Inode
}

// AbandonedMutationError wraps the error of a mutation that may have taken effect.
type AbandonedMutationError struct {
	error
	Request *namespacepb.MutateRequest
	client  *Client
	// The Cancel sets the remaining fields before it ends.
	result  Result
	isKnown bool
}

func (e *AbandonedMutationError) Unwrap() error { return e.error }

// WaitForOutcome waits for the mutation's Cancel as long as a commit would. The result has a response if the mutation
// has taken effect. isKnown is false if the shard no longer has the outcome.
func (e *AbandonedMutationError) WaitForOutcome(ctx context.Context) (result Result, isKnown bool, err error) {
	for {
		if err = e.client.waitForCancellations(ctx, e.Request.GetRoutingInode()); err == nil {
			return e.result, e.isKnown, nil
		}
		if !e.client.outlastsTimeout(ctx) {
			return Result{}, false, err
		}
	}
}

// cancelMutation cancels the abandoned mutation in the background, until the client closes.
func (c *Client) cancelMutation(abandoned *AbandonedMutationError) {
	request := abandoned.Request
	inode := request.GetRoutingInode()
	pending := &cancellation{
		inode: inode, sourceDirectory: ids.Inode(request.GetRename().GetSourceDirectory()),
	}
	cancel := &namespacepb.MutateRequest{
		Id: request.Id, Operation: &namespacepb.MutateRequest_Cancel{Cancel: &namespacepb.Cancel{Inode: uint64(inode)}},
	}
	c.cancellations.startCall(c.ctx, pending, func() error {
		// Any refusal is sufficient: a later sequence or the session's end also excludes request.
		response, err := leaderclient.Call(c.ctx, c.router, c.getShard(inode), namespacepb.Mutate, cancel)
		if abandoned.isKnown = err == nil || fserr.Is(err, fserr.POSIX); err == nil {
			abandoned.result.MutateResponse = response
		}
		return err
	})
}

// waitForCancellations returns when no failed mutation can change inode's shard
// or, if it is a directory, its entries.
func (c *Client) waitForCancellations(ctx context.Context, inode ids.Inode) error {
	err := c.cancellations.waitForCalls(ctx, c.getBackgroundCallTimeout(), func(other *cancellation) bool {
		return c.getShard(other.inode) == c.getShard(inode) || other.sourceDirectory == inode
	})
	if err != nil {
		return fserr.New(fserr.Unavailable,
			"an earlier mutation that may concern inode %d is not cancelled yet: %v", inode, err)
	}
	return nil
}
