package shardpb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// Import goes from the leader of a split's source to that of its target.
var Import = rpc.NewMethod[ImportRequest, MovedUsage](732, "shard.Import", pki.RoleMeta)

// IsFrozen reports whether the shard serves nothing because of its split. A nil record is not frozen.
func (shard *ShardRecord) IsFrozen() bool {
	return shard.GetSplit().GetFreezeIndex() != 0
}
