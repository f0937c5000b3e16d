package fsclient

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// GetUsage returns the statfs figures at inode: those of its project, as far as
// that has limits, and otherwise those of the cluster. They are about a second old.
func (c *Client) GetUsage(ctx context.Context, inode ids.Inode) (*controlpb.Usage, error) {
	state, err := c.Meta.GetState(ctx, inode)
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return nil, err
	}
	request := &controlpb.GetUsageRequest{Project: state.GetAttributes().GetProject()}
	return controlclient.Call(ctx, c.Control, controlpb.GetUsage, request)
}

// CountProjectInodes returns the current number of linked inodes in a project.
func (c *Client) CountProjectInodes(ctx context.Context, project uint64) (int64, error) {
	var inodeCount atomic.Int64
	err := c.Control.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		request := &namespacepb.GetUsageRequest{Group: uint32(shard), Project: project}
		response, err := leaderclient.Call(ctx, c.Control.Router(), shard, namespacepb.GetUsage, request)
		for _, quota := range response.GetQuotas() {
			inodeCount.Add(quota.LocalUsage.GetInodes())
		}
		return err
	})
	return inodeCount.Load(), err
}
