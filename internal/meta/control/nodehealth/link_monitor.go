package nodehealth

import (
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/linkprobe"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// FullObserverCount clients probe every metadata node, whatever the size of the cluster.
	FullObserverCount = 16
	// maxObserverCount bounds the stored reports.
	maxObserverCount = 100_000
	// A report is used for reportLifetime, or for backgroundReportLifetime if it is not a full observer's.
	reportLifetime           = 1500 * time.Millisecond
	backgroundReportLifetime = 5 * time.Second
	// NodeConfirmationDelay and clientConfirmationDelay are how long a fault must be present,
	// in addition to the window of the probes.
	NodeConfirmationDelay   = 1500 * time.Millisecond
	clientConfirmationDelay = 6 * time.Second
	// A client's saturated link is slow only at times. So a gap does not restart the
	// confirmation, but deducts 1/clientGapDivisor of its length.
	clientGapDivisor = 4
	// A fault that shows only under load vanishes with the leaderships. So each impairment within
	// recurrenceInterval of the previous one doubles RecoveryDelay, up to maxRecurrenceCount times.
	recurrenceInterval = 10 * time.Minute
	maxRecurrenceCount = 5
)

// LinkMonitor collects the reports of links, and damps the faults that they show. Every
// metadata node has one, because the control leader itself may be the node that is cut off.
// Its clock counts calls of Update, so that a pause of the process confirms no fault.
type LinkMonitor struct {
	diagnosis watch.Value[LinkDiagnosis]

	// mu guards the remaining fields.
	mu      sync.Mutex
	now     time.Duration
	reports map[ObserverKey]received[*controlpb.ReportLinksRequest]
	// fullObserverRanks are the lowest ranks of the clients in reports, in ascending order.
	fullObserverRanks []uint32
	nodes             map[uint32]*nodeHistory
	// clientFaultDurations has the time for which each client has had a fault, less the deductions for gaps.
	clientFaultDurations map[string]time.Duration
	// linkConditionTimes has the start of each present condition.
	linkConditionTimes map[linkCondition]time.Duration
}

// ObserverKey has one of its fields set.
type ObserverKey struct {
	NodeID     uint32
	ClientName string
}

// getFullObserverRank spreads the full observers over racks, and is the same on all nodes.
func (k ObserverKey) getFullObserverRank() uint32 { return crc32.ChecksumIEEE([]byte(k.ClientName)) }

type nodeHistory struct {
	// The node is in the sets of loadEvidence until these times.
	busyUntil, reachableUntil time.Duration
	// These are the last times at which the node had no fault, had one or was down, and was impaired in the map.
	faultFreeAt, unhealthyAt, impairedAt time.Duration
	recurrenceCount                      int
	slowness                             slownessHistory
}

// LinkDiagnosis is immutable.
type LinkDiagnosis struct {
	// Impairments has the nodes that the map should mark. RecoveringIDs are those without a present fault.
	Impairments               map[uint32]MetadataFault
	RunningIDs, RecoveringIDs []uint32
	// SlowIDs should get no further leadership. OverloadedIDs are those of them whose load is the cause.
	SlowIDs, OverloadedIDs []uint32
	// These are sorted descriptions.
	CutClients, SlowClients, FailedStorageLinks, LossyBusyNodes []string
	// RelayedCutClients are the CutClients of the healthy nodes, whose reports may not reach this one.
	RelayedCutClients []string
}

// NewLinkMonitor returns a monitor without reports.
func NewLinkMonitor() *LinkMonitor {
	return &LinkMonitor{
		reports: make(map[ObserverKey]received[*controlpb.ReportLinksRequest]), nodes: make(map[uint32]*nodeHistory),
	}
}

// GetDiagnosis returns the result of the last Update.
func (m *LinkMonitor) GetDiagnosis() LinkDiagnosis { return m.diagnosis.Load() }

// RecordReport reports whether the sender should keep probing all nodes.
func (m *LinkMonitor) RecordReport(key ObserverKey, report *controlpb.ReportLinksRequest) (isFullObserver bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	previous, isKnown := m.reports[key]
	if !isKnown && key.NodeID == 0 && len(m.reports) >= maxObserverCount {
		return false
	}
	// The first report of a command has no results, and must not replace those of a mount on its machine.
	if len(report.Links) > 0 || !isKnown || m.now-previous.at > backgroundReportLifetime {
		m.reports[key] = received[*controlpb.ReportLinksRequest]{
			report: report, at: m.now,
		}
	}
	return key.NodeID != 0 || m.admitFullObserverLocked(key.getFullObserverRank())
}

func (m *LinkMonitor) admitFullObserverLocked(rank uint32) (isAdmitted bool) {
	index, isFound := slices.BinarySearch(m.fullObserverRanks, rank)
	if !isFound && index < FullObserverCount {
		kept := m.fullObserverRanks[:min(len(m.fullObserverRanks), FullObserverCount-1)]
		m.fullObserverRanks = slices.Insert(kept, index, rank)
	}
	return index < FullObserverCount
}

