package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/proto/shardpb"
)

func TestSpreadDepthGrowsWithShardCount(t *testing.T) {
	for shardCount, expected := range map[base.Slot]int{1: 2, 12: 2, 16: 3, 24: 3, 36: 4, 120: 5} {
		shard := &shardpb.ShardRecord{SlotBitmap: shardpb.MakeSlotBitmap(func(slot base.Slot) bool { return slot%shardCount == 0 })}
		require.Equal(t, expected, getSpreadDepth(shard.CountSlots()), "%d shards", shardCount)
	}
}
