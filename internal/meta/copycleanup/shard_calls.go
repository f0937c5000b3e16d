package copycleanup

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// shardCalls implements partition.Shards.
type shardCalls struct {
	client *controlclient.Client
}

func callShard[Request, Response any](
	ctx context.Context, s shardCalls, inode uint64, method *rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	shard := s.client.GetMap().GetShard(ids.Inode(inode).Slot())
	return leaderclient.Call(ctx, s.client.GetRouter(), shard, method, request)
}

func (shardCalls) RunAll(count int, task func(index int)) {
	for index := range count {
		task(index)
	}
}

func (s shardCalls) GetPartitionLayout(
	ctx context.Context, request *namespacepb.GetPartitionLayoutRequest,
) (*namespacepb.PartitionLayout, error) {
	return callShard(ctx, s, request.Directory, namespacepb.GetPartitionLayout, request)
}

func (s shardCalls) ReadDirectory(
	ctx context.Context, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	return callShard(ctx, s, request.Directory, namespacepb.ReadDirectory, request)
}

func (s shardCalls) ReadChanges(
	ctx context.Context, request *namespacepb.ReadChangesRequest,
) (*namespacepb.ReadChangesResponse, error) {
	return callShard(ctx, s, request.Directory, namespacepb.ReadChanges, request)
}

func (s shardCalls) ListNameSpans(
	ctx context.Context, request *namespacepb.ListNameSpansRequest,
) (*namespacepb.ListNameSpansResponse, error) {
	return callShard(ctx, s, request.Directory, namespacepb.ListNameSpans, request)
}
