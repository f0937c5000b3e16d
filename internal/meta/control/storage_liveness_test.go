package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const failedTransfer = 4 * time.Second

// newRackFixture returns 12 storage nodes. Node id is in the rack id % rackCount.
func newRackFixture(t *testing.T, rackCount int) *mapFixture {
	f := newMapFixture(t, 0)
	f.current.ClusterFormat = uint32(version.Format2)
	for id := 1; id <= 12; id++ {
		require.NoError(t, f.register(&controlpb.RegisterStorageRequest{
			Name: fmt.Sprint("storage", id), FailureDomain: fmt.Sprint("rack", id%rackCount), CapacityBytes: 1 << 40,
		}))
	}
	f.advanceTime(time.Second)
	return f
}

func (f *mapFixture) runTicks(duration time.Duration, unresponsive ...uint32) {
	for range duration / time.Second {
		f.advanceTime(time.Second, unresponsive...)
	}
}

func (f *mapFixture) listNodeIDs(isSelected func(*controlpb.StorageNode) bool) (selected []uint32) {
	for _, node := range f.current.StorageNodes {
		if isSelected(node) {
			selected = append(selected, node.Id)
		}
	}
	return selected
}

func (f *mapFixture) formatStorageProblems() (text string) {
	var problems problem.List
	problems.CheckStorage(f.leader.nodes.GetHealth(f.current, f.leader.getElapsed()),
		f.leader.storageFaults.Load(), f.leader.policy.getStorageTimeouts())
	for _, problem := range problems {
		text += problem.Description + " -> " + problem.Action + "\n"
	}
	return text
}

// probeScenario describes the probes of a cluster, and the diagnosis that they must get.
type probeScenario struct {
	rackCount int
	// The transfers that isAffected selects take latency, and the others 1 ms.
	isAffected func(source, target uint32) bool
	latency    time.Duration
	// editTransfer, if set, changes those transfers further.
	editTransfer func(*controlpb.TransferReport)
	// editFirstReport, if set, changes the report of node 1.
	editFirstReport func(*controlpb.StorageReport)

	expectedDown    []uint32
	expectedProblem string
}

func (f *mapFixture) reportProbes(scenario probeScenario) {
	f.editReport = func(id uint32, report *controlpb.StorageReport) {
		report.DiskLatencyNanoseconds, report.LoadBytesPerSecond = int64(time.Millisecond), 10<<20
		for _, peer := range placementtest.NewMap(f.t, f.current).ListProbePeers(ids.NodeID(id)) {
			latency := time.Millisecond
			if scenario.isAffected != nil && scenario.isAffected(id, uint32(peer.ID)) {
				latency = scenario.latency
			}
			report.Transfers = append(report.Transfers, &controlpb.TransferReport{
				PeerId: uint32(peer.ID), LatencyNanoseconds: int64(latency), HasFailed: latency == failedTransfer,
			})
			if scenario.editTransfer != nil && scenario.isAffected(id, uint32(peer.ID)) {
				scenario.editTransfer(report.Transfers[len(report.Transfers)-1])
			}
		}
		if id == 1 && scenario.editFirstReport != nil {
			scenario.editFirstReport(report)
		}
	}
}

func involvesFirstNode(source, target uint32) bool { return source == 1 || target == 1 }

func setLoad(bytesPerSecond uint64) func(*controlpb.StorageReport) {
	return func(report *controlpb.StorageReport) { report.LoadBytesPerSecond = bytesPerSecond }
}

