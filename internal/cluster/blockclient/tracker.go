package blockclient

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

const (
	// A node is avoided from its failureThreshold-th consecutive failure, for
	// a period that quadruples with each further one.
	failureThreshold = 2
	minAvoidance     = 100 * time.Millisecond
	maxAvoidance     = 5 * time.Second
	// maxFailureCount failures give maxAvoidance.
	maxFailureCount = 5

	// loadLifetime is how long a node's report of its load stays relevant.
	loadLifetime = 200 * time.Millisecond

	// firstOwnerBias is the excess load at which a reader prefers another owner
	// to the first, which alone keeps a large new block in memory.
	firstOwnerBias = 8

	// Until there are samples, a call is expected to take initialLatency, and
	// initialGroupLatency more for each block.GroupSize bytes.
	initialLatency      = 10 * time.Millisecond
	initialGroupLatency = 1500 * time.Microsecond
	// Each sample moves a median estimate by 1/medianStepDivisor of itself.
	medianStepDivisor = 16
	// Size classes double from block.GroupSize to block.MaxSize.
	sizeClassCount = 7
)

// nodeTracker records how the nodes respond to one kind of call. It is a
// circuit breaker that reorders candidates and never excludes one.
type nodeTracker struct {
	prober   *prober
	machines *machineTracker

	mu    sync.Mutex
	nodes map[ids.NodeID]*nodeState
	// medianLatencies estimates the median over all nodes per size class. A
	// mean would rise with a slow node's samples until that node looked normal.
	medianLatencies [sizeClassCount]time.Duration
}

type nodeState struct {
	inFlightCount int
	reportedLoad  int
	reportTime    time.Time
	// failureCount counts the failed or late attempts that recordRecovery has not cancelled.
	failureCount    int
	lastFailureTime time.Time
	avoidUntil      time.Time
	hungUntil       time.Time
}

func newNodeTracker(prober *prober, machines *machineTracker) *nodeTracker {
	tracker := &nodeTracker{prober: prober, machines: machines, nodes: make(map[ids.NodeID]*nodeState)}
	for class := range tracker.medianLatencies {
		tracker.medianLatencies[class] = initialLatency + initialGroupLatency<<class
	}
	return tracker
}

func getSizeClass(byteCount int) int {
	return min(bits.Len(uint(max(byteCount-1, 0)/block.GroupSize)), sizeClassCount-1)
}

func (t *nodeTracker) getStateLocked(id ids.NodeID) *nodeState {
	state := t.nodes[id]
	if state == nil {
		state = new(nodeState)
		t.nodes[id] = state
	}
	return state
}

func (s *nodeState) extendAvoidance(now time.Time) {
	if excess := s.failureCount - failureThreshold; excess >= 0 {
		s.avoidUntil = now.Add(backoff.GetDelay(minAvoidance, maxAvoidance, 2*excess))
	}
}

// beginAttempt counts a call in flight. A call to a node whose avoidance has
// expired is a trial, and other calls avoid the node until it succeeds.
func (t *nodeTracker) beginAttempt(id ids.NodeID, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.getStateLocked(id)
	state.inFlightCount++
	state.extendAvoidance(now)
}

func (t *nodeTracker) endAttempt(id ids.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.getStateLocked(id).inFlightCount--
}

func (t *nodeTracker) hasAttempts(id ids.NodeID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.getStateLocked(id).inFlightCount > 0
}

// recordFailure notes a failed or late attempt. Attempts that overlap in time
// count once, because a single stall delays them all.
func (t *nodeTracker) recordFailure(id ids.NodeID, startTime, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if state := t.getStateLocked(id); startTime.After(state.lastFailureTime) {
		state.failureCount = min(state.failureCount+1, maxFailureCount)
		state.lastFailureTime = now
		state.extendAvoidance(now)
	}
}

// recordHang notes that the node has left an attempt unanswered which another
// served quickly. A success does not undo that: a node with a hung disk still
// serves the blocks in its page cache.
func (t *nodeTracker) recordHang(id ids.NodeID, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.getStateLocked(id).hungUntil = now.Add(hungLifetime)
}

