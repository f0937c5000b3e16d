package shardpb

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// Import goes from the leader of a split's source to that of its target.
var Import = rpc.NewMethod[ImportRequest, MovedUsage](732, "shard.Import", pki.RoleMeta)

// IsFrozen reports whether the shard serves nothing because of its split. A nil record is not frozen.
func (shard *ShardRecord) IsFrozen() bool {
	return shard.GetSplit().GetFreezeIndex() != 0
}

// MovesSlot reports whether the split gives slot to its target.
func (split *SourceSplit) MovesSlot(slot ids.Slot) bool {
	return HasSlot(split.GetSlotBitmap(), slot)
}

// HasSlot reports whether a result of MakeSlotBitmap includes slot.
func HasSlot(bitmap []byte, slot ids.Slot) bool {
	return int(slot/8) < len(bitmap) && bitmap[slot/8]&(1<<(slot%8)) != 0
}
