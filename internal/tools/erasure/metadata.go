package erasure

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	pingInterval = 2 * time.Second
	pingTimeout  = 20 * time.Second

	problemRemoved = "it was removed from the cluster; wipe its disks"
)

// callWhileResponsive runs a call that may take hours, and cancels it if the node at address stops answering.
func callWhileResponsive(
	ctx context.Context, control *controlclient.Client, address string, call func(context.Context) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ctxtime.Sleep(ctx, pingInterval) {
			pingCtx, cancelPing := context.WithTimeout(ctx, pingTimeout)
			_, err := nodepb.Ping.Call(pingCtx, control.Endpoint().Pool, address, &nodepb.PingRequest{})
			if err != nil {
				cancel(fmt.Errorf("it does not answer: %w", err))
			}
			cancelPing()
		}
	}()
	err := call(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func purgeMetadata(ctx context.Context, control *controlclient.Client) []Outcome {
	nodes := control.GetMap().Record().GetMetadata().GetNodes()
	outcomes := make([][]Outcome, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { outcomes[index] = purgeMetadataNode(ctx, control, node) })
	}
	calls.Wait()
	return slices.Concat(outcomes...)
}

func purgeMetadataNode(ctx context.Context, control *controlclient.Client, node *controlpb.MetadataNode) []Outcome {
	const kind = "metadata node"
	if node.IsRemoved() {
		return []Outcome{{kind, node.Name, problemRemoved}}
	}
	var response *shardpb.PurgeMetadataResponse
	err := callWhileResponsive(ctx, control, node.Address, func(ctx context.Context) (err error) {
		response, err = shardpb.PurgeMetadata.Call(ctx, control.Endpoint().Pool, node.Address,
			&shardpb.PurgeMetadataRequest{})
		return err
	})
	if err != nil {
		return []Outcome{{kind, node.Name, err.Error()}}
	}
	outcomes := []Outcome{{Kind: kind, Name: node.Name}}
	for _, path := range response.UnpurgedPaths {
		outcomes = append(outcomes, Outcome{"local path", node.Name + ":" + path, "Vulcan never changes or deletes it"})
	}
	return outcomes
}