func (t *nodeTracker) isHung(id ids.NodeID, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return now.Before(t.getStateLocked(id).hungUntil)
}

// recordRecovery notes an answer that was not late. Beyond failureThreshold it cancels only
// one failure and allows the next trial immediately, because some calls pass a lossy link in time.
func (t *nodeTracker) recordRecovery(id ids.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.getStateLocked(id)
	state.avoidUntil = time.Time{}
	if state.failureCount--; state.failureCount < failureThreshold {
		state.failureCount = 0
	}
}

func (t *nodeTracker) recordLoad(id ids.NodeID, load int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.getStateLocked(id)
	state.reportedLoad, state.reportTime = load, time.Now()
}

// recordLatency adds a sample and returns the new median.
func (t *nodeTracker) recordLatency(byteCount int, latency time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	median := &t.medianLatencies[getSizeClass(byteCount)]
	updateMedian(median, latency)
	return *median
}

func updateMedian(median *time.Duration, sample time.Duration) {
	*median += time.Duration(cmp.Compare(sample, *median)) * (*median/medianStepDivisor + 1)
}

func (t *nodeTracker) getMedianLatency(byteCount int) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.medianLatencies[getSizeClass(byteCount)]
}

// isMachineSlow reports whether this client or the control leader has found the machine of node slow.
func (t *nodeTracker) isMachineSlow(node *placement.Node, now time.Time) bool {
	return t.machines.isSlow(node, now) || t.prober.slowNodes.Contains(node.ID)
}

// getHealthRankLocked returns 0 for a healthy node and more for a worse one.
func (t *nodeTracker) getHealthRankLocked(node *placement.Node, now time.Time) int {
	isMachineSlow := t.isMachineSlow(node, now)
	switch state := t.getStateLocked(node.ID); {
	case node.Down:
		return 3
	case state.failureCount > 0 && isMachineSlow:
		return 2 // Its machine has a ping, and probes would add to its load.
	case state.failureCount > 0 && !t.prober.isResponsive(node.Address, state.failureCount >= failureThreshold):
		// Probes, not calls, find out when a paused node is back.
		return 3
	case now.Before(state.avoidUntil) || now.Before(state.hungUntil):
		return 2
	case isMachineSlow:
		return 1
	default:
		return 0
	}
}

// sortByHealth moves unhealthy nodes to the end of nodes, and returns it.
func (t *nodeTracker) sortByHealth(nodes []*placement.Node) []*placement.Node {
	now := time.Now()
	t.machines.recordBypasses(nodes[:min(len(nodes), placement.CopyCount)], now)
	t.mu.Lock()
	defer t.mu.Unlock()
	slices.SortStableFunc(nodes, func(a, b *placement.Node) int {
		return t.getHealthRankLocked(a, now) - t.getHealthRankLocked(b, now)
	})
	return nodes
}

// sortByLoad orders a block's owners by health, then by load, then connected ones
// first, and then at random.
func (t *nodeTracker) sortByLoad(owners []*placement.Node, blockLength int) {
	if len(owners) == 0 {
		return
	}
	first := owners[0]
	rand.Shuffle(len(owners), func(i, j int) { owners[i], owners[j] = owners[j], owners[i] })
	now := time.Now()
	t.machines.recordBypasses(owners, now)
	t.mu.Lock()
	defer t.mu.Unlock()
	getLoad := func(node *placement.Node) int {
		state := t.getStateLocked(node.ID)
		load := state.inFlightCount
		if now.Sub(state.reportTime) <= loadLifetime {
			load += state.reportedLoad
		}
		if node == first && blockLength > block.GroupSize {
			load -= firstOwnerBias
		}
		return load
	}
	countHandshakes := func(node *placement.Node) int {
		if t.prober.pool.IsBulkConnected(node.Address) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(owners, func(a, b *placement.Node) int {
		return cmp.Or(t.getHealthRankLocked(a, now)-t.getHealthRankLocked(b, now),
			getLoad(a)-getLoad(b), countHandshakes(a)-countHandshakes(b))
	})
}
