package multiraft

import "sync"

// maxQueuedInputCount is the backlog at which envelopes are dropped.
const maxQueuedInputCount = 1 << 16

// executor runs inputs one at a time, in rounds that each end with finishRound.
//
// A submitter that finds it idle runs one round itself, and one that finds it
// busy leaves its input to the executor's goroutine. An event loop alone would
// put a wake-up before each of the five inputs on the path of a commit. A plain
// mutex would lose the batching of a round.
type executor struct {
	finishRound func() roundEffects
	// handoffs passes the right to run rounds to runHandoffs.
	handoffs chan struct{}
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

func (e *executor) initialize(finishRound func() roundEffects) {
	e.finishRound, e.handoffs = finishRound, make(chan struct{}, 1)
	e.mu.becameIdle.L = &e.mu.Mutex
}

// submit runs input, now or soon, and reports false instead if the executor is
// closed. Each caller has a bounded number of inputs outstanding.
func (e *executor) submit(input func()) bool { return e.enqueue(input, false) }

// submitOrDrop is submit for an input whose rate is not bounded.
func (e *executor) submitOrDrop(input func()) { e.enqueue(input, true) }

func (e *executor) enqueue(input func(), isDroppable bool) bool {
	e.mu.Lock()
	if e.mu.isClosed || isDroppable && len(e.mu.queue) >= maxQueuedInputCount {
		e.mu.Unlock()
		return false
	}
	e.mu.queue = append(e.mu.queue, input)
	wasRunning := e.mu.isRunning
	e.mu.isRunning = true
	e.mu.Unlock()
	if !wasRunning {
		effects, hasMore := e.runRound()
		if hasMore {
			e.handoffs <- struct{}{}
		}
		effects.perform()
	}
	return true
}

// runHandoffs continues the rounds that submitters leave, until close.
func (e *executor) runHandoffs() {
	for range e.handoffs {
		for hasMore := true; hasMore; {
			var effects roundEffects
			effects, hasMore = e.runRound()
			effects.perform()
		}
	}
}

// runRound runs the queued inputs and reports whether more have arrived. If none
// has, the executor becomes idle.
func (e *executor) runRound() (effects roundEffects, hasMore bool) {
	e.mu.Lock()
	inputs := e.mu.queue
	e.mu.queue = e.spare
	e.mu.Unlock()

	for _, input := range inputs {
		input()
	}
	effects = e.finishRound()
	clear(inputs)
	e.spare = inputs[:0]

	e.mu.Lock()
	defer e.mu.Unlock()
	if e.mu.isRunning = len(e.mu.queue) > 0; !e.mu.isRunning {
		e.mu.becameIdle.Broadcast()
	}
	return effects, e.mu.isRunning
}

// roundEffects is the work of a round that needs no exclusion.
type roundEffects struct {
	claimedSenders []*sender
	// completed is a list through request.next.
	completed *request
}

// perform sends first. A goroutine that is woken after hundreds of callers, or a
// write that follows them, would delay the next round trip by all of their work.
func (effects roundEffects) perform() {
	for _, s := range effects.claimedSenders {
		s.sendInline()
	}
	for r := effects.completed; r != nil; {
		r = r.wakeCaller()
	}
}

// close refuses further inputs and waits for the accepted ones.
func (e *executor) close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.mu.isClosed = true
	for e.mu.isRunning {
		e.mu.becameIdle.Wait()
	}
	close(e.handoffs)
}
