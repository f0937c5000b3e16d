package rpc

import (
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

const (
	// maxRunningCalls bounds the goroutines behind which Raft waits for a core. A quarter of it
	// lowered a saturated node's rate by 13 to 28% (journal/overload.md).
	maxRunningCalls = 4096
	// Beyond maxQueuedCalls, a connection that has a queued call gets Overloaded.
	maxQueuedCalls = 32768
	// reservedCallsPerConnection is the part of maxCallsInFlight that limited calls cannot use.
	reservedCallsPerConnection = 512
	// While calls are queued, the running ones are checked at this interval.
	stallCheckInterval = 10 * time.Millisecond
	// generationDuration is the longest generation of a busy process.
	generationDuration = 500 * time.Millisecond
)

// admission limits the calls of limited methods (Method.WithAdmissionLimit) that run at once on a
// server. The others wait without a goroutine, and their connections take turns.
//
// The limit protects the CPU, so calls that wait for an election or a lease must not use it up.
// A call therefore counts only for two generations, and a generation ends early if the process is idle.
type admission struct {
	startCall  func(*serverCall)
	getCPUTime func() time.Duration

	mu struct {
		sync.Mutex
		generation uint64
		// runningCounts has the running calls of this generation and of the previous one.
		runningCounts [2]int
		// turns lists each connection that has queuedCalls once.
		turns          []*serverConnection
		queuedCount    int
		refusedCount   uint64
		submittedCount uint64
		isMonitoring   bool
	}
}

// GetProcessCPUTime returns the user and system time of this process.
func GetProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// checkCapacity returns Overloaded if connection must not add a limited call.
func (a *admission) checkCapacity(connection *serverConnection) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	callCount := connection.callCount.Load()
	if callCount < maxCallsInFlight-reservedCallsPerConnection &&
		(a.mu.queuedCount < maxQueuedCalls || len(connection.queuedCalls) == 0) {
		return nil
	}
	a.mu.refusedCount++
	return fserr.New(fserr.Overloaded, "the node has %d queued calls, and this connection has %d calls in flight",
		a.mu.queuedCount, callCount)
}

// submitCall starts call when its turn comes. finishCall must follow its handler.
func (a *admission) submitCall(call *serverCall) {
	a.mu.Lock()
	a.mu.submittedCount++
	if a.mu.queuedCount == 0 && a.hasCapacityLocked() {
		a.countCallLocked(call)
		a.mu.Unlock()
		a.startCall(call)
		return
	}
	defer a.mu.Unlock()
	connection := call.connection
	if len(connection.queuedCalls) == 0 {
		a.mu.turns = append(a.mu.turns, connection)
	}
	connection.queuedCalls = append(connection.queuedCalls, call)
	a.mu.queuedCount++
	if !a.mu.isMonitoring {
		a.mu.isMonitoring = true
		go a.monitorRunningCalls()
	}
}

func (a *admission) finishCall(call *serverCall) {
	a.mu.Lock()
	if age := a.mu.generation - call.generation; age < uint64(len(a.mu.runningCounts)) {
		a.mu.runningCounts[age]--
	}
	next := a.takeQueuedCallLocked()
	a.mu.Unlock()
	if next != nil {
		a.startCall(next)
	}
}

func (a *admission) hasCapacityLocked() bool {
	return a.mu.runningCounts[0]+a.mu.runningCounts[1] < maxRunningCalls
}

func (a *admission) countCallLocked(call *serverCall) {
	a.mu.runningCounts[0]++
	call.generation = a.mu.generation
}

// takeQueuedCallLocked returns nil unless a queued call may start.
func (a *admission) takeQueuedCallLocked() *serverCall {
	if a.mu.queuedCount == 0 || !a.hasCapacityLocked() {
		return nil
	}
	connection := popFirst(&a.mu.turns)
	call := popFirst(&connection.queuedCalls)
	if len(connection.queuedCalls) > 0 {
		a.mu.turns = append(a.mu.turns, connection)
	}
	a.mu.queuedCount--
	a.countCallLocked(call)
	return call
}

func popFirst[T any](queue *[]*T) *T {
	first := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return first
}

// monitorRunningCalls ends generations until no call is queued.
func (a *admission) monitorRunningCalls() {
	generationStart := time.Now()
	for isMonitoring := true; isMonitoring; {
		cpuTime := a.getCPUTime()
		time.Sleep(stallCheckInterval)
		isIdle := a.getCPUTime()-cpuTime < stallCheckInterval/2
		a.mu.Lock()
		if isIdle || time.Since(generationStart) >= generationDuration {
			generationStart = time.Now()
			a.mu.generation++
			a.mu.runningCounts = [2]int{0, a.mu.runningCounts[0]}
		}
		for call := a.takeQueuedCallLocked(); call != nil; call = a.takeQueuedCallLocked() {
			a.startCall(call)
		}
		isMonitoring = a.mu.queuedCount > 0
		a.mu.isMonitoring = isMonitoring
		a.mu.Unlock()
	}
}

// GetAdmissionCounts returns how many calls wait for admission, and how many have been refused.
func (s *Server) GetAdmissionCounts() (queuedCount int, refusedCount uint64) {
	s.admission.mu.Lock()
	defer s.admission.mu.Unlock()
	return s.admission.mu.queuedCount, s.admission.mu.refusedCount
}

// GetLimitedCallCount returns the number of calls that have been submitted to the admission limit.
func (s *Server) GetLimitedCallCount() uint64 {
	s.admission.mu.Lock()
	defer s.admission.mu.Unlock()
	return s.admission.mu.submittedCount
}
