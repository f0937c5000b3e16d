package multiraft

import "sync"

const (
	// maxBorrowedRoundCount is how long a submitter works for others before a new
	// goroutine takes over.
	maxBorrowedRoundCount = 2
	// maxQueuedInputCount is the backlog at which envelopes are dropped.
	maxQueuedInputCount = 1 << 16
)

// executor runs inputs one at a time, in rounds that each end with finishRound.
//
// It has no goroutine of its own: a submitter that finds it idle runs the round,
// and one that finds it busy leaves its input to the running one. An event loop
// would put a goroutine wake-up before each of the five inputs on the path of a
// commit. A plain mutex would lose the batching of a round.
type executor struct {
	// finishRound returns the senders to start.
	finishRound func() []*sender
	// spare is the queue of the previous round. The running goroutine owns it.
	spare []func()

	mu struct {
		sync.Mutex
		queue []func()
		// A non-empty queue implies isRunning.
		isRunning, isClosed bool
		becameIdle          sync.Cond
	}
}

func (e *executor) initialize(finishRound func() []*sender) {
	e.finishRound = finishRound
	e.mu.becameIdle.L = &e.mu.Mutex
}

// submit runs input, now or soon, unless the executor is closed. Each caller has
// a bounded number of inputs outstanding.
func (e *executor) submit(input func()) { e.enqueue(input, false) }

// submitOrDrop is submit for an input whose rate is not bounded.
func (e *executor) submitOrDrop(input func()) { e.enqueue(input, true) }

func (e *executor) enqueue(input func(), isDroppable bool) {
	e.mu.Lock()
	if e.mu.isClosed || isDroppable && len(e.mu.queue) >= maxQueuedInputCount {
		e.mu.Unlock()
		return
	}
	e.mu.queue = append(e.mu.queue, input)
	wasRunning := e.mu.isRunning
	e.mu.isRunning = true
	e.mu.Unlock()
	if wasRunning {
		return
	}
	for range maxBorrowedRoundCount {
		if !e.runRound() {
			return
		}
	}
	go func() {
		for e.runRound() {
		}
	}()
}

// runRound runs the queued inputs and reports whether more have arrived. If none
// has, the executor becomes idle.
func (e *executor) runRound() bool {
	e.mu.Lock()
	inputs := e.mu.queue
	e.mu.queue = e.spare
	e.mu.Unlock()

	for _, input := range inputs {
		input()
	}
	senders := e.finishRound()
	clear(inputs)
	e.spare = inputs[:0]

	e.mu.Lock()
	hasMore := len(e.mu.queue) > 0
	if e.mu.isRunning = hasMore; !hasMore {
		e.mu.becameIdle.Broadcast()
	}
	e.mu.Unlock()

	// A write costs more than a round, so it never delays one.
	for _, s := range senders {
		if hasMore {
			s.startInBackground()
		} else {
			s.sendInline()
		}
	}
	return hasMore
}

// close refuses further inputs and waits for the accepted ones.
func (e *executor) close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.mu.isClosed = true
	for e.mu.isRunning {
		e.mu.becameIdle.Wait()
	}
}
