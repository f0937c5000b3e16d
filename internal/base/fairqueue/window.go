package fairqueue

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// WindowOptions configures a Window.
type WindowOptions struct {
	// The cost of the running calls is limited to between MinCost and MaxCost. MinCost should cause no backlog in the
	// resource, because the latency at that load is the standard for any other.
	MinCost, MaxCost int64
	// SharedDelay is the queueing delay that the resource may add while a flow could hurt another, and LoneDelay
	// otherwise. Both come on top of twice the standard latency.
	SharedDelay, LoneDelay time.Duration
	// While flows share the window, a standard latency rises by at most 5% per RiseInterval. That is for a resource
	// that also serves other windows, whose load would otherwise raise the standard, and so admit more load.
	RiseInterval time.Duration
	// MaxSharedGeneration bounds a generation while flows share the window, whatever latencies it has seen.
	MaxSharedGeneration time.Duration
	// PacedCostPerSecond, if not 0, limits a flow with a long queue while it could hurt another.
	PacedCostPerSecond int64
	// MaxWait is the time after which a call of Submit starts with HasExpired set.
	MaxWait time.Duration
	// GetWeights may be nil.
	GetWeights func() *Weights
}

// Window admits the calls of all clients to a server.
//
// A call that waits for an election, a lease or a hung disk uses no capacity. So a call counts only for two
// generations, each of which lasts for a few times the expected latency.
type Window struct {
	options         WindowOptions
	hasSeveralUsers atomic.Bool

	mu         sync.Mutex
	scheduler  scheduler
	controller controller
	generation uint64
	// runningCosts has the calls of this generation and of the previous one.
	runningCosts                           [2]int64
	generationTime, expiryTime, adjustTime time.Time
	isMonitoring                           bool
	submittedCount                         uint64
	suspendedLeaves                        []*node
}

// Ticket is the state of one call. The zero value is ready for one Submit or Acquire.
type Ticket struct {
	waiter
	// WaitTime and HasExpired are set at the start. An expired call should be refused, and needs Finish too.
	WaitTime   time.Duration
	HasExpired bool

	class      Class
	canExpire  bool
	isUnloaded bool
	generation uint64
	// startTime is that of the submission while the call waits.
	startTime time.Time
}

// NewWindow returns a window without calls.
func NewWindow(options WindowOptions) *Window {
	w := &Window{options: options}
	w.controller = newController(&w.options)
	return w
}

// Submit reports true if the call may start immediately. Otherwise it calls starter later. Finish must follow the call.
func (w *Window) Submit(ticket *Ticket, flow Flow, cost int64, starter Starter) bool {
	ticket.canExpire = true
	return w.submitTicket(ticket, flow, cost, starter)
}

// Acquire is Submit for a caller that waits. It fails only if ctx ends first, and then needs no Finish.
func (w *Window) Acquire(ctx context.Context, ticket *Ticket, flow Flow, cost int64) error {
	admitted := make(signal)
	if w.submitTicket(ticket, flow, cost, admitted) {
		return nil
	}
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !ticket.isQueued {
		return nil
	}
	ticket.removeFromQueue()
	ticket.leaf.addOutstandingCost(-cost)
	return ctx.Err()
}

func (w *Window) submitTicket(ticket *Ticket, flow Flow, cost int64, starter Starter) (isAdmitted bool) {
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.advanceLocked(now)
	w.submittedCount++
	ticket.leaf, ticket.cost, ticket.class, ticket.startTime = w.scheduler.findLeaf(flow), cost, flow.Class, now
	ticket.leaf.addOutstandingCost(cost)
	if len(w.scheduler.root.backlog) == 0 && !ticket.leaf.isSuspended && w.hasRoomLocked() {
		w.countRunningLocked(ticket, now)
		return true
	}
	ticket.starter = ticketStarter{ticket, starter}
	w.scheduler.pushWaiter(&ticket.waiter)
	w.controller.wasFull = w.controller.wasFull || !ticket.leaf.isSuspended
	if !w.isMonitoring {
		w.isMonitoring = true
		go w.monitorQueue()
	}
	return false
}

// ticketStarter leads from a waiter to its ticket.
type ticketStarter struct {
	ticket *Ticket
	Starter
}

// Finish ends a call that has started. extraCost is what it has cost beyond the estimate.
func (w *Window) Finish(ticket *Ticket, extraCost int64) {
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	ticket.leaf.addOutstandingCost(-ticket.cost)
	if ticket.HasExpired {
		return
	}
	if age := w.generation - ticket.generation; age < uint64(len(w.runningCosts)) {
		w.runningCosts[age] -= ticket.cost
	}
	if extraCost > 0 && w.scheduler.root.waiterCount > 0 {
		ticket.leaf.chargeCost(extraCost)
		w.chargePaceLocked(ticket.leaf, extraCost, now)
	}
	w.controller.recordLatency(ticket, now.Sub(ticket.startTime))
	w.advanceLocked(now)
	w.admitWaitersLocked(now)
}

func (w *Window) hasRoomLocked() bool {
	return w.runningCosts[0]+w.runningCosts[1] < w.controller.size
}

