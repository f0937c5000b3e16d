package fsck

import (
	"context"
	"fmt"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// checkHistory returns the items of history whose records are missing.
func (s *clusterSource) checkHistory(ctx context.Context) (problems []Problem, err error) {
	if s.client.GetMap().Record().GetClusterVersion() < version.Format2 {
		return nil, nil // The shards have no history batches yet.
	}
	for _, shard := range s.listShards() {
		request := &namespacepb.CheckHistoryRequest{Group: uint32(shard)}
		for hasMore := true; hasMore; hasMore = len(request.Cursor) > 0 {
			page, err := leaderclient.Call(ctx, s.client.GetRouter(), shard, namespacepb.CheckHistory, request)
			if err != nil {
				return nil, fmt.Errorf("check the history of shard %d: %w", shard, err)
			}
			for _, found := range page.Problems {
				problem := Problem{Kind: KindStructure, Inode: ids.Inode(found.Inode), Description: found.Description}
				problems = append(problems, problem)
			}
			request.Cursor = page.Cursor
		}
	}
	return problems, nil
}
