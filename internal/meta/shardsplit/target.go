package shardsplit

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// DescribeTargetGroup returns what each node passes to its Raft host while layout has a split.
func DescribeTargetGroup(layout *controlpb.MetadataLayout) core.GroupCreation {
	creation := core.GroupCreation{Group: ids.GroupID(layout.Split.Target), DiskIDs: layout.Split.DiskIds}
	for index, id := range layout.Split.NodeIds {
		member := core.Member{Node: ids.NodeID(id), Address: layout.Split.Addresses[index]}
		creation.Members = append(creation.Members, member)
	}
	return creation
}

// ImportKeys serves Cluster.Import. log is that of the target.
func ImportKeys(ctx context.Context, log txn.Log, request *shardpb.ImportRequest) (*shardpb.MovedUsage, error) {
	result, err := executeStep(ctx, log, &shardpb.SplitCommand{Step: &shardpb.SplitCommand_Import{Import: request}})
	if err != nil {
		return nil, err
	}
	return result.MovedUsage, nil
}
