package shardleader

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// EndSessions logs as many entries as the rows of the sessions need. The commands of other callers
// run between them. After it has succeeded with KeepsLocks, every mutation that the sessions sent to
// this shard has taken effect or never will.
func (l *Leader) EndSessions(
	ctx context.Context, request *namespacepb.EndSessionsRequest,
) (*namespacepb.EndSessionsResponse, error) {
	command := &shardpb.Command{Action: &shardpb.Command_EndSessions{EndSessions: request}}
	response := new(namespacepb.EndSessionsResponse)
	for isComplete := false; !isComplete; isComplete = command.ResumeKey == nil {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		result, err := l.Execute(ctx, command)
		if err != nil {
			return nil, err
		}
		command.ResumeKey, response.HasKeptLocks = result.ResumeKey, response.HasKeptLocks || result.HasKeptLocks
	}
	if !request.KeepsLocks {
		return response, nil
	}
	// A staged mutation takes effect when its participants log their intents, and they check no session.
	return response, l.Driver.WaitForDecisions(ctx)
}
