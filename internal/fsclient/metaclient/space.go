package metaclient

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Reserve creates, resizes, renews or releases a reservation of quota.
func (c *Client) Reserve(
	ctx context.Context, request *namespacepb.ReserveRequest,
) (*namespacepb.ReserveResponse, error) {
	return callShard(ctx, c, ids.Inode(request.Inode), namespacepb.Reserve, request)
}
