package meta

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/shardsplit"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	// commitCheckTimeout bounds the age of the last copied page at a freeze.
	commitCheckTimeout = time.Second
	// lastImportTimeout bounds a freeze while the target has no leader. It outlasts an election.
	lastImportTimeout = 4 * time.Second
)

// splitCluster implements shardsplit.Cluster.
type splitCluster struct {
	client *controlclient.Client
}

func (c splitCluster) GetSplit() *controlpb.ShardSplit {
	if current := c.client.GetMap(); current != nil {
		return current.Record().Metadata.Split
	}
	return nil
}

func (c splitCluster) CheckCommit(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commitCheckTimeout)
	defer cancel()
	if err := c.CommitSplit(ctx, &controlpb.CommitSplitRequest{IsProbe: true}); err != nil {
		return err
	}
	_, err := c.client.RefreshMap(ctx)
	return err
}

func (c splitCluster) CommitSplit(ctx context.Context, request *controlpb.CommitSplitRequest) error {
	_, err := controlclient.Call(ctx, c.client, controlpb.CommitSplit, request)
	return err
}

func (c splitCluster) Import(ctx context.Context, request *shardpb.ImportRequest) (*shardpb.MovedUsage, error) {
	if request.SourceRecord != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, lastImportTimeout)
		defer cancel()
	}
	return leaderclient.Call(ctx, c.client.GetRouter(), ids.GroupID(request.Group), shardpb.Import, request)
}

// createSplitTarget creates this node's replica of the shard that the map plans, if it is one of its first members.
func (n *Node) createSplitTarget(ctx context.Context) error {
	current := n.client.GetMap()
	if current == nil || len(current.Record().Metadata.Split.GetNodeIds()) == 0 {
		return nil
	}
	return n.host.CreateGroup(ctx, shardsplit.DescribeTargetGroup(current.Record().Metadata))
}

func (n *Node) getHighestGroupID() (highest uint32) {
	for _, group := range n.host.ListGroups() {
		if group.GetStatus().HasReplica {
			highest = max(highest, uint32(group.GetID()))
		}
	}
	return highest
}
