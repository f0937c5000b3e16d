package blockclient

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

const (
	// answerLifetime is how long a timely answer shows that a machine is not slow.
	answerLifetime = 250 * time.Millisecond
	pingTimeout    = 10 * time.Second
	// A machine is slow from the time at which the ping of an overtaken node exceeds the late delay. After the
	// answer it stays slow for avoidanceFactor times the excess, and at most for maxMachineAvoidance.
	avoidanceFactor     = 16
	maxMachineAvoidance = 10 * time.Second
	// One in bypassesPerPing calls that avoid a slow machine pings it, so that a busy client notices a recovery early.
	bypassesPerPing = 8
)

// machineID is equal for the nodes that share a host and a failure domain, and so their cores and their link.
type machineID struct {
	host, failureDomain string
	// nodeID is 0 unless the node is a failure domain of its own.
	nodeID ids.NodeID
}

func getMachineID(node *placement.Node) machineID {
	if node.FailureDomain == "" {
		return machineID{nodeID: node.ID}
	}
	host := node.Address[:max(strings.LastIndexByte(node.Address, ':'), 0)]
	return machineID{host: host, failureDomain: node.FailureDomain}
}

// machineTracker measures the queues of the storage machines with pings, which involve no disk. One of thousands of
// clients calls a node too rarely for its nodeTracker to learn anything, so one ping decides for the whole machine.
type machineTracker struct {
	pool *rpc.Pool

	mu sync.Mutex
	// pings holds those in flight, at most one per node.
	pings         map[ids.NodeID]*ping
	answerTimes   map[machineID]time.Time
	suspects      map[machineID]*suspectMachine
	medianLatency time.Duration
}

// ping outlives the operation that has started it.
type ping struct {
	startTime, lateTime time.Time
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// suspectMachine is a machine on which an attempt was overtaken, and which has given no timely answer since.
type suspectMachine struct {
	ping *ping
	// The machine is slow from ping.lateTime until slowUntil.
	slowUntil   time.Time
	bypassCount int
}

func newMachineTracker(pool *rpc.Pool) *machineTracker {
	return &machineTracker{
		pool: pool, pings: make(map[ids.NodeID]*ping), answerTimes: make(map[machineID]time.Time),
		suspects: make(map[machineID]*suspectMachine), medianLatency: initialLatency,
	}
}

// pingNode waits for the answer to a new ping of node, or to the one in flight.
func (m *machineTracker) pingNode(ctx context.Context, node *placement.Node) error {
	m.mu.Lock()
	current := m.startPingLocked(node)
	m.mu.Unlock()
	select {
	case <-current.done:
		return current.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *machineTracker) startPingLocked(node *placement.Node) *ping {
	current := m.pings[node.ID]
	if current == nil {
		now := time.Now()
		current = &ping{startTime: now, lateTime: now.Add(getLateDelay(m.medianLatency)), done: make(chan struct{})}
		m.pings[node.ID] = current
		go m.runPing(node, current)
	}
	return current
}

func (m *machineTracker) runPing(node *placement.Node, current *ping) {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	current.err = m.pool.PingBulk(ctx, node.Address)
	defer close(current.done)
	now, id := time.Now(), getMachineID(node)
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.pings, node.ID)
	if suspect := m.suspects[id]; suspect != nil && suspect.ping == current {
		suspect.slowUntil = now.Add(min(avoidanceFactor*now.Sub(current.lateTime), maxMachineAvoidance))
	}
	if current.err == nil {
		updateMedian(&m.medianLatency, now.Sub(current.startTime))
		if now.Before(current.lateTime) {
			m.recordAnswerLocked(id, now)
		}
	}
}

// recordAnswer notes that node has answered in time.
func (m *machineTracker) recordAnswer(node *placement.Node, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recordAnswerLocked(getMachineID(node), now)
}

func (m *machineTracker) recordAnswerLocked(id machineID, now time.Time) {
	m.answerTimes[id] = now
	delete(m.suspects, id)
}

// recordOvertaken notes that node has left a request unanswered which another node received later and has answered.
// Lateness alone would not do, because a client that is slow itself finds every machine late.
func (m *machineTracker) recordOvertaken(node *placement.Node) {
	id := getMachineID(node)
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.answerTimes, id)
	if suspect := m.suspects[id]; suspect == nil || time.Now().After(suspect.slowUntil) {
		current := m.startPingLocked(node)
		m.suspects[id] = &suspectMachine{ping: current, slowUntil: current.startTime.Add(pingTimeout)}
	}
}

// recordBypasses notes that a call avoids those of owners whose machines are slow.
func (m *machineTracker) recordBypasses(owners []*placement.Node, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, node := range owners {
		if suspect := m.findSlowMachineLocked(node, now); suspect != nil {
			if suspect.bypassCount++; suspect.bypassCount%bypassesPerPing == 0 {
				m.startPingLocked(node)
			}
		}
	}
}

func (m *machineTracker) isSlow(node *placement.Node, now time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.findSlowMachineLocked(node, now) != nil
}

func (m *machineTracker) findSlowMachineLocked(node *placement.Node, now time.Time) *suspectMachine {
	suspect := m.suspects[getMachineID(node)]
	if suspect == nil || now.Before(suspect.ping.lateTime) || now.After(suspect.slowUntil) {
		return nil
	}
	return suspect
}

func (m *machineTracker) hasJustAnswered(node *placement.Node, now time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return now.Sub(m.answerTimes[getMachineID(node)]) < answerLifetime
}

func (m *machineTracker) getMedianLatency() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.medianLatency
}
