package shard

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/base/workerpool"
)

// systemRuntime implements shardleader.Runtime.
type systemRuntime struct {
	clock *hlc.Clock
}

func (r systemRuntime) Now() int64 {
	return r.clock.Now()
}

func (systemRuntime) Sleep(ctx context.Context, duration time.Duration) error {
	ctxtime.Sleep(ctx, duration)
	return ctx.Err()
}

func (systemRuntime) GetRandom() uint64 {
	return rand.Uint64()
}

func (systemRuntime) RunConcurrently(first, second func()) {
	var tasks sync.WaitGroup
	tasks.Add(1)
	workerpool.Go(func() {
		defer tasks.Done()
		second()
	})
	first()
	tasks.Wait()
}

func (systemRuntime) RunInBackground(task func()) {
	workerpool.Go(task)
}

// clockOrigin precedes every reading of the monotonic clock.
var clockOrigin = time.Now().Add(-time.Second)

func (systemRuntime) ReadMonotonicClock() time.Duration {
	return time.Since(clockOrigin)
}

func (systemRuntime) WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) error {
	select {
	case <-signal:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err()
}
