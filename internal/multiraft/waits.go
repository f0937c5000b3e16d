package multiraft

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// WaitStatus says for which other nodes a node's replicas wait.
type WaitStatus = core.WaitStatus

// GetGeneration returns the part of term that grows when a group continues without a lost disk.
func GetGeneration(term uint64) uint64 { return core.GetGeneration(term) }

// GetWaitStatus returns the waits as of the last tick. It does not block.
func (host *Host) GetWaitStatus() WaitStatus { return *host.waitStatus.Load() }

func (host *Host) declareLost(
	ctx context.Context, request *multiraftpb.DeclareLostRequest,
) (*multiraftpb.DeclareLostResponse, error) {
	result := host.runRequest(ctx, func(waiter core.Waiter) {
		response := new(multiraftpb.DeclareLostResponse)
		for _, group := range host.node.DeclareLost(request.Addresses) {
			response.Groups = append(response.Groups, uint32(group))
		}
		waiter.Complete(response, 0, nil)
	})
	response, _ := result.value.(*multiraftpb.DeclareLostResponse)
	return response, result.err
}
