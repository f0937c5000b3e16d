package nodehealth

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/linkprobe"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// A node that runs in bursts, or whose calls queue, passes some probes at full speed. This file therefore compares
// the mean latency of each metadata node with that of the median node, so equally slow nodes have no fault.
//
// If its machine is the cause, a slow node is impaired. If one hot shard is, that would make the next leader slow too.
// Such a node is overloaded: the shard stays, and the planner moves the others.
const (
	// A node is slow if its median latency exceeds slowNodeMargin plus slowNodeFactor times the upper quartile of
	// the median node. Congestion that delays half of all links raises that quartile.
	slowNodeFactor = 2
	slowNodeMargin = 15 * time.Millisecond
	// A node is starved if it cannot run for minStarvedPercent more of the time than the median node.
	minStarvedPercent = 25
	// A shard is hot above busyRateFactor times the median node's call rate plus hotRateMargin, and for BusyRetention
	// afterwards. Unlike a busy node it needs no MinBusyRate, because a few large scans can saturate a node too.
	hotRateMargin = 20

	// One pause makes a node look starved for up to 1 s, and slow for up to 3 s. Each delay exceeds that.
	starvationConfirmationDelay = 1250 * time.Millisecond
	overloadConfirmationDelay   = 3500 * time.Millisecond
	slownessConfirmationDelay   = 6 * time.Second
	// A gap does not restart a confirmation, but deducts 1/slownessGapDivisor of its length.
	slownessGapDivisor = 8

	// The probes show within settlingDelay whether a node stays slow without its leaderships. After its recovery
	// those return within leaderReturnDelay.
	settlingDelay     = 5 * time.Second
	leaderReturnDelay = 30 * time.Second

	// MinSlownessRecoveryDelay exceeds RecoveryDelay, because steal time returns with the load.
	MinSlownessRecoveryDelay = time.Minute

	// slowNodeReasonPrefix identifies this kind of impairment in the map.
	slowNodeReasonPrefix = "it answers in "
)

// slownessHistory belongs to one node.
type slownessHistory struct {
	// These are the times for which the node has been slow, and both slow and starved, less the deductions for gaps.
	slowDuration, starvedDuration time.Duration
	hotShardUntil                 time.Duration
	// Until loadMovedUntil, the cause of the node's slowness may have moved to other nodes with its leaderships.
	loadMovedUntil time.Duration
}

// slowNodes is the result of one tick.
type slowNodes struct {
	faults []MetadataFault
	// slowIDs includes overloadedIDs and the nodes without a confirmation yet.
	slowIDs, overloadedIDs []uint32
}

// getCallLatency returns two quantiles, over a node's observers, of their mean probe latency plus the time that calls
// wait for admission. They are 0 with fewer than minReporterCount observers.
func (a *linkAnalysis) getCallLatency(id uint32) (median, upperQuartile time.Duration) {
	var latencies []int64
	for _, observed := range a.observations {
		for _, link := range observed.Links {
			switch {
			case link.NodeId != id || observed.NodeId == id || len(observed.Links) <= 1:
			case !link.HasFailed:
				latencies = append(latencies, link.MeanLatencyNanoseconds)
			case a.isSaturated[id]:
				// Calls arrive, so the probes have timed out in a queue.
				latencies = append(latencies, int64(linkprobe.ProbeTimeout))
			}
		}
	}
	if len(latencies) < minReporterCount {
		return 0, 0
	}
	slices.Sort(latencies)
	lastIndex, queueDelay := len(latencies)-1, a.nodeReports[id].GetQueueDelayNanoseconds()
	return time.Duration(latencies[lastIndex/2] + queueDelay), time.Duration(latencies[3*lastIndex/4] + queueDelay)
}

