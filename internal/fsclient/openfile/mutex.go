package openfile

import (
	"context"
	"sync"
)

// ioMutex is a mutex that is held across I/O, so that a context must be able to end the
// wait for it. The zero value is unlocked.
type ioMutex struct {
	initialization sync.Once
	token          chan struct{}
}

// lock fails only if it has to wait and ctx ends.
func (m *ioMutex) lock(ctx context.Context) error {
	m.initialization.Do(func() { m.token = make(chan struct{}, 1) })
	select {
	case m.token <- struct{}{}:
		return nil
	default:
	}
	select {
	case m.token <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *ioMutex) unlock() { <-m.token }
