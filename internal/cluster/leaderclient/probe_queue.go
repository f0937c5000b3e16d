package leaderclient

import (
	"context"
	"time"
)

// probeQueue holds the overdue calls of a group. Only the first has a timer, so the wake-ups of a
// client grow with its probes, not with its calls.
type probeQueue struct {
	// turn is held by the call that waits for the time of the next probe.
	turn chan struct{}
	// answered is closed when a leader of the group answers.
	answered chan struct{}
}

func (g *groupState) getProbeQueue() *probeQueue {
	for {
		if queue := g.probeQueue.Load(); queue != nil {
			return queue
		}
		g.probeQueue.CompareAndSwap(nil, &probeQueue{turn: make(chan struct{}, 1), answered: make(chan struct{})})
	}
}

func (g *groupState) releaseProbeQueue() {
	if queue := g.probeQueue.Swap(nil); queue != nil {
		close(queue.answered)
	}
}

// waitForProbeTurn returns true when s may try to probe. It returns false when a leader has answered,
// and at the end of ctx or deadline.
func (r *Router) waitForProbeTurn(ctx context.Context, s *search, deadline time.Time) bool {
	group := r.getGroup(s.group)
	queue := group.getProbeQueue()
	if s.isNewLeader(group.leader.Load()) {
		return false
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case queue.turn <- struct{}{}:
		defer func() { <-queue.turn }()
	case <-queue.answered:
		return false
	case <-ctx.Done():
		return false
	}
	next := group.nextProbe.Load()
	if next == nil {
		return true
	}
	select {
	case <-time.After(time.Until(*next)):
		return true
	case <-queue.answered:
		return false
	case <-ctx.Done():
		return false
	}
}
