package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

func TestBlockIsUnavailableOnlyIfAllHoldersDenyItInTheSameCycle(t *testing.T) {
	for name, scenario := range map[string]struct {
		holderEpoch   ids.Epoch
		prepareHolder func(*testNode)
		expectedCount int64
	}{
		"denied":        {1, func(*testNode) {}, 1},
		"held":          {1, func(holder *testNode) { putCopies(target, 1, holder) }, 0},
		"swept since":   {2, func(*testNode) {}, 0},
		"holder failed": {1, func(holder *testNode) { holder.endpoint.Close() }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 2)
			owner, holder := cluster.nodes[0], cluster.nodes[1]
			holder.options.GetCycleEpoch = func() ids.Epoch { return scenario.holderEpoch }
			storagepb.RequestRepair.Handle(holder.endpoint.Server, holder.HandleRequestRepair)
			scenario.prepareHolder(holder)
			owner.requestRepair(t.Context(), Audit{
				Missing: []placement.Mark{placement.GetMark(target.Hash)}, CycleEpoch: 1,
			})
			require.Equal(t, scenario.expectedCount, owner.GetStatus().UnavailableCount)
		})
	}
}
