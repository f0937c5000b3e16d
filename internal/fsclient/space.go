package fsclient

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// usageTimeout is how long GetUsage waits if it has earlier figures.
	usageTimeout       = 3 * time.Second
	maxUsageCacheCount = 1024
)

// usageCache has the last statfs figures at each inode.
type usageCache struct {
	mu      sync.Mutex
	byInode map[ids.Inode]*controlpb.Usage
}

func (c *usageCache) getUsage(inode ids.Inode) *controlpb.Usage {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byInode[inode]
}

func (c *usageCache) setUsage(inode ids.Inode, usage *controlpb.Usage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byInode == nil || len(c.byInode) == maxUsageCacheCount {
		c.byInode = make(map[ids.Inode]*controlpb.Usage)
	}
	c.byInode[inode] = usage
}

// GetUsage returns the statfs figures at inode: those of its project, as far as
// that has limits, and otherwise those of the cluster. They are about a second old.
// During an outage it repeats the previous figures, so that it blocks no monitor of the machine's other file systems.
func (c *Client) GetUsage(ctx context.Context, inode ids.Inode) (*controlpb.Usage, error) {
	previous := c.lastUsage.getUsage(inode)
	if previous != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, usageTimeout)
		defer cancel()
	}
	usage, err := c.fetchUsage(ctx, inode)
	if err == nil {
		c.lastUsage.setUsage(inode, usage)
	} else if previous != nil && ctx.Err() != nil {
		return previous, nil
	}
	return usage, err
}

func (c *Client) fetchUsage(ctx context.Context, inode ids.Inode) (*controlpb.Usage, error) {
	state, err := c.Meta.GetState(ctx, inode)
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return nil, err
	}
	request := &controlpb.GetUsageRequest{Project: state.GetAttributes().GetProject()}
	return controlclient.Call(ctx, c.Control, controlpb.GetUsage, request)
}

// CountProjectInodes returns the current number of linked inodes in a project.
func (c *Client) CountProjectInodes(ctx context.Context, project uint64) (int64, error) {
	responses, err := controlclient.CollectFromShards(ctx, c.Control,
		func(ctx context.Context, shard ids.GroupID) (*namespacepb.GetUsageResponse, error) {
			request := &namespacepb.GetUsageRequest{Group: uint32(shard), Project: project}
			return leaderclient.Call(ctx, c.Control.GetRouter(), shard, namespacepb.GetUsage, request)
		})
	var inodeCount int64
	for _, response := range responses {
		for _, quota := range response.GetQuotas() {
			inodeCount += quota.LocalUsage.GetInodes()
		}
	}
	return inodeCount, err
}
