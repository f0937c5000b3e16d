package control

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// In a linkFixture, the observers from firstClient on are clients.
const firstClient = 100

// linkScenario edits the reports of a healthy cluster. Node 1 leads the control group.
type linkScenario struct {
	nodeCount int
	// editLink is applied to the links that isAffected selects.
	isAffected            func(source, target uint32) bool
	editLink              func(*controlpb.LinkReport)
	stoppedID, slowDiskID uint32
	callRates             map[uint32]int64
	// editReport, if not nil, is applied last.
	editReport func(*controlpb.ReportLinksRequest)

	expectedImpaired []uint32
	expectedProblem  string
}

type linkFixture struct {
	*leader
	current     *controlpb.ClusterMap
	clientCount uint32
}

func newLinkFixture(nodeCount int) *linkFixture {
	layout := controlpb.NewMetadataLayout(make([]string, nodeCount), 4*nodeCount, 3)
	for _, node := range layout.Nodes {
		node.Name = fmt.Sprint("meta", node.Id)
	}
	l := &leader{links: nodehealth.NewLinkMonitor(), logger: slog.New(slog.DiscardHandler)}
	return &linkFixture{l, &controlpb.ClusterMap{Version: 1, Metadata: layout}, 4}
}

func (f *linkFixture) sendReport(source uint32, scenario linkScenario) {
	report, key := &controlpb.ReportLinksRequest{}, nodehealth.ObserverKey{ClientName: fmt.Sprint("mount", source)}
	if source < firstClient {
		report.NodeId, report.DiskLatencyNanoseconds = source, int64(time.Millisecond)
		key = nodehealth.ObserverKey{NodeID: source}
	}
	report.CallsPerSecond = scenario.callRates[source]
	if source == scenario.slowDiskID {
		report.DiskLatencyNanoseconds = int64(100 * time.Millisecond)
	}
	for _, node := range f.current.Metadata.Nodes {
		link := &controlpb.LinkReport{NodeId: node.Id, HasFailed: node.Id == scenario.stoppedID}
		if setLatency(time.Millisecond)(link); scenario.isAffected != nil && scenario.isAffected(source, node.Id) {
			scenario.editLink(link)
		}
		report.Links = append(report.Links, link)
	}
	if scenario.editReport != nil {
		scenario.editReport(report)
	}
	if source != scenario.stoppedID {
		f.links.RecordReport(key, report)
	}
}

// runTicks returns the nodes that the map then marks as impaired.
func (f *linkFixture) runTicks(duration time.Duration, scenario linkScenario) (impaired []uint32) {
	for range duration / tickInterval {
		for _, node := range f.current.Metadata.Nodes {
			f.sendReport(node.Id, scenario)
		}
		for index := range f.clientCount {
			f.sendReport(firstClient+index, scenario)
		}
		f.links.Update(f.current, 1, nil)
		editor := membership.NewEditor(f.current)
		if f.reconcileMetadataImpairments(editor); editor.IsChanged {
			f.current = editor.Next
		}
	}
	for _, node := range f.current.Metadata.Nodes {
		if node.Impairment != "" {
			impaired = append(impaired, node.Id)
		}
	}
	return impaired
}

func (f *linkFixture) formatProblems() (text string) {
	var problems problem.List
	current := nodehealth.Snapshot{ClusterMap: f.current, IsMetadataUp: make([]bool, len(f.current.Metadata.Nodes))}
	problems.CheckLinks(current, f.links.GetDiagnosis())
	for _, problem := range problems {
		text += problem.Description + "\n"
	}
	return text
}

func failLink(link *controlpb.LinkReport) { link.HasFailed = true }

func losePackets(link *controlpb.LinkReport) {
	link.Segments = &controlpb.SegmentCounts{SentCount: 1000, LostCount: 30}
}

func setLatency(latency time.Duration) func(*controlpb.LinkReport) {
	return func(link *controlpb.LinkReport) {
		link.MinLatencyNanoseconds, link.MeanLatencyNanoseconds = int64(latency), int64(latency)
	}
}

func selectLinksOf(observers ...uint32) func(source, target uint32) bool {
	return func(source, target uint32) bool {
		return source != target && (slices.Contains(observers, source) || slices.Contains(observers, target))
	}
}

