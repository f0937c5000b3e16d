package fairqueue

import (
	"context"
	"sync"
	"time"
)

// SemaphoreOptions configures a Semaphore.
type SemaphoreOptions struct {
	Size int64
	// A request for up to SmallCost has its own class. Between two admissions from the queue, such requests may pass
	// the waiters and exceed Size by ReserveCost, so that they do not wait for the release of a large one.
	SmallCost, ReserveCost int64
	// GetWeights may be nil.
	GetWeights func() *Weights
}

// Semaphore is a weighted semaphore within one client. Its waiters take turns by the user of their contexts.
type Semaphore struct {
	options SemaphoreOptions

	mu        sync.Mutex
	scheduler scheduler
	size      int64
	usedCost  int64
	// passedCost is that of the small requests since the last admission from the queue.
	passedCost int64
}

// NewSemaphore returns a semaphore of which nothing is acquired.
func NewSemaphore(options SemaphoreOptions) *Semaphore {
	return &Semaphore{options: options, size: options.Size}
}

// Acquire waits until cost fits. A cost above the size fits an unused semaphore. It fails only if ctx ends first.
func (s *Semaphore) Acquire(ctx context.Context, cost int64) error {
	s.mu.Lock()
	if s.tryAcquireLocked(cost) {
		s.mu.Unlock()
		return nil
	}
	flow, admitted := Flow{User: GetUser(ctx)}, make(signal)
	if cost > s.options.SmallCost {
		flow.Class = 1
	}
	if s.options.GetWeights != nil {
		s.scheduler.weights = s.options.GetWeights()
	}
	s.scheduler.sweepIdleNodes(time.Now())
	w := &waiter{leaf: s.scheduler.findLeaf(flow), cost: cost, starter: admitted}
	s.scheduler.pushWaiter(w)
	s.admitWaitersLocked()
	s.mu.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.isQueued {
		w.removeFromQueue()
	} else {
		s.usedCost -= cost
	}
	s.admitWaitersLocked()
	return ctx.Err()
}

// TryAcquire is Acquire that reports false instead of waiting, and for a cost above the size.
func (s *Semaphore) TryAcquire(cost int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cost <= s.size && s.tryAcquireLocked(cost)
}

func (s *Semaphore) tryAcquireLocked(cost int64) bool {
	reserve := s.options.ReserveCost
	switch {
	case s.scheduler.root.waiterCount == 0 && s.hasRoomLocked(cost):
		s.passedCost = 0
	case cost > 0 && cost <= s.options.SmallCost && s.passedCost+cost <= reserve && s.usedCost+cost <= s.size+reserve:
		s.passedCost += cost
	default:
		return false
	}
	s.usedCost += cost
	return true
}

func (s *Semaphore) hasRoomLocked(cost int64) bool {
	return s.usedCost+cost <= s.size || s.usedCost == 0
}

// Release returns cost, which may be a part of an acquisition or the sum of several.
func (s *Semaphore) Release(cost int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.usedCost -= cost
	s.admitWaitersLocked()
}

// SetSize takes effect immediately for further acquisitions. An Acquire of 0 then waits until the earlier ones fit.
func (s *Semaphore) SetSize(size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.size = size
	s.admitWaitersLocked()
}

// GetUsedCost returns what is acquired.
func (s *Semaphore) GetUsedCost() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usedCost
}

func (s *Semaphore) admitWaitersLocked() {
	for w := s.scheduler.peekWaiter(); w != nil && s.hasRoomLocked(w.cost); w = s.scheduler.peekWaiter() {
		s.scheduler.takeWaiter(w)
		s.usedCost, s.passedCost = s.usedCost+w.cost, 0
		w.starter.Start()
	}
}
