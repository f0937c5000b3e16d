package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestRequestedBlocksAreAProblemUnlessTheyAreHandoffs(t *testing.T) {
	f := newRackFixture(t, 4)
	formatProblems := func(handoffCount uint64) string {
		f.editReport = func(_ uint32, report *controlpb.StorageReport) {
			report.RequestedBlockCount, report.HandoffBlockCount = 100, handoffCount
		}
		f.runTicks(time.Second)
		return f.formatStorageProblems()
	}
	require.Empty(t, formatProblems(100))
	require.Contains(t, formatProblems(99), "requested 12 blocks")
}

func TestStatusWaitsOnlyForTheSpreadOfEarlierFallbackWrites(t *testing.T) {
	f := newRackFixture(t, 4)
	reportWrites := func(writeCount, spreadCount uint64) nodehealth.Snapshot {
		f.editReport = func(id uint32, report *controlpb.StorageReport) {
			if id == 1 {
				report.FallbackWriteCount, report.SpreadWriteCount = writeCount, spreadCount
			}
		}
		f.runTicks(time.Second)
		return f.leader.nodes.GetHealth(f.current, f.leader.getElapsed())
	}
	earlier := reportWrites(10, 4)
	require.Len(t, reportWrites(20, 9).ListUnspreadNodes(earlier), 1)
	require.Empty(t, reportWrites(30, 10).ListUnspreadNodes(earlier))
	require.Empty(t, reportWrites(0, 0).ListUnspreadNodes(earlier), "the node has restarted")
}

func TestFragmentsThatWaitForSpaceAreNoRepairInProgress(t *testing.T) {
	f := newRackFixture(t, 4)
	formatProblems := func(settledVersion uint64) string {
		f.editReport = func(_ uint32, report *controlpb.StorageReport) {
			report.CleanVersion, report.SettledVersion = 0, settledVersion
		}
		f.runTicks(time.Second)
		return f.formatStorageProblems()
	}
	require.Contains(t, formatProblems(f.current.RepairVersion-1), "repair is in progress")
	problems := formatProblems(f.current.RepairVersion)
	require.NotContains(t, problems, "repair is in progress")
	require.Contains(t, problems, "keep fragments for full nodes")
}
