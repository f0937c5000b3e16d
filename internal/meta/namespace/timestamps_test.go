package namespace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestUpgradeRepairsFutureTimestamps(t *testing.T) {
	const clockError = 25 * time.Hour
	c := namespacetest.NewClusterWithFormat(t, 1, 1, version.Format1).NewClient()
	correct := c.GetAttributes(c.CreateFile(root, "correct"))
	c.AdvanceClock(clockError)
	future, dated, chosenTime := c.CreateFile(root, "future"), c.CreateFile(root, "dated"), int64(10*clockError)
	c.Mutate(&namespacepb.SetAttributes{Inode: dated, Changes: &namespacepb.AttributeChanges{MtimeNs: &chosenTime}})
	c.AdvanceClock(-clockError)
	c.RaiseFormat()

	output := c.GetAttributes(c.CreateFile(root, "output"))
	require.Less(t, c.GetAttributes(root).MtimeNs, int64(time.Second), "a change repairs an inode before the scan does")

	shard := c.Shards[0]
	repair, _, err := shard.NewReader().PlanTimeRepair(nil, c.Now())
	require.NoError(t, err)
	require.ElementsMatch(t, []uint64{future, dated}, repair.Inodes)
	const reclaimedInodeOffset = 1 << 40
	repair.Inodes = append(repair.Inodes, future+reclaimedInodeOffset)
	require.NoError(t, shard.Apply(&shardpb.Command{Action: &shardpb.Command_RepairTimes{RepairTimes: repair}}).Err)

	repaired := c.GetAttributes(future)
	for _, timestamp := range []int64{repaired.AtimeNs, repaired.MtimeNs, repaired.CtimeNs} {
		require.Greater(t, timestamp, correct.MtimeNs)
		require.Less(t, timestamp, output.MtimeNs)
	}
	require.Equal(t, chosenTime, c.GetAttributes(dated).MtimeNs)
	require.True(t, correct.EqualVT(c.GetAttributes(correct.Inode)))
	require.Zero(t, shard.Machine.GetShardRecord().TimeRepairStartNs)
}
