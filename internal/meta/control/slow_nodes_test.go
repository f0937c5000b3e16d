package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// newBurstScenario makes the probes of nodeIDs take 75 ms on average, while the fastest take 1 ms.
func newBurstScenario(starvedPercent uint32, callRate int64, nodeIDs ...uint32) linkScenario {
	return linkScenario{
		isAffected: func(_, target uint32) bool { return slices.Contains(nodeIDs, target) },
		editLink:   func(link *controlpb.LinkReport) { link.MeanLatencyNanoseconds = int64(75 * time.Millisecond) },
		editReport: func(report *controlpb.ReportLinksRequest) {
			if report.CallsPerSecond = typicalCallRate; slices.Contains(nodeIDs, report.NodeId) {
				report.StarvedPercent, report.CallsPerSecond = starvedPercent, callRate
			}
		},
	}
}

const typicalCallRate, hotCallRate = 600, 4000

func TestStarvedNodeIsImpairedWhateverItsLoad(t *testing.T) {
	for _, nodeCount := range []int{3, 12} {
		for _, callRate := range []int64{0, typicalCallRate, hotCallRate} {
			f := newLinkFixture(nodeCount)
			require.Equal(t, []uint32{2}, f.runTicks(1500*time.Millisecond, newBurstScenario(70, callRate, 2)))
			require.Contains(t, f.formatProblems(), "are slow, and others lead their groups: meta2 (it answers in 75")

			idle := newBurstScenario(70, 0, 2)
			idle.isAffected = nil
			require.Equal(t, []uint32{2}, f.runTicks(time.Minute, idle), "it is still starved")
			require.NotEmpty(t, f.runTicks(nodehealth.MinSlownessRecoveryDelay-time.Second, linkScenario{}))
			require.Empty(t, f.runTicks(2*time.Second, linkScenario{}))
			require.Empty(t, f.formatProblems())
		}
	}
}

func TestSlowNodeWithoutLoadOrStarvationIsImpairedLater(t *testing.T) {
	f, scenario := newLinkFixture(12), newBurstScenario(0, typicalCallRate, 2)
	require.Empty(t, f.runTicks(5*time.Second, scenario))
	require.Equal(t, []uint32{2}, f.links.GetDiagnosis().SlowIDs)
	require.Equal(t, []uint32{2}, f.runTicks(2*time.Second, scenario))
}

func TestQueueOfALoadedNodeIsAnOverloadAndNoImpairment(t *testing.T) {
	f, scenario := newLinkFixture(12), linkScenario{editReport: func(report *controlpb.ReportLinksRequest) {
		if report.CallsPerSecond = typicalCallRate; report.NodeId == 2 {
			report.StarvedPercent, report.CallsPerSecond = 15, hotCallRate
			report.QueueDelayNanoseconds = int64(estimateQueueDelay(1400, hotCallRate))
		}
	}}
	require.Empty(t, f.runTicks(4*time.Second, scenario))
	require.Equal(t, []uint32{2}, f.links.GetDiagnosis().OverloadedIDs)
	require.Empty(t, f.runTicks(time.Minute, scenario))
	require.Empty(t, f.formatProblems())
}

func TestOnePauseMovesNoLeader(t *testing.T) {
	f := newLinkFixture(12)
	for range 5 {
		require.Empty(t, f.runTicks(time.Second, newBurstScenario(100, hotCallRate, 2)))
		require.Empty(t, f.runTicks(2*time.Second, newBurstScenario(0, hotCallRate, 2)))
		require.Empty(t, f.links.GetDiagnosis().OverloadedIDs)
		require.Empty(t, f.runTicks(30*time.Second, linkScenario{}))
	}
}

func TestEquallyStarvedNodesKeepTheirLeaders(t *testing.T) {
	for _, nodeIDs := range [][]uint32{{1, 2, 3, 4, 5}, {1, 2, 3}} {
		f := newLinkFixture(5)
		require.Empty(t, f.runTicks(time.Minute, newBurstScenario(70, hotCallRate, nodeIDs...)))
		require.Empty(t, f.links.GetDiagnosis().SlowIDs)
		require.Empty(t, f.formatProblems())
	}
}

// With the same CPU quota on all nodes, the leader of a hot shard is starved, whichever node that is.
func TestHotShardIsNotMovedFromNodeToNode(t *testing.T) {
	f, moveCount, leaderID := newLinkFixture(12), 0, uint32(1)
	for range 10 * time.Minute / tickInterval {
		impairedIDs := f.runTicks(tickInterval, newBurstScenario(50, hotCallRate, leaderID))
		require.Subset(t, []uint32{1}, impairedIDs)
		if expectedID := uint32(1 + len(impairedIDs)); expectedID != leaderID {
			leaderID, moveCount = expectedID, moveCount+1
		}
	}
	require.LessOrEqual(t, moveCount, 11, "each recurrence doubles the time until the shard returns")
}

func TestProbesThatTimeOutInALoadedNodesQueueCountAsSlow(t *testing.T) {
	f, scenario := newLinkFixture(12), newBurstScenario(0, hotCallRate, 2)
	scenario.editLink = failLink
	require.Empty(t, f.runTicks(4*time.Second, scenario))
	require.Equal(t, []uint32{2}, f.links.GetDiagnosis().OverloadedIDs)

	scenario.editReport = newBurstScenario(60, hotCallRate, 2).editReport
	require.Equal(t, []uint32{2}, f.runTicks(1500*time.Millisecond, scenario))
}

// The successor of failed nodes has many shards, none of them hot, and so its load would spread.
func TestStarvedSuccessorWithManyShardsIsImpaired(t *testing.T) {
	f := newLinkFixture(12)
	require.Equal(t, []uint32{1}, f.runTicks(2*time.Second, newBurstScenario(50, typicalCallRate, 1)))
	scenario := newBurstScenario(50, hotCallRate, 2)
	editReport := scenario.editReport
	scenario.editReport = func(report *controlpb.ReportLinksRequest) {
		editReport(report)
		report.OtherGroupsPercent = 80
	}
	require.Equal(t, []uint32{1, 2}, f.runTicks(2*time.Second, scenario))
}

func TestGroupRequestMeterExcludesTheHottestGroup(t *testing.T) {
	meter := make(groupRequestMeter)
	require.Zero(t, meter.measureOtherGroupsPercent(map[ids.GroupID]uint64{1: 5000, 2: 0, 3: 0}))
	require.EqualValues(t, 40, meter.measureOtherGroupsPercent(map[ids.GroupID]uint64{1: 5010, 2: 60, 3: 30}))
	require.Zero(t, meter.measureOtherGroupsPercent(map[ids.GroupID]uint64{1: 5010, 2: 0}), "replica 2 is new")
}