var probeScenarios = map[string]probeScenario{
	"failed disk": {
		rackCount: 4, editFirstReport: func(report *controlpb.StorageReport) { report.DiskFault = "EIO" },
		expectedDown: []uint32{1}, expectedProblem: "impaired: storage1 (EIO)",
	},
	"slow disk": {
		rackCount: 4, editFirstReport: func(report *controlpb.StorageReport) {
			report.DiskLatencyNanoseconds, report.LoadBytesPerSecond = int64(time.Second), 2<<20
		},
		expectedDown: []uint32{1}, expectedProblem: "impaired: storage1 (a write to its disk",
	},
	"isolated node": {
		rackCount: 4, isAffected: involvesFirstNode, latency: failedTransfer,
		expectedDown: []uint32{1}, expectedProblem: "impaired: storage1 (its transfers",
	},
	"isolated node of the only domain": {
		rackCount: 1, isAffected: involvesFirstNode, latency: failedTransfer,
		expectedDown: []uint32{1}, expectedProblem: "only 1 of the 3 failure domains",
	},
	"node that cannot connect": {
		rackCount: 4, isAffected: func(source, _ uint32) bool { return source == 1 }, latency: failedTransfer,
		expectedDown: []uint32{1}, expectedProblem: "impaired: storage1 ",
	},
	"node that accepts no connection": {
		rackCount: 4, isAffected: func(_, target uint32) bool { return target == 1 }, latency: failedTransfer,
		expectedDown: []uint32{1}, expectedProblem: "impaired: storage1 ",
	},
	"isolated rack": {
		rackCount: 3, latency: failedTransfer,
		isAffected:   func(source, target uint32) bool { return (source%3 == 0) != (target%3 == 0) },
		expectedDown: []uint32{3, 6, 9, 12}, expectedProblem: "impaired: storage3 ",
	},
	"cut between two racks of three": {
		rackCount: 3, isAffected: func(source, target uint32) bool { return source%3+target%3 == 1 },
		latency:         failedTransfer,
		expectedProblem: "transfers between storage nodes fail",
	},
	"all transfers fail": {
		rackCount: 4, isAffected: func(_, _ uint32) bool { return true }, latency: failedTransfer,
		expectedProblem: "transfers between storage nodes fail",
	},
	"lossy link": {
		rackCount: 4, isAffected: involvesFirstNode, latency: time.Second, editFirstReport: setLoad(2 << 20),
		expectedDown: []uint32{1}, expectedProblem: "impaired: storage1 (its test transfers take",
	},
	"slow node that does its share": {
		rackCount: 4, isAffected: involvesFirstNode, latency: time.Second,
		expectedProblem: "slow, but stay in use: storage1 ",
	},
	"hot node that times out": {
		rackCount: 4, isAffected: involvesFirstNode, latency: failedTransfer, editFirstReport: setLoad(100 << 20),
		expectedProblem: "slow, but stay in use: storage1 ",
	},
	"distant node": {
		rackCount: 4, isAffected: involvesFirstNode, latency: 700 * time.Millisecond, editFirstReport: setLoad(0),
		editTransfer: func(report *controlpb.TransferReport) {
			report.RoundTripNanoseconds = int64(100 * time.Millisecond)
		},
	},
	"slight loss": {
		rackCount: 4, isAffected: involvesFirstNode, latency: time.Millisecond,
		editTransfer: func(report *controlpb.TransferReport) {
			report.Segments = &controlpb.SegmentCounts{SentCount: 500, LostCount: 15}
		},
		expectedProblem: "stay in use: storage1 (its links lose packets)",
	},
	"overloaded cluster": {rackCount: 4, isAffected: func(_, _ uint32) bool { return true }, latency: 3 * time.Second},
}

func TestProbesTakeOutOnlyTheImpairedNodes(t *testing.T) {
	for name, scenario := range probeScenarios {
		t.Run(name, func(t *testing.T) {
			f := newRackFixture(t, scenario.rackCount)
			f.reportProbes(scenario)
			f.runTicks(10 * time.Second)
			require.Equal(t, scenario.expectedDown, f.listNodeIDs((*controlpb.StorageNode).GetDown))
			require.Empty(t, f.listNodeIDs((*controlpb.StorageNode).GetOut))
			require.Contains(t, f.formatStorageProblems(), scenario.expectedProblem)

			f.runTicks(time.Minute)
			require.Equal(t, scenario.expectedDown, f.listNodeIDs((*controlpb.StorageNode).GetOut))

			f.reportProbes(probeScenario{})
			f.runTicks(nodehealth.RecoveryDelay - time.Second)
			require.Equal(t, scenario.expectedDown, f.listNodeIDs((*controlpb.StorageNode).GetDown))
			f.runTicks(2 * time.Second)
			require.Len(t, f.listNodeIDs((*controlpb.StorageNode).HasWeight), 12)
			require.Empty(t, f.listNodeIDs((*controlpb.StorageNode).GetDown))
		})
	}
}

