package metaclient

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
)

// backgroundRetryInterval separates the attempts of a call, which fails immediately if the connection pool is closed.
const backgroundRetryInterval = 100 * time.Millisecond

// retryList repeats calls in the background, and lets later calls wait for those
// that they must follow. A Key describes one call. The zero value is ready.
type retryList[Key any] struct {
	pending watch.Value[[]*Key]
}

func (l *retryList[Key]) countCalls() int {
	return len(l.pending.Load())
}

// startCall repeats call until its error is not Unavailable, or ctx ends.
func (l *retryList[Key]) startCall(ctx context.Context, key *Key, call func() error) {
	l.pending.Update(func(keys []*Key) []*Key { return append(keys, key) })
	go func() {
		defer l.pending.Update(func(keys []*Key) []*Key {
			return slices.DeleteFunc(slices.Clone(keys), func(other *Key) bool { return other == key })
		})
		for ctx.Err() == nil && fserr.Is(call(), fserr.Unavailable) {
			ctxtime.Sleep(ctx, backgroundRetryInterval)
		}
	}()
}

// waitForCalls returns when no call with a matching key is pending.
func (l *retryList[Key]) waitForCalls(ctx context.Context, timeout time.Duration, matches func(*Key) bool) error {
	if l.countCalls() == 0 {
		return nil
	}
	ctx, cancel := ctxtime.WithRunningTimeout(ctx, timeout)
	defer cancel()
	_, err := l.pending.WaitUntil(ctx, func(keys []*Key) bool { return !slices.ContainsFunc(keys, matches) })
	return err
}