// findSlowNodesLocked examines the nodes in which findFaults has found no fault.
func (m *LinkMonitor) findSlowNodesLocked(a *linkAnalysis) (result slowNodes) {
	latencyByID := make(map[uint32]time.Duration)
	var latencies, rates, starvedPercents []int64
	for _, id := range a.healthyNodeIDs {
		if median, upperQuartile := a.getCallLatency(id); median > 0 {
			report := m.reports[ObserverKey{NodeID: id}].report
			latencyByID[id], latencies = median, append(latencies, int64(upperQuartile))
			rates = append(rates, report.GetCallsPerSecond())
			starvedPercents = append(starvedPercents, int64(report.GetStarvedPercent()))
		}
	}
	typicalLatency, typicalRate := time.Duration(getMedian(latencies)), getLowerMedian(rates)
	typicalStarvedPercent := getMedian(starvedPercents)
	for _, node := range a.layout.Nodes {
		h, report := &m.getHistoryLocked(node.Id).slowness, m.reports[ObserverKey{NodeID: node.Id}].report
		latency, starvedPercent := latencyByID[node.Id], int64(report.GetStarvedPercent())
		isSlow := latency > slowNodeFactor*typicalLatency+slowNodeMargin
		isStarved := latency > 0 && starvedPercent >= typicalStarvedPercent+minStarvedPercent
		h.slowDuration = advanceConfirmation(h.slowDuration, isSlow, slownessConfirmationDelay)
		h.starvedDuration = advanceConfirmation(h.starvedDuration, isSlow && isStarved, starvationConfirmationDelay)
		hottestRate := report.GetCallsPerSecond() * (100 - int64(report.GetOtherGroupsPercent())) / 100
		if hottestRate > busyRateFactor*typicalRate+hotRateMargin {
			h.hotShardUntil = m.now + BusyRetention
		}
		isImpaired := isImpairedForSlowness(node)
		// Without its leaderships a starved node may answer in time, but it would not with them.
		hasFault := isImpaired && (isSlow || isStarved) ||
			isSlow && h.isMachineSlow(m.now, m.mayHaveReceivedLoadLocked(node.Id))
		if hasFault && !isImpaired {
			h.loadMovedUntil = m.now + settlingDelay
		} else if !hasFault && isImpaired && latency > 0 {
			h.loadMovedUntil = m.now + leaderReturnDelay
		}
		if isSlow {
			result.slowIDs = append(result.slowIDs, node.Id)
		}
		if hasFault {
			result.faults = append(result.faults, newSlowNodeFault(node.Id, latency, typicalLatency, starvedPercent))
			a.healthyNodeIDs = slices.DeleteFunc(a.healthyNodeIDs, func(id uint32) bool { return id == node.Id })
		} else if isSlow && h.slowDuration >= overloadConfirmationDelay && report.GetCallsPerSecond() > MinBusyRate {
			result.overloadedIDs = append(result.overloadedIDs, node.Id)
		}
	}
	return result
}

func (m *LinkMonitor) mayHaveReceivedLoadLocked(id uint32) bool {
	for otherID, history := range m.nodes {
		if otherID != id && m.now < history.slowness.loadMovedUntil {
			return true
		}
	}
	return false
}

// isMachineSlow reports whether no hot shard explains why the node is slow. If the node may have received
// the load that made another one slow, that takes both kinds of evidence.
func (h *slownessHistory) isMachineSlow(now time.Duration, mayHaveReceivedLoad bool) bool {
	isStarved, hasHotShard := h.starvedDuration >= starvationConfirmationDelay, now < h.hotShardUntil
	if mayHaveReceivedLoad {
		return isStarved && !hasHotShard
	}
	return isStarved || !hasHotShard && h.slowDuration >= slownessConfirmationDelay
}

// advanceConfirmation returns duration after one more tick, between 0 and delay.
func advanceConfirmation(duration time.Duration, isPresent bool, delay time.Duration) time.Duration {
	if isPresent {
		return min(duration+TickInterval, delay)
	}
	return max(duration-TickInterval/slownessGapDivisor, 0)
}

func isImpairedForSlowness(node *controlpb.MetadataNode) bool {
	return strings.HasPrefix(node.Impairment, slowNodeReasonPrefix)
}

func newSlowNodeFault(id uint32, latency, typicalLatency time.Duration, starvedPercent int64) MetadataFault {
	return MetadataFault{NodeID: id, IsSlowness: true, Reason: fmt.Sprintf(
		slowNodeReasonPrefix+"%d ms and the median node in %d ms; it cannot run for %d%% of the time",
		latency.Milliseconds(), typicalLatency.Milliseconds(), starvedPercent)}
}
