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
	shardHolds, err := CollectFromShards(ctx, c, func(ctx context.Context, id ids.GroupID) ([]*backuppb.Backup, error) {
		request := &backuppb.ListRequest{ShardId: uint32(id)}
		response, err := leaderclient.Call(ctx, c.GetRouter(), id, backuppb.List, request)
		return response.GetBackups(), err
	})
	holds := make(map[uint64][]*backuppb.Backup)
	for _, hold := range slices.Concat(shardHolds...) {
		holds[hold.Id] = append(holds[hold.Id], hold)
	}
	return holds, err
}
