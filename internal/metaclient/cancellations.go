package metaclient

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/fserr"
	"github.com/vulcan-fs/vulcan/internal/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
)

// A mutation that fails with Unavailable may still be in a socket buffer or in a
// coordinator, and could undo a later call. So the client sends a Cancel under its
// identity. The shard stores the result of whichever arrives first (N1), and the
// client's later calls wait for that.

// cancellation is a Cancel without a definite result.
type cancellation struct {
	shard base.GroupID
	// sourceDirectory is that of a rename, or 0. It may be on another shard.
	sourceDirectory base.Inode
}

// cancelMutation cancels request in the background, until the client closes.
func (c *Client) cancelMutation(request *namespacepb.MutateRequest) {
	inode := request.GetRoutingInode()
	pending := &cancellation{shard: c.getShard(inode), sourceDirectory: base.Inode(request.GetRename().GetSourceDirectory())}
	cancel := &namespacepb.MutateRequest{Id: request.Id, Operation: &namespacepb.MutateRequest_Cancel{Cancel: &namespacepb.Cancel{Inode: uint64(inode)}}}
	c.cancellations.Update(func(all []*cancellation) []*cancellation { return append(all, pending) })
	go func() {
		defer c.cancellations.Update(func(all []*cancellation) []*cancellation {
			return slices.DeleteFunc(slices.Clone(all), func(other *cancellation) bool { return other == pending })
		})
		for c.ctx.Err() == nil {
			// Any refusal is sufficient: a later sequence or the session's end also excludes request.
			if _, err := leaderclient.Call(c.ctx, c.router, pending.shard, namespacepb.Mutate, cancel); !fserr.Is(err, fserr.Unavailable) {
				return
			}
		}
	}()
}

// waitForCancellations returns when no failed mutation can change inode's shard
// or, if it is a directory, its entries.
func (c *Client) waitForCancellations(ctx context.Context, inode base.Inode) error {
	if len(c.cancellations.Load()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.router.Timeout())
	defer cancel()
	shard := c.getShard(inode)
	_, err := c.cancellations.WaitUntil(ctx, func(pending []*cancellation) bool {
		return !slices.ContainsFunc(pending, func(other *cancellation) bool { return other.shard == shard || other.sourceDirectory == inode })
	})
	if err != nil {
		return fserr.New(fserr.Unavailable, "an earlier mutation that may concern inode %d is not cancelled yet: %v", inode, err)
	}
	return nil
}