func (w *Window) countRunningLocked(ticket *Ticket, now time.Time) {
	runningCost := w.runningCosts[0] + w.runningCosts[1]
	w.runningCosts[0] += ticket.cost
	w.controller.peakCost = max(w.controller.peakCost, runningCost+ticket.cost)
	ticket.generation, ticket.startTime = w.generation, now
	// Calls that no longer count may be a backlog too, unless the window cannot shrink further.
	ticket.isUnloaded = runningCost < w.options.MinCost &&
		(w.scheduler.root.outstandingCost <= w.options.MinCost || w.controller.hasDrainedAtMinimum(now))
}

func (w *Window) admitWaitersLocked(now time.Time) {
	w.resumeDueLeavesLocked(now)
	for len(w.scheduler.root.backlog) > 0 && w.hasRoomLocked() {
		next := w.scheduler.peekWaiter()
		if w.suspendIfEarlyLocked(next.leaf, now) {
			continue
		}
		w.chargePaceLocked(next.leaf, next.cost, now)
		w.scheduler.takeWaiter(next)
		ticket := next.starter.(ticketStarter).ticket
		ticket.recordWait(now)
		w.countRunningLocked(ticket, now)
		next.starter.Start()
	}
}

// MarkLoaded says that calls which the window has not admitted use the resource, so that the latency of the running
// call is not that at low load.
func (t *Ticket) MarkLoaded() { t.isUnloaded = false }

func (t *Ticket) recordWait(now time.Time) {
	t.WaitTime = max(now.Sub(t.startTime), 0)
	t.leaf.parent.parent.waitTime += t.WaitTime
}

// advanceLocked does the periodic work that is due.
func (w *Window) advanceLocked(now time.Time) {
	interval := now.Sub(w.adjustTime)
	if interval < adjustInterval {
		return
	}
	w.adjustTime = now
	if w.options.GetWeights != nil {
		w.scheduler.weights = w.options.GetWeights()
	}
	w.scheduler.sweepIdleNodes(now)
	if now.Sub(w.generationTime) >= w.controller.getGenerationDuration() {
		w.generation, w.generationTime, w.runningCosts = w.generation+1, now, [2]int64{0, w.runningCosts[0]}
	}
	w.controller.adjustSize(&w.scheduler.root, now, interval)
	userCount := len(w.scheduler.root.children)
	if w.scheduler.root.children[nodeKey{}] != nil {
		userCount--
	}
	w.hasSeveralUsers.Store(userCount > 1)
	if w.scheduler.root.waiterCount > 0 && now.Sub(w.expiryTime) >= w.options.MaxWait/8 {
		w.expiryTime = now
		w.expireWaitersLocked(now)
	}
}

func (w *Window) expireWaitersLocked(now time.Time) {
	for _, user := range w.scheduler.root.children {
		for _, client := range user.children {
			for _, leaf := range client.classes {
				for leaf != nil && leaf.first != nil {
					ticket := leaf.first.starter.(ticketStarter).ticket
					if !ticket.canExpire || now.Sub(ticket.startTime) < w.options.MaxWait {
						break
					}
					ticket.removeFromQueue()
					ticket.recordWait(now)
					ticket.HasExpired = true
					ticket.starter.Start()
				}
			}
		}
	}
}

// monitorQueue advances the window while calls wait, because the running ones may never finish.
func (w *Window) monitorQueue() {
	for isMonitoring := true; isMonitoring; {
		time.Sleep(adjustInterval)
		w.mu.Lock()
		now := time.Now()
		w.advanceLocked(now)
		w.admitWaitersLocked(now)
		isMonitoring = w.scheduler.root.waiterCount > 0
		w.isMonitoring = isMonitoring
		w.mu.Unlock()
	}
}

// HasSeveralUsers reports whether at least two users other than NoUser have called recently.
func (w *Window) HasSeveralUsers() bool { return w.hasSeveralUsers.Load() }

// HasWaiters reports whether the user of flow has a waiting call from its client.
func (w *Window) HasWaiters(flow Flow) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.scheduler.findLeaf(flow).parent.waiterCount > 0
}

// Statistics describes a Window.
type Statistics struct {
	SubmittedCount uint64
	WaiterCount    int
	// WaitingClientCount counts each client once for each of its users with a call that may start.
	WaitingClientCount int
	// Shares lists the users, and the clients with a weight, whose calls have waited since they were last idle.
	Shares []ShareStatistics
}

// ShareStatistics describes a user or, if Client is set, a client with a weight.
type ShareStatistics struct {
	User        User
	Client      string
	WaiterCount int
	WaitTime    time.Duration
}

// GetStatistics returns the present values.
func (w *Window) GetStatistics() Statistics {
	w.mu.Lock()
	defer w.mu.Unlock()
	statistics := Statistics{SubmittedCount: w.submittedCount, WaiterCount: w.scheduler.root.waiterCount}
	for key, n := range w.scheduler.root.children {
		statistics.WaitingClientCount += len(n.backlog)
		if n.waiterCount > 0 || n.waitTime > 0 {
			share := ShareStatistics{key.user, key.client, n.waiterCount, n.waitTime}
			statistics.Shares = append(statistics.Shares, share)
		}
	}
	return statistics
}
