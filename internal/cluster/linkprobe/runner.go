package linkprobe

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

// Prober measures one target and holds its results.
type Prober interface {
	// RunProbe makes one probe, and returns the interval from its start to the start of the next.
	RunProbe(ctx context.Context) (interval time.Duration)
}

// Runner probes a changing set of targets, each in its own goroutine. The zero value has no
// targets. It is safe for concurrent use.
type Runner[Target comparable, P Prober] struct {
	workers sync.WaitGroup
	// mu guards loops.
	mu    sync.Mutex
	loops map[Target]probeLoop[P]
}

type probeLoop[P Prober] struct {
	prober P
	cancel context.CancelFunc
}

// SetTargets starts a prober for each new target, which runs until ctx ends. It stops and
// discards the probers of all targets that are not listed.
func (r *Runner[Target, P]) SetTargets(ctx context.Context, targets []Target, newProber func(Target) P) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.loops == nil {
		r.loops = make(map[Target]probeLoop[P])
	}
	for previous, loop := range r.loops {
		if !slices.Contains(targets, previous) {
			loop.cancel()
			delete(r.loops, previous)
		}
	}
	for _, added := range targets {
		if _, isRunning := r.loops[added]; isRunning {
			continue
		}
		ctx, cancel := context.WithCancel(ctx)
		prober := newProber(added)
		r.loops[added] = probeLoop[P]{prober, cancel}
		r.workers.Go(func() {
			for ctx.Err() == nil {
				startTime := time.Now()
				interval := prober.RunProbe(ctx)
				ctxtime.Sleep(ctx, interval-time.Since(startTime))
			}
		})
	}
}

// ListProbers returns the probers of the current targets, in no particular order.
func (r *Runner[Target, P]) ListProbers() (probers []P) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, loop := range r.loops {
		probers = append(probers, loop.prober)
	}
	return probers
}

// Wait returns when all probers have stopped.
func (r *Runner[Target, P]) Wait() {
	r.workers.Wait()
}
