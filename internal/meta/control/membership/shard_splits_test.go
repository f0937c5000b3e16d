package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestDoublingKeepsShardsEqualAndTheRootsShard(t *testing.T) {
	current := &controlpb.ClusterMap{Version: 1, Metadata: newLayout(3, 0)}
	rootShard := current.Metadata.SlotShards[ids.RootInode.Slot()]
	for _, shardCount := range []int{24, 48, 96} {
		for current.Metadata.CountShards() < shardCount {
			editor := NewEditor(current)
			source := ChooseSplitSource(current.Metadata, nil)
			require.NoError(t, editor.BeginSplit(source, func(uint32) (uint64, error) { return 1, nil }))
			target := editor.Next.Metadata.Split.Target
			require.Error(t, editor.CommitSplit(&controlpb.CommitSplitRequest{Target: target + 1}))
			for range 2 {
				require.NoError(t, editor.CommitSplit(&controlpb.CommitSplitRequest{Target: target}))
			}
			current = editor.Next
		}
		slotCounts := make([]int, shardCount)
		for _, shard := range current.Metadata.SlotShards {
			slotCounts[shard-1]++
		}
		require.LessOrEqual(t, slices.Max(slotCounts)-slices.Min(slotCounts), 1)
		require.Equal(t, rootShard, current.Metadata.SlotShards[ids.RootInode.Slot()])
	}
}

func TestRestoreSplitsNeedsEverySlotExactlyOnce(t *testing.T) {
	newShard := func(nodeID uint32, slots ...ids.Slot) RunningShard {
		bitmap := shardpb.MakeSlotBitmap(func(slot ids.Slot) bool { return slices.Contains(slots, slot) })
		return RunningShard{SlotBitmap: bitmap, NodeIDs: []uint32{nodeID}}
	}
	editor := NewEditor(&controlpb.ClusterMap{Metadata: &controlpb.MetadataLayout{
		Nodes: []*controlpb.MetadataNode{{Id: 1}}, Groups: []*controlpb.RaftGroup{{}, {}, {}},
		SlotShards: []uint32{1, 2, 1, 1},
	}})
	for message, shards := range map[string][]RunningShard{
		"slot 2 is in 2 shards": {{}, {}, newShard(1, 2)},
		"slot 3 is in 0 shards": {newShard(1, 0), {}, newShard(1, 2)},
		"shard 3 has no slot":   {{}, {}, {}},
		"has not registered":    {newShard(1, 0, 3), {}, newShard(2, 2)},
	} {
		require.ErrorContains(t, editor.RestoreSplits(shards), message)
		require.False(t, editor.IsChanged)
	}
	require.NoError(t, editor.RestoreSplits([]RunningShard{newShard(1, 0, 3), {}, newShard(1, 2)}))
	require.Equal(t, []uint32{1, 2, 3, 1}, editor.Next.Metadata.SlotShards)
	require.Equal(t, 3, editor.Next.Metadata.CountShards())
}