var linkScenarios = map[string]linkScenario{
	"cut from clients": {
		nodeCount: 3, editLink: failLink, expectedImpaired: []uint32{1}, expectedProblem: "meta1 (test transfers",
		isAffected: func(source, target uint32) bool { return source >= firstClient && target == 1 },
	},
	"cut from one client": {
		nodeCount: 3, editLink: failLink, expectedProblem: "fail: mount100 (to meta1)",
		isAffected: func(source, target uint32) bool { return source == firstClient && target == 1 },
	},
	"cut from the control leader": {
		nodeCount: 3, editLink: failLink, expectedImpaired: []uint32{2}, expectedProblem: "meta2 (its link to meta1",
		isAffected: func(source, target uint32) bool { return source+target == 3 },
	},
	"delayed node": {
		nodeCount: 12, isAffected: selectLinksOf(5), editLink: setLatency(42 * time.Millisecond),
		expectedImpaired: []uint32{5}, expectedProblem: "distant or impaired",
	},
	"loss that only the sender sees": {
		nodeCount: 3, editLink: losePackets, expectedImpaired: []uint32{2}, expectedProblem: "meta2 (its links lose",
		isAffected: func(source, _ uint32) bool { return source == 2 },
	},
	"most nodes": {
		nodeCount: 5, editLink: failLink, isAffected: selectLinksOf(2, 3, 4),
		expectedImpaired: []uint32{2, 3}, expectedProblem: "are impaired",
	},
	"two delayed clients": {
		nodeCount: 3, isAffected: selectLinksOf(100, 101), editLink: setLatency(time.Second),
		expectedProblem: "mount100 (to meta1, meta2, meta3), mount101",
	},
	"slow disk":    {nodeCount: 3, slowDiskID: 3, expectedImpaired: []uint32{3}, expectedProblem: "meta3 (its disk"},
	"stopped node": {nodeCount: 3, stoppedID: 2},
	"overloaded node": {
		nodeCount: 3, editLink: setLatency(time.Second), isAffected: func(_, target uint32) bool { return target == 2 },
		callRates: map[uint32]int64{1: 100, 2: 300, 3: 100},
	},
	"delayed node with a high call rate": {
		nodeCount: 3, isAffected: selectLinksOf(2), editLink: setLatency(200 * time.Millisecond),
		callRates: map[uint32]int64{1: 2300, 2: 7000, 3: 2300},
	},
	"delayed node with a typical call rate": {
		nodeCount: 3, isAffected: selectLinksOf(2), editLink: setLatency(200 * time.Millisecond),
		callRates:        map[uint32]int64{1: 5000, 2: 7000, 3: 5000},
		expectedImpaired: []uint32{2}, expectedProblem: "distant or impaired",
	},
	"unreachable node with a high call rate": {
		nodeCount: 3, isAffected: selectLinksOf(2), editLink: failLink, callRates: map[uint32]int64{2: 7000},
		expectedImpaired: []uint32{2}, expectedProblem: "are impaired",
	},
	"slow network": {
		nodeCount: 3, editLink: setLatency(time.Second),
		isAffected: func(source, target uint32) bool { return source != target },
	},
	"congested network": {
		nodeCount: 3, editLink: losePackets, expectedProblem: "links from clients are slow or lose",
		isAffected: func(source, target uint32) bool { return source != target },
	},
}

func TestLinkReportsMarkOnlyTheImpairedNodes(t *testing.T) {
	for name, scenario := range linkScenarios {
		t.Run(name, func(t *testing.T) {
			f := newLinkFixture(scenario.nodeCount)
			require.Empty(t, f.runTicks(time.Second, scenario), "a brief fault")
			require.Equal(t, scenario.expectedImpaired, f.runTicks(time.Minute, scenario))
			require.LessOrEqual(t, f.current.Version, uint64(2))
			require.Contains(t, f.formatProblems(), scenario.expectedProblem)
			require.Equal(t, scenario.expectedProblem == "", f.formatProblems() == "")

			require.Equal(t, scenario.expectedImpaired,
				f.runTicks(nodehealth.RecoveryDelay-time.Second, linkScenario{}))
			require.Empty(t, f.runTicks(2*time.Second, linkScenario{}))
			require.Empty(t, f.formatProblems())
		})
	}
}

func TestEachRecurrenceDoublesTheRecoveryDelay(t *testing.T) {
	f := newLinkFixture(3)
	for recurrenceCount := range 3 {
		require.NotEmpty(t, f.runTicks(5*time.Second, linkScenarios["slow disk"]))
		require.NotEmpty(t, f.runTicks(nodehealth.RecoveryDelay<<recurrenceCount-time.Second, linkScenario{}))
		require.Empty(t, f.runTicks(2*time.Second, linkScenario{}))
	}
}

func TestAnotherNodeNamesAClientThatCannotReachTheControlLeader(t *testing.T) {
	f := newLinkFixture(3)
	report := &controlpb.ReportLinksRequest{NodeId: 2, CutClients: []string{"mount100 (to meta1)"}}
	f.links.RecordReport(nodehealth.ObserverKey{NodeID: 2}, report)
	f.links.Update(f.current, 1, nil)
	require.Contains(t, f.formatProblems(), "fail: mount100 (to meta1)")
	require.Empty(t, f.links.GetDiagnosis().CutClients, "a relayed fault must not circulate")
}

func TestIntermittentlySlowClientIsNamed(t *testing.T) {
	f := newLinkFixture(3)
	for range 3 {
		require.Empty(t, f.formatProblems())
		f.runTicks(3*time.Second, linkScenario{})
		f.runTicks(3*time.Second, linkScenarios["two delayed clients"])
	}
	require.Contains(t, f.formatProblems(), "mount100")
}

func TestCallRateExplainsLatencyForBusyRetention(t *testing.T) {
	f, scenario := newLinkFixture(3), linkScenarios["delayed node with a high call rate"]
	require.Empty(t, f.runTicks(5*time.Second, scenario))
	scenario.callRates = nil
	require.Empty(t, f.runTicks(nodehealth.BusyRetention, scenario))
	require.Equal(t, []uint32{2}, f.runTicks(2*nodehealth.NodeConfirmationDelay, scenario))
}

func TestRateMeterDividesByElapsedTime(t *testing.T) {
	var meter rateMeter
	start := time.Now()
	require.Zero(t, meter.measureRate(500, start))
	require.Equal(t, int64(1000), meter.measureRate(2500, start.Add(2*time.Second)))
}
