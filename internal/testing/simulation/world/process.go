package world

import (
	"iter"
	"slices"
	"time"
)

// Process owns events and tasks, which stop when it is paused or killed.
type Process struct {
	// Machine is the process's name on the network.
	Machine string

	world       *World
	isKilled    bool
	pausedUntil time.Duration
	tasks       []*task
}

// task is a coroutine. It runs only while an event resumes it.
type task struct {
	process *Process
	next    func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
}

// killSignal is the panic that unwinds the stack of a killed task.
type killSignal struct{}

// NewProcess starts a process on the given machine.
func (w *World) NewProcess(machine string) *Process {
	process := &Process{Machine: machine, world: w}
	w.processes = append(w.processes, process)
	return process
}

// GetCurrentProcess returns the process of the calling task.
func (w *World) GetCurrentProcess() *Process { return w.current.process }

// After runs function after delay, or later if the process is then paused.
func (p *Process) After(delay time.Duration, function func()) {
	w := p.world
	w.After(delay, func() {
		switch {
		case p.isKilled:
		case w.now < p.pausedUntil:
			// Whatever became due during a pause runs in any order.
			p.After(p.pausedUntil-w.now+w.DrawDuration(0, time.Millisecond), function)
		default:
			function()
		}
	})
}

// Pause stops the process for duration.
func (p *Process) Pause(duration time.Duration) {
	p.pausedUntil = max(p.pausedUntil, p.world.now+duration)
}

// Kill ends the process. The caller must not be one of its tasks.
func (p *Process) Kill() {
	p.isKilled = true
	caller := p.world.current
	for _, t := range p.tasks {
		p.world.current = t
		t.stop()
	}
	p.world.current, p.tasks = caller, nil
}

// Go starts function as a task.
func (p *Process) Go(function func()) {
	p.After(0, func() {
		t := &task{process: p}
		t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			t.yield = yield
			p.world.catchPanic(function)
		})
		p.tasks = append(p.tasks, t)
		t.resume()
	})
}

func (t *task) resume() {
	p := t.process
	p.world.current = t
	if _, isSuspended := t.next(); !isSuspended {
		p.tasks = slices.DeleteFunc(p.tasks, func(other *task) bool { return other == t })
	}
	p.world.current = nil
}

// Await suspends the calling task until the first call of the function that it
// passes to start, and returns that call's argument.
func Await[T any](w *World, start func(complete func(T))) (result T) {
	t, isComplete := w.current, false
	start(func(value T) {
		if !isComplete {
			isComplete, result = true, value
			t.process.After(0, t.resume)
		}
	})
	if !t.yield(struct{}{}) {
		panic(killSignal{})
	}
	return result
}

// Sleep suspends the calling task for duration.
func (w *World) Sleep(duration time.Duration) {
	t := w.current
	t.process.After(duration, t.resume)
	if !t.yield(struct{}{}) {
		panic(killSignal{})
	}
}

// WaitUntil polls condition, and reports whether it held before the timeout.
func (w *World) WaitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := w.now + timeout; !condition(); w.Sleep(20 * time.Millisecond) {
		if w.now > deadline {
			return false
		}
	}
	return true
}

// RunAll runs function(0) to function(count-1) as tasks of the calling task's
// process, and waits for them.
func (w *World) RunAll(count int, function func(index int)) {
	if count == 0 {
		return
	}
	process, remainingCount := w.GetCurrentProcess(), count
	Await(w, func(complete func(struct{})) {
		for index := range count {
			process.Go(func() {
				function(index)
				if remainingCount--; remainingCount == 0 {
					complete(struct{}{})
				}
			})
		}
	})
}
