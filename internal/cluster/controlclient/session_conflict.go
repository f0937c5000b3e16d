package controlclient

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const storagePingTimeout = 10 * time.Second

type renewalMethod = rpc.Method[controlpb.RenewSessionRequest, controlpb.RenewSessionResponse]

// confirmConflict repeats a renewal that failed with conflictErr, in the session's own cluster, because a trial restore
// may have answered it. It returns conflictErr if neither that cluster's leader nor most of its storage nodes answer,
// as after a real restore. The delay is safe, because another cluster refuses all other calls of this process.
func (s *Session) confirmConflict(ctx context.Context, conflictErr error) error {
	s.client.logger.Warn("a renewal was refused, repeating it in the session's cluster", "error", conflictErr)
	renewalCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if !s.client.reachesMostStorageNodes(renewalCtx) {
			cancel()
		}
	}()
	err := s.renew(renewalCtx, controlpb.RenewSession.CopyWithClusterCheck())
	if err != nil && renewalCtx.Err() != nil && ctx.Err() == nil {
		return conflictErr
	}
	return err
}

// reachesMostStorageNodes reports whether most storage nodes of the cached map answer a ping.
// A node that uses another restore refuses it.
func (c *Client) reachesMostStorageNodes(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, storagePingTimeout)
	defer cancel()
	nodeCount, answerCount := 0, 0
	nodes := c.GetMap().Record().StorageNodes
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			nodeCount++
			go func() {
				_, err := nodepb.Ping.Call(ctx, c.endpoint.Pool, node.Address, &nodepb.PingRequest{})
				results <- err
			}()
		}
	}
	for range nodeCount {
		if <-results == nil {
			answerCount++
		}
	}
	return 2*answerCount > nodeCount
}
