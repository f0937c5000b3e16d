package metaclient

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// keepsWaiting reports whether request continues after the timeout that err may
// be. Only the commit of a working copy does: its bytes exist nowhere else, and
// many programs ignore the result of close.
func (c *Client) keepsWaiting(ctx context.Context, request *namespacepb.MutateRequest, err error) bool {
	return fserr.Is(err, fserr.Unavailable) && request.GetCommit().GetReservationId() != 0 && c.outlastsTimeout(ctx)
}

// outlastsTimeout reports whether the calls of a save continue after a timeout.
func (c *Client) outlastsTimeout(ctx context.Context) bool {
	return ctx.Err() == nil && c.ctx.Err() == nil && c.waitsForOutage != nil && c.waitsForOutage()
}

// sendMutation sends a request that has its identity, which all attempts share.
func (c *Client) sendMutation(
	ctx context.Context, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	shard := c.getShard(request.GetRoutingInode())
	for isRepeated := false; ; isRepeated = true {
		response, err := leaderclient.CallMutation(ctx, c.router, shard, namespacepb.Mutate, request)
		if isRepeated && fserr.Is(err, fserr.SessionExpired) {
			return nil, fserr.New(fserr.Unavailable, "the outcome of a commit during an outage is unknown: %v", err)
		}
		if !c.keepsWaiting(ctx, request, err) {
			return response, err
		}
	}
}