func TestBriefProbeFailuresChangeNoMap(t *testing.T) {
	f := newRackFixture(t, 4)
	initialVersion := f.current.Version
	for range 5 {
		f.reportProbes(probeScenarios["isolated node"])
		f.runTicks(nodehealth.FaultConfirmationDelay - time.Second)
		require.Empty(t, f.formatStorageProblems())
		f.reportProbes(probeScenario{})
		f.runTicks(time.Second)
	}
	require.Equal(t, initialVersion, f.current.Version)
}

func TestNodeThatKeepsRestartingGoesOut(t *testing.T) {
	f := newRackFixture(t, 4)
	for range 25 {
		require.NoError(t, f.register(&controlpb.RegisterStorageRequest{Name: "storage1", CapacityBytes: 1 << 40}))
		f.leader.nodes.RecordStart(1, false, f.leader.getElapsed())
		f.runTicks(7*time.Second, 1)
	}
	require.Equal(t, []uint32{1}, f.listNodeIDs((*controlpb.StorageNode).GetOut))
	require.Contains(t, f.formatStorageProblems(), "storage1 (its process keeps restarting)")
	f.runTicks(nodehealth.MaxRestartGap + nodehealth.RecoveryDelay)
	require.Len(t, f.listNodeIDs((*controlpb.StorageNode).HasWeight), 12)
}

func TestDiskChangesAreNoRestartLoop(t *testing.T) {
	f := newRackFixture(t, 4)
	for range 25 {
		f.leader.nodes.RecordStart(1, true, f.leader.getElapsed())
		f.runTicks(7 * time.Second)
	}
	require.Empty(t, f.formatStorageProblems())
	require.Len(t, f.listNodeIDs((*controlpb.StorageNode).HasWeight), 12)
}

func TestNewLeaderKeepsAnImpairment(t *testing.T) {
	f := newRackFixture(t, 4)
	f.reportProbes(probeScenarios["isolated node"])
	f.runTicks(70 * time.Second)
	initialVersion := f.current.Version
	f.leader = newMapFixture(t, 0).leader
	f.runTicks(time.Minute)
	require.Equal(t, initialVersion, f.current.Version)
}

func TestRepairWaitsOnlyForAnOutageThatWouldFillTheCluster(t *testing.T) {
	for name, scenario := range map[string]struct {
		rackCount    int
		usedPercent  uint64
		unresponsive []uint32
		isDeferred   bool
	}{
		"rack of a full cluster":        {4, 70, []uint32{1, 5, 9}, true},
		"rack of a cluster with space":  {4, 50, []uint32{1, 5, 9}, false},
		"third of the nodes":            {12, 70, []uint32{1, 2, 3, 4}, true},
		"half of one rack of three":     {3, 50, []uint32{1, 4}, true},
		"single node of a full cluster": {4, 80, []uint32{1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRackFixture(t, scenario.rackCount)
			f.editReport = func(_ uint32, report *controlpb.StorageReport) {
				report.UsedBytes, report.AvailableBytes = scenario.usedPercent<<30, (100-scenario.usedPercent)<<30
			}
			f.runTicks(62*time.Second, scenario.unresponsive...)
			if scenario.isDeferred {
				f.runTicks(8*time.Minute, scenario.unresponsive...)
				require.Equal(t, scenario.unresponsive, f.listNodeIDs((*controlpb.StorageNode).GetIsOutDeferred))
				require.False(t, slices.ContainsFunc(f.current.StorageNodes, (*controlpb.StorageNode).GetOut))
				require.Contains(t, f.formatStorageProblems(), "down for 10m0s")
				f.runTicks(time.Minute, scenario.unresponsive...)
			}
			require.Equal(t, scenario.unresponsive, f.listNodeIDs((*controlpb.StorageNode).GetOut))
			require.Empty(t, f.listNodeIDs((*controlpb.StorageNode).GetIsOutDeferred))
		})
	}
}

