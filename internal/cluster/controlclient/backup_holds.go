package controlclient

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
)

// ListBackupHolds maps the id of each backup to its records on the shards that hold it. The client must have a map.
func (c *Client) ListBackupHolds(ctx context.Context) (map[uint64][]*backuppb.Backup, error) {
	shardHolds := make([][]*backuppb.Backup, len(c.GetMap().GetShards()))
	err := c.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		request := &backuppb.ListRequest{ShardId: uint32(shard)}
		response, err := leaderclient.Call(ctx, c.GetRouter(), shard, backuppb.List, request)
		shardHolds[shard-1] = response.GetBackups()
		return err
	})
	holds := make(map[uint64][]*backuppb.Backup)
	for _, hold := range slices.Concat(shardHolds...) {
		holds[hold.Id] = append(holds[hold.Id], hold)
	}
	return holds, err
}
