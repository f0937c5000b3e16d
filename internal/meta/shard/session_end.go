package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// endSessions is the EndSessions call.
func (l *leader) endSessions(
	ctx context.Context, request *namespacepb.EndSessionsRequest,
) (*namespacepb.EndSessionsResponse, error) {
	defer l.lockQueues.ObserveSessionEnd()
	return l.EndSessions(ctx, request)
}