func TestNodeThatIsOutIsRemovedOnlyAfterACompleteAudit(t *testing.T) {
	for name, editReport := range map[string]func(uint32, *controlpb.StorageReport){
		"old audit":      func(_ uint32, report *controlpb.StorageReport) { report.AuditedVersion = 1 },
		"missing block":  func(_ uint32, report *controlpb.StorageReport) { report.RequestedBlockCount = 1 },
		"degraded block": func(_ uint32, report *controlpb.StorageReport) { report.DegradedBlockCount = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newRackFixture(t, 4)
			f.editReport = editReport
			f.runTicks(70*time.Second, 1, 2, 3)
			require.NoError(t, f.setState(1, controlpb.NodeState_NODE_STATE_DRAINING, false))
			require.ErrorContains(t, f.setState(1, controlpb.NodeState_NODE_STATE_REMOVED, false), "last copy")
			require.Contains(t, f.formatStorageProblems(), "keep their disks")
			require.NotContains(t, f.formatStorageProblems(), "node remove")

			f.editReport = nil
			f.runTicks(time.Second, 1, 2, 3)
			require.Contains(t, f.formatStorageProblems(), "node remove")
			require.NoError(t, f.setState(1, controlpb.NodeState_NODE_STATE_REMOVED, false))
		})
	}
}

func TestDrainingNodeThatReturnsHandsOverItsBlocksBeforeRemoval(t *testing.T) {
	f := newRackFixture(t, 4)
	f.runTicks(70*time.Second, 1)
	require.NoError(t, f.setState(1, controlpb.NodeState_NODE_STATE_DRAINING, false))
	f.editReport = func(_ uint32, report *controlpb.StorageReport) { report.CleanVersion = 0 }
	f.runTicks(2 * time.Second)
	require.ErrorContains(t, f.setState(1, controlpb.NodeState_NODE_STATE_REMOVED, false), "still holds data")
}

func TestOnlyAReplacementDiskTakesOverAName(t *testing.T) {
	f := newRackFixture(t, 4)
	registerDisk := func(diskID, address, mountPoint string) error {
		return f.register(&controlpb.RegisterStorageRequest{
			Name: "host", Address: address, DiskId: diskID, DataDirectory: "/srv/disk/vulcan", MountPoint: mountPoint,
		})
	}
	require.NoError(t, registerDisk("first", "host:1", "/srv/disk"))
	require.ErrorContains(t, registerDisk("second", "host:2", "/srv/disk"), "unique --name")
	require.ErrorContains(t, registerDisk("root", "host:1", "/"), "not mounted at /srv/disk")
	require.NoError(t, registerDisk("first", "moved:1", "/srv/disk"))
	require.NoError(t, registerDisk("replacement", "moved:1", "/srv/disk"))

	f.runTicks(70*time.Second, 13)
	require.ErrorContains(t, registerDisk("root", "moved:1", "/"), "not mounted")
	require.NoError(t, registerDisk("other machine", "other:1", "/srv/disk"))
}

func TestSweepIsCountedOnceDespiteReorderedHeartbeats(t *testing.T) {
	nodes := newRackFixture(t, 4).leader.nodes
	for _, epoch := range []uint64{0, 1, 0, 1} {
		nodes.RecordStorage(1, &controlpb.StorageReport{SweptEpoch: epoch, SweptBlockCount: 10 * epoch}, 0)
	}
	blockCount, _ := nodes.GetSweptTotals()
	require.EqualValues(t, 10, blockCount)
}
