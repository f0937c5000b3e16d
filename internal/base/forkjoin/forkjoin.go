// Package forkjoin runs recursive work, such as a tree walk, with bounded
// parallelism. A task runs on its caller's goroutine when no other is free, so
// nested groups cannot deadlock, as they do with errgroup's limit.
package forkjoin

import (
	"context"
	"sync"
)

// Pool bounds the goroutines of all of its groups together.
type Pool struct {
	permits chan struct{}
}

// NewPool returns a pool that runs up to parallelism tasks concurrently, counting
// the goroutine that starts the work.
func NewPool(parallelism int) *Pool {
	return &Pool{permits: make(chan struct{}, max(parallelism-1, 0))}
}

// Group is a set of tasks whose first error cancels the others.
type Group struct {
	pool   *Pool
	ctx    context.Context
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup
}

// Run calls fork, waits for the tasks that it started, and returns the first
// error of any of them, or the cause of the end of ctx.
func (p *Pool) Run(ctx context.Context, fork func(ctx context.Context, group *Group) error) error {
	group := &Group{pool: p}
	group.ctx, group.cancel = context.WithCancelCause(ctx)
	defer group.cancel(nil)
	group.runTask(func() error { return fork(group.ctx, group) })
	group.tasks.Wait()
	return context.Cause(group.ctx)
}

// Go runs task, unless the group has already failed.
func (g *Group) Go(task func() error) {
	select {
	case g.pool.permits <- struct{}{}:
		g.tasks.Go(func() {
			defer func() { <-g.pool.permits }()
			g.runTask(task)
		})
	default:
		g.runTask(task)
	}
}

func (g *Group) runTask(task func() error) {
	if g.ctx.Err() != nil {
		return
	}
	if err := task(); err != nil {
		g.cancel(err)
	}
}