// Update advances the clock by TickInterval and publishes a diagnosis.
func (m *LinkMonitor) Update(
	clusterMap *controlpb.ClusterMap, controlLeaderID uint32, leaderIDs []uint32,
) LinkDiagnosis {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now += TickInterval
	m.selectFullObserversLocked()
	evidence := m.collectLoadEvidenceLocked()
	analysis := newLinkAnalysis(clusterMap.Metadata, m.listObservationsLocked(), leaderIDs, evidence)
	faults := analysis.findFaults(controlLeaderID)
	slow := m.findSlowNodesLocked(analysis)
	diagnosis := m.diagnoseNodesLocked(analysis, append(faults, slow.faults...))
	diagnosis.SlowIDs, diagnosis.OverloadedIDs = slow.slowIDs, slow.overloadedIDs
	diagnosis.CutClients, diagnosis.SlowClients = m.confirmClientFaultsLocked(analysis.findClientFaults())
	diagnosis.FailedStorageLinks = listFailedStorageLinks(clusterMap, analysis.clients)
	diagnosis.LossyBusyNodes = analysis.listLossyBusyNodes()
	for _, id := range analysis.healthyNodeIDs {
		diagnosis.RelayedCutClients = append(diagnosis.RelayedCutClients, analysis.nodeReports[id].GetCutClients()...)
	}
	m.diagnosis.Store(diagnosis)
	return diagnosis
}

// selectFullObserversLocked also forgets the observers that have stopped.
func (m *LinkMonitor) selectFullObserversLocked() {
	m.fullObserverRanks = nil
	for key, last := range m.reports {
		age, wasFullObserver := m.now-last.at, len(last.report.Links) > 1
		if age > 2*linkprobe.MaxReportInterval || wasFullObserver && age > backgroundReportLifetime {
			delete(m.reports, key)
		} else if key.NodeID == 0 {
			m.admitFullObserverLocked(key.getFullObserverRank())
		}
	}
}

func (m *LinkMonitor) listObservationsLocked() (observations []observation) {
	for key, last := range m.reports {
		lifetime := reportLifetime
		if key.NodeID == 0 && len(last.report.Links) <= 1 {
			lifetime = backgroundReportLifetime
		}
		if m.now-last.at <= lifetime {
			observations = append(observations, observation{last.report, key.ClientName})
		}
	}
	return observations
}

// diagnoseNodesLocked marks at most a minority: if more nodes look bad, the cause is elsewhere.
func (m *LinkMonitor) diagnoseNodesLocked(analysis *linkAnalysis, faults []MetadataFault) LinkDiagnosis {
	diagnosis := LinkDiagnosis{Impairments: make(map[uint32]MetadataFault), RunningIDs: analysis.runningIDs}
	var marked, unmarked, recovering []MetadataFault
	nodeCount := 0
	for _, node := range analysis.layout.Nodes {
		if node.State == stateRemoved {
			continue
		}
		nodeCount++
		index := slices.IndexFunc(faults, func(fault MetadataFault) bool { return fault.NodeID == node.Id })
		history := m.getHistoryLocked(node.Id)
		history.recordState(m.now, index >= 0, slices.Contains(analysis.runningIDs, node.Id), node.Impairment != "")
		switch {
		case node.Impairment == "":
			if m.now-history.faultFreeAt > NodeConfirmationDelay || index >= 0 && faults[index].IsSlowness {
				unmarked = append(unmarked, faults[index])
			}
		case index >= 0:
			marked = append(marked, faults[index])
		case m.now-history.unhealthyAt < RecoveryDelay<<history.recurrenceCount,
			m.now-history.unhealthyAt < MinSlownessRecoveryDelay && isImpairedForSlowness(node):
			recovering = append(recovering, MetadataFault{NodeID: node.Id, Reason: node.Impairment})
			diagnosis.RecoveringIDs = append(diagnosis.RecoveringIDs, node.Id)
		}
	}
	candidates := slices.Concat(marked, unmarked, recovering)
	for _, fault := range candidates[:min(len(candidates), (nodeCount-1)/2)] {
		diagnosis.Impairments[fault.NodeID] = fault
	}
	return diagnosis
}

func (m *LinkMonitor) getHistoryLocked(id uint32) *nodeHistory {
	if m.nodes[id] == nil {
		m.nodes[id] = &nodeHistory{faultFreeAt: m.now, unhealthyAt: m.now}
	}
	return m.nodes[id]
}

func (h *nodeHistory) recordState(now time.Duration, hasFault, isRunning, isImpaired bool) {
	if !hasFault {
		h.faultFreeAt = now
	}
	if hasFault || !isRunning {
		h.unhealthyAt = now
	}
	if !isImpaired {
		return
	}
	if gap := now - h.impairedAt; h.impairedAt == 0 || gap > recurrenceInterval {
		h.recurrenceCount = 0
	} else if gap > TickInterval {
		h.recurrenceCount = min(h.recurrenceCount+1, maxRecurrenceCount)
	}
	h.impairedAt = now
}

func (m *LinkMonitor) confirmClientFaultsLocked(faults map[string]clientFault) (cut, slow []string) {
	durations := make(map[string]time.Duration)
	for name, duration := range m.clientFaultDurations {
		if duration -= TickInterval / clientGapDivisor; duration > 0 {
			durations[name] = duration
		}
	}
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		durations[name] = min(m.clientFaultDurations[name]+TickInterval, 2*clientConfirmationDelay)
		switch label := name + " (to " + strings.Join(faults[name].nodeNames, ", ") + ")"; {
		case durations[name] <= clientConfirmationDelay:
		case faults[name].state == linkFailed:
			cut = append(cut, label)
		default:
			slow = append(slow, label)
		}
	}
	m.clientFaultDurations = durations
	return cut, slow
}

func listFailedStorageLinks(clusterMap *controlpb.ClusterMap, clients []observation) (descriptions []string) {
	for _, client := range clients {
		for _, id := range client.UnreachableStorageIds {
			if id >= 1 && int(id) <= len(clusterMap.StorageNodes) && !clusterMap.StorageNodes[id-1].Down {
				descriptions = append(descriptions, clusterMap.StorageNodes[id-1].Name+" from "+client.clientName)
			}
		}
	}
	slices.Sort(descriptions)
	return descriptions
}
