package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func (l *leader) listMoves(
	ctx context.Context, request *namespacepb.ListMovesRequest,
) (*namespacepb.ListMovesResponse, error) {
	if err := l.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if err := l.Driver.WaitForDecisions(ctx); err != nil {
		return nil, err
	}
	return serveRead(namespace.Reader.ListMoves)(l, ctx, request)
}
