package namespacetest

import (
	"iter"
	"math/rand/v2"
	"slices"
)

// scheduler runs tasks one at a time, and switches between them at random
// whenever one yields, so that a seed determines the interleaving.
type scheduler struct {
	random *rand.Rand
	tasks  []*task
	// running is nil outside run, where yield does nothing.
	running *task
}

type task struct {
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	// skipCount is the number of turns that the task still skips.
	skipCount int
}

func (s *scheduler) spawn(body func()) {
	t := &task{}
	t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		body()
	})
	s.tasks = append(s.tasks, t)
}

// yield lets other tasks run, occasionally for long enough to finish whole operations.
func (s *scheduler) yield() {
	const pauseProbability, maxPauseTurns = 0.03, 60
	if s.running == nil {
		return
	}
	if s.random.Float64() < pauseProbability {
		s.running.skipCount = s.random.IntN(maxPauseTurns)
	}
	s.running.yield(struct{}{})
}

// run reports whether all tasks finished within maxTurns.
func (s *scheduler) run(maxTurns int) bool {
	for turn := 0; len(s.tasks) > 0 && turn < maxTurns; turn++ {
		index := s.random.IntN(len(s.tasks))
		if t := s.tasks[index]; t.skipCount > 0 {
			t.skipCount--
			continue
		}
		s.running = s.tasks[index]
		if _, isAlive := s.running.resume(); !isAlive {
			s.tasks = slices.Delete(s.tasks, index, index+1)
		}
		s.running = nil
	}
	return len(s.tasks) == 0
}
