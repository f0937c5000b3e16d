package multiraft

import (
	"context"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
)

type outcome struct {
	value any
	term  uint64
	err   error
}

// request is the core.Waiter of a blocked caller.
type request struct {
	host    *Host
	outcome outcome
	next    *request
	// done has room for the one signal that outcome is set.
	done chan struct{}
}

var requestPool = sync.Pool{New: func() any { return &request{done: make(chan struct{}, 1)} }}

// Complete runs in the executor, and leaves the wake-up to the end of the round.
func (r *request) Complete(value any, term uint64, err error) {
	effects := &r.host.effects
	r.outcome, r.next, effects.completed = outcome{value, term, err}, effects.completed, r
}

// wakeCaller returns the next request of the list.
func (r *request) wakeCaller() (next *request) {
	next = r.next
	r.done <- struct{}{}
	return next
}

// runRequest submits an input that completes its waiter, and waits for that.
func (host *Host) runRequest(ctx context.Context, input func(core.Waiter)) outcome {
	if err := ctx.Err(); err != nil {
		return outcome{err: err}
	}
	r := requestPool.Get().(*request)
	r.host = host
	if !host.executor.submit(func() { input(r) }) {
		return outcome{err: fserr.New(fserr.Unavailable, "the Raft host has stopped: %v", host.Err())}
	}
	select {
	case <-r.done:
		result := r.outcome
		*r = request{done: r.done}
		requestPool.Put(r)
		return result
	case <-ctx.Done():
		return outcome{err: ctx.Err()}
	}
}
