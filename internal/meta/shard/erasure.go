package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func (s *Service) registerErasureMethods() {
	registerHandler(s, "list_file_blocks", shardpb.ListFileBlocks,
		routeByInode((*shardpb.ListFileBlocksRequest).GetInode), serveRead(namespace.Reader.ListFileBlocks))
	registerHandler(s, "find_references", shardpb.FindReferences,
		routeByGroup((*shardpb.FindReferencesRequest).GetGroup), serveRead(namespace.Reader.FindReferences))
	registerHandler(s, "erase_history", shardpb.EraseHistory,
		routeByGroup((*shardpb.EraseHistoryRequest).GetGroup), (*leader).eraseHistory)
}

func (l *leader) eraseHistory(
	ctx context.Context, request *shardpb.EraseHistoryRequest,
) (*shardpb.EraseHistoryResponse, error) {
	// An older replica would stop at the entry.
	if version.Format(l.GetShardRecord().GetFormatVersion()) < version.Format6 {
		return nil, fserr.New(fserr.Unavailable, "erasure needs cluster version %d", version.Format6)
	}
	result, err := l.Execute(ctx, &shardpb.Command{Action: &shardpb.Command_EraseHistory{EraseHistory: request}})
	if err != nil {
		return nil, err
	}
	return &shardpb.EraseHistoryResponse{Cursor: result.ResumeKey}, nil
}
