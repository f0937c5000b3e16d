package meta

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func (n *Node) purgeMetadata(
	ctx context.Context, _ *shardpb.PurgeMetadataRequest,
) (*shardpb.PurgeMetadataResponse, error) {
	paths, err := n.host.Purge(ctx)
	if n.options.AuditLogFile != "" {
		paths = append(paths, n.options.AuditLogFile)
	}
	return &shardpb.PurgeMetadataResponse{UnpurgedPaths: paths}, err
}
