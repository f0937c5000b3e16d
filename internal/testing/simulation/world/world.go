// Package world is a single-threaded discrete-event simulator: virtual time,
// processes that can crash and pause, coroutines, and a faulty network. One seed
// determines everything that happens in it.
package world

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// maxEventCount turns a storm of messages into a violation.
const maxEventCount = 3_000_000

// World is one simulation run. It is not safe for concurrent use, and needs no
// lock: exactly one event or task runs at a time.
type World struct {
	Random  *rand.Rand
	Network Network
	// Counters counts notable events by name, to show what a run has covered.
	Counters map[string]int

	now        time.Duration
	events     eventQueue
	eventCount uint64
	processes  []*Process
	current    *task
	digest     hash.Hash64
	trace      io.Writer
	failure    error
}

// New returns a world at time 0. If trace is not nil, it receives a line for
// every call of Tracef.
func New(seed uint64, trace io.Writer) *World {
	w := &World{Random: rand.New(rand.NewPCG(seed, 0)), Counters: map[string]int{}, digest: fnv.New64a(), trace: trace}
	w.Network = Network{world: w}
	return w
}

// Now returns the virtual time.
func (w *World) Now() time.Duration { return w.now }

// Tracef records an event in the digest and the trace.
func (w *World) Tracef(format string, arguments ...any) {
	line := fmt.Sprintf(format, arguments...)
	fmt.Fprint(w.digest, w.now, w.eventCount, line)
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), line)
	}
}

// GetDigest returns a hash of the traced events, their times and their order.
func (w *World) GetDigest() uint64 { return w.digest.Sum64() }

// Requiref ends the run with a violation unless condition holds.
func (w *World) Requiref(condition bool, format string, arguments ...any) {
	if !condition && w.failure == nil {
		w.failure = fmt.Errorf("at %s: %w", w.now, fmt.Errorf(format, arguments...))
		w.Tracef("violation: %v", w.failure)
	}
}

// Check panics on an error that no injected fault explains.
func Check(err error) {
	if err != nil {
		panic(err)
	}
}

// DrawChance returns true with the given probability.
func (w *World) DrawChance(probability float64) bool { return w.Random.Float64() < probability }

// DrawDuration returns a duration from low to high.
func (w *World) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Random.Int64N(int64(high-low)+1))
}

// DrawElement returns one of values.
func DrawElement[T any](w *World, values ...T) T { return values[w.Random.IntN(len(values))] }

// Run runs main as a task until it returns or a check fails, and then kills all
// processes. A panic, and a run that outlasts timeLimit, are violations too.
func (w *World) Run(timeLimit time.Duration, main func()) error {
	isDone := false
	w.NewProcess("main").Go(func() {
		main()
		isDone = true
	})
	for !isDone && w.failure == nil {
		next := heap.Pop(&w.events).(event)
		w.now = next.time
		if w.now > timeLimit || w.eventCount > maxEventCount {
			w.Requiref(false, "the run did not end within %s and %d events", timeLimit, maxEventCount)
		}
		w.catchPanic(next.run)
	}
	for _, process := range w.processes {
		process.Kill()
	}
	return w.failure
}

func (w *World) catchPanic(function func()) {
	defer func() {
		if value := recover(); value != nil && value != (killSignal{}) {
			w.Requiref(false, "panic: %v\n%s", value, debug.Stack())
		}
	}()
	function()
}

// After runs function after delay.
func (w *World) After(delay time.Duration, function func()) {
	w.eventCount++
	heap.Push(&w.events, event{w.now + delay, w.eventCount, function})
}

type event struct {
	time  time.Duration
	order uint64
	run   func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].order < q[j].order
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
