package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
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
