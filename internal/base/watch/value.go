// Package watch provides a value whose changes goroutines can wait for.
package watch

import (
	"context"
	"sync"
	"sync/atomic"
)

// Value holds the latest T. The zero Value holds the zero T. It is safe for
// concurrent use, and Load takes no lock.
type Value[T any] struct {
	current atomic.Pointer[revision[T]]
	// updateMutex serializes the calls of Update.
	updateMutex sync.Mutex
}

type revision[T any] struct {
	value T
	// replaced closes when Store installs the next revision.
	replaced chan struct{}
}

// Load returns the value.
func (v *Value[T]) Load() T {
	value, _ := v.Watch()
	return value
}

// Watch returns the value and a channel that closes at the next Store.
func (v *Value[T]) Watch() (T, <-chan struct{}) {
	if v.current.Load() == nil {
		v.current.CompareAndSwap(nil, &revision[T]{replaced: make(chan struct{})})
	}
	current := v.current.Load()
	return current.value, current.replaced
}

// Store replaces the value and wakes all watchers.
func (v *Value[T]) Store(value T) {
	if previous := v.current.Swap(&revision[T]{value, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// Update stores the result of edit, atomically with respect to other calls of
// Update. edit must not modify what a reader of its argument can see.
func (v *Value[T]) Update(edit func(T) T) {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	v.Store(edit(v.Load()))
}

// WaitUntil returns the first value observed for which condition holds. If ctx
// ends first, it returns the last value observed and the error of ctx.
func (v *Value[T]) WaitUntil(ctx context.Context, condition func(T) bool) (T, error) {
	for {
		value, replaced := v.Watch()
		if condition(value) {
			return value, nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}
