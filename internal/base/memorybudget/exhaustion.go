package memorybudget

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const heapPollInterval = 50 * time.Millisecond

// ErrExhausted means that the memory in use has nearly reached the Go runtime's share of the budget.
var ErrExhausted = fmt.Errorf("%w: the mount has nearly reached its memory limit; work on smaller parts of the tree, "+
	"or ask an administrator to raise the limit or to run the command with credentials", syscall.ENOMEM)

// collectionMu keeps concurrent checks from starting one collection each.
var collectionMu sync.Mutex

// isNearLimit compares the stacks and the live heap of the last collection with the runtime's limit.
func isNearLimit() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() > uint64(debug.SetMemoryLimit(-1))/16*15
}

// CheckHeap returns ErrExhausted or nil.
func CheckHeap() error {
	if !isNearLimit() {
		return nil
	}
	collectionMu.Lock()
	defer collectionMu.Unlock()
	if isNearLimit() {
		runtime.GC() // The memory may have been freed since.
	}
	if isNearLimit() {
		return ErrExhausted
	}
	return nil
}

// RunWithinBudget cancels work, whose memory depends on the size of its input, as soon as CheckHeap fails.
func RunWithinBudget(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ctxtime.Sleep(ctx, heapPollInterval) {
			if err := CheckHeap(); err != nil {
				cancel(err)
			}
		}
	}()
	err := work(ctx)
	if err != nil && errors.Is(context.Cause(ctx), ErrExhausted) && !errors.Is(err, ErrExhausted) {
		return fmt.Errorf("%w: %s", ErrExhausted, err.Error()) // The errno of err is only a consequence.
	}
	return err
}
