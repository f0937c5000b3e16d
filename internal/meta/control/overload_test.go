package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// These tests model the reports of a full-size cluster under overload.
const fullMetadataCount, fullStorageCount = 30, 600

func newFullSizeLinkFixture() *linkFixture {
	f := newLinkFixture(fullMetadataCount)
	f.clientCount = nodehealth.FullObserverCount
	return f
}

// selectRandomLinks selects each link with the given probability, and always the same for one seed.
func selectRandomLinks(seed uint64, probability float64) func(source, target uint32) bool {
	return func(source, target uint32) bool {
		return source != target && rand.New(rand.NewPCG(seed, uint64(source<<16|target))).Float64() < probability
	}
}

func TestUniformCongestionImpairsNoMetadataNode(t *testing.T) {
	for name, editLink := range map[string]func(*controlpb.LinkReport){
		"loss": losePackets, "delay": setLatency(40 * time.Millisecond),
	} {
		for _, probability := range []float64{0.001, 0.01, 0.05, 0.2, 0.5} {
			t.Run(fmt.Sprint(name, probability), func(t *testing.T) {
				t.Parallel()
				f := newFullSizeLinkFixture()
				for seed := range uint64(12) {
					scenario := linkScenario{isAffected: selectRandomLinks(seed, probability), editLink: editLink}
					require.Empty(t, f.runTicks(8*time.Second, scenario))
				}
			})
		}
	}
}

func TestFaultyMetadataNodeIsFoundDuringCongestion(t *testing.T) {
	for _, editLink := range []func(*controlpb.LinkReport){losePackets, setLatency(40 * time.Millisecond)} {
		isAffected := func(source, target uint32) bool {
			return selectRandomLinks(1, 0.05)(source, target) || selectLinksOf(7)(source, target)
		}
		scenario := linkScenario{isAffected: isAffected, editLink: editLink}
		require.Equal(t, []uint32{7}, newFullSizeLinkFixture().runTicks(2*nodehealth.NodeConfirmationDelay, scenario))
	}
}

func TestOneLossyLinkCountsOnlyIfItPersists(t *testing.T) {
	f := newFullSizeLinkFixture()
	scenario := linkScenario{editLink: losePackets, isAffected: func(source, target uint32) bool {
		return source+target == 3
	}}
	require.Empty(t, f.runTicks(15*time.Second, scenario))
	require.Equal(t, []uint32{2}, f.runTicks(10*time.Second, scenario))
}

func TestSaturatedMetadataNodeIsImpairedOnlyOnceItsCallsStop(t *testing.T) {
	f := newFullSizeLinkFixture()
	scenario := linkScenario{isAffected: selectLinksOf(2), editLink: failLink, callRates: map[uint32]int64{2: 30000}}
	require.Empty(t, f.runTicks(10*time.Second, scenario))
	scenario.editLink = losePackets
	require.Empty(t, f.runTicks(25*time.Second, scenario))
	require.Contains(t, f.formatProblems(), "lose packets under a high load: meta2")

	// A probe reports a failure 2.5 s after the cut that stops the calls.
	require.Empty(t, f.runTicks(2500*time.Millisecond, linkScenario{}))
	scenario.editLink, scenario.callRates = failLink, nil
	require.Equal(t, []uint32{2}, f.runTicks(4*time.Second, scenario))
}

// storageOverload models 600 storage nodes that each probe their six neighbours in a ring.
type storageOverload struct {
	records nodehealth.FaultRecords
	now     time.Duration
}

// storagePhase has the state of the outlier, which is node 1, and of the other nodes.
type storagePhase struct {
	isCongested             bool
	outlierLatency          time.Duration
	outlierLoad, medianLoad uint64
}

// runPhase reports whether any node was impaired during the phase.
func (o *storageOverload) runPhase(duration time.Duration, phase storagePhase) (wasImpaired bool) {
	var storage []nodehealth.StorageNode
	for index := range uint32(fullStorageCount) {
		id, report := index+1, &controlpb.StorageReport{LoadBytesPerSecond: phase.medianLoad}
		for _, offset := range []uint32{1, 2, 3, fullStorageCount - 1, fullStorageCount - 2, fullStorageCount - 3} {
			peerID, latency := (index+offset)%fullStorageCount+1, 20*time.Millisecond
			if slices.Contains([]uint32{id, peerID}, 1) {
				latency = max(latency, phase.outlierLatency)
			} else if phase.isCongested && selectRandomLinks(uint64(o.now), 0.2)(id, peerID) {
				latency = time.Second
			}
			report.Transfers = append(report.Transfers, &controlpb.TransferReport{
				PeerId: peerID, LatencyNanoseconds: int64(latency), HasFailed: latency == failedTransfer,
			})
		}
		node := &controlpb.StorageNode{Id: id}
		storage = append(storage, nodehealth.StorageNode{Node: node, Report: report, HasHeartbeat: true, IsUp: true})
	}
	storage[0].Report.LoadBytesPerSecond = phase.outlierLoad
	for range duration / time.Second {
		o.now += time.Second
		o.records = o.records.TrackFaults(storage, o.now)
		for _, record := range o.records {
			wasImpaired = wasImpaired || record.IsConfirmedImpairment()
		}
	}
	return wasImpaired
}

func TestCongestionImpairsNoStorageNodeThatDoesItsShare(t *testing.T) {
	var o storageOverload
	require.False(t, o.runPhase(time.Minute, storagePhase{true, failedTransfer, 8 << 20, 10 << 20}))
	require.False(t, o.runPhase(8*time.Second, storagePhase{outlierLatency: failedTransfer}),
		"the results of the probes outlast the load")
}

func TestStalledStorageNodeIsNamedAndThenImpairedDuringCongestion(t *testing.T) {
	for _, latency := range []time.Duration{3 * time.Second, failedTransfer} {
		var o storageOverload
		stalled := storagePhase{true, latency, 0, 10 << 20}
		require.False(t, o.runPhase(nodehealth.FaultConfirmationDelay+time.Second, stalled))
		record := o.records[nodehealth.FaultSubject{NodeID: 1}]
		require.True(t, record.HasLasted(record.FirstSeen), "status names the node")
		require.False(t, o.runPhase(5*time.Second, stalled))
		require.True(t, o.runPhase(10*time.Second, stalled))
	}
}
