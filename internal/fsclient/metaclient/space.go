package metaclient

import (
	"context"
	"errors"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// reserveGracePeriod is how long a request for quota outlasts its context.
const reserveGracePeriod = time.Second

// Reserve creates, resizes, renews or releases a reservation of quota. A request for quota outlasts ctx, because
// the caller's release could otherwise overtake it, and the shard would keep the reservation until its expiry.
func (c *Client) Reserve(
	ctx context.Context, request *namespacepb.ReserveRequest,
) (*namespacepb.ReserveResponse, error) {
	if request.RequiredBytes == 0 || ctx.Err() != nil {
		return callShard(ctx, c, ids.Inode(request.Inode), namespacepb.Reserve, request)
	}
	callCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(reserveGracePeriod, cancel) })()
	response, err := callShard(callCtx, c, ids.Inode(request.Inode), namespacepb.Reserve, request)
	if err != nil && callCtx.Err() != nil {
		err = errors.Join(fserr.New(fserr.Unavailable, "reserve quota for inode %d", request.Inode), ctx.Err())
	}
	return response, err
}
