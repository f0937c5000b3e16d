package fsclient

import (
	"context"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// GetProjectUsage returns the limit of a project, and its usage on all shards,
// reservations included.
func (c *Client) GetProjectUsage(ctx context.Context, project uint64) (limit, usage *namespacepb.Usage, err error) {
	var mu sync.Mutex
	usage = new(namespacepb.Usage)
	err = c.Control.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		request := &namespacepb.GetUsageRequest{Group: uint32(shard), Project: project}
		response, err := leaderclient.Call(ctx, c.Control.Router(), shard, namespacepb.GetUsage, request)
		mu.Lock()
		defer mu.Unlock()
		for _, quota := range response.GetQuotas() {
			usage.Bytes += quota.GetChargedBytes()
			usage.Inodes += quota.LocalUsage.GetInodes()
			if shard == c.Control.Map().GetShard(ids.RootInode.Slot()) {
				limit = quota.Limit
			}
		}
		return err
	})
	return limit, usage, err
}

// Truncate sets the size of the newest version of a file, and frees the rest of
// the block that it cuts. The shard does not check permissions for it.
func (c *Client) Truncate(
	ctx context.Context, caller *namespacepb.Caller, inode ids.Inode, size uint64,
) (metaclient.Result, error) {
	result, err := c.Meta.Truncate(ctx, caller, inode, size)
	if err != nil {
		return result, err
	}
	trimmed, err := c.Files.TrimLastBlock(ctx, filedata.NewVersion(result.State, result.Epoch))
	if err != nil {
		c.Logger.Warn("a truncated file keeps its whole last block", "inode", inode, "error", err)
	} else if trimmed != nil {
		result.State, result.Epoch = trimmed.State, trimmed.Version.Epoch
	}
	return result, nil
}
