package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// endSessions logs as many entries as the rows of the sessions need. The commands
// of other callers run between them.
func (l *leader) endSessions(
	ctx context.Context, request *namespacepb.EndSessionsRequest,
) (*namespacepb.EndSessionsResponse, error) {
	defer l.lockQueues.ObserveSessionEnd()
	command := &shardpb.Command{Action: &shardpb.Command_EndSessions{EndSessions: request}}
	for ctx.Err() == nil {
		result, err := l.Execute(ctx, command)
		if err != nil || result.ResumeKey == nil {
			return &namespacepb.EndSessionsResponse{}, err
		}
		command.ResumeKey = result.ResumeKey
	}
	return nil, ctx.Err()
}
