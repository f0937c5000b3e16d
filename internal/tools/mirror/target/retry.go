package target

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 10 * time.Second
	// openRetryTimeout is short, because a target that has never answered is probably misspelled.
	openRetryTimeout = 10 * time.Second
)

// errNotExecuted marks the error of a request that the target has refused or never received.
var errNotExecuted = errors.New("the request was not executed")

// faultModel describes how a backend fails.
type faultModel struct {
	// isTransient reports whether a request that failed with an error can succeed later.
	isTransient func(error) bool
	// isObjectFault reports whether damage to one object can be the cause of a read's error.
	isObjectFault func(error) bool
	// retryTimeout is how long a request is repeated after its first failure.
	retryTimeout time.Duration
	// requestLifetime bounds how long after its failure a request can still take effect.
	requestLifetime time.Duration
}

// retryingBackend repeats the requests that fail transiently, and tracks the deletions whose outcome is unknown.
type retryingBackend struct {
	inner  backend
	faults faultModel
	// retryTimeout is openRetryTimeout until Open has succeeded.
	retryTimeout time.Duration
	// unreadableKeys has the keys for which getObject has reported a permanent failure.
	unreadableKeys sync.Map

	mu sync.Mutex
	// deletionDeadline is the time after which no failed deletion can take effect.
	deletionDeadline time.Time
}

func newRetryingBackend(inner backend, faults faultModel) *retryingBackend {
	return &retryingBackend{inner: inner, faults: faults, retryTimeout: openRetryTimeout}
}

func (r *retryingBackend) retryRequest(ctx context.Context, sendRequest func() error) error {
	return r.retryRequestFor(ctx, r.retryTimeout, sendRequest)
}

func (r *retryingBackend) retryRequestFor(ctx context.Context, timeout time.Duration, sendRequest func() error) error {
	var deadline ctxtime.Deadline
	for retryIndex := 0; ctx.Err() == nil; retryIndex++ {
		err := sendRequest()
		if err == nil || !r.faults.isTransient(err) {
			return err
		}
		if retryIndex == 0 {
			deadline = ctxtime.NewDeadline(timeout)
		} else if deadline.HasPassed() {
			return fmt.Errorf("%d attempts in %s failed: %w", retryIndex+1, timeout, err)
		}
		ctxtime.Sleep(ctx, backoff.GetDelay(minRetryDelay, maxRetryDelay, retryIndex))
	}
	return context.Cause(ctx)
}

func (r *retryingBackend) putObject(ctx context.Context, key string, data []byte, isExclusive bool) error {
	defer r.unreadableKeys.Delete(key)
	return r.retryRequest(ctx, func() error { return r.inner.putObject(ctx, key, data, isExclusive) })
}

func (r *retryingBackend) statObject(ctx context.Context, key string) error {
	return r.retryRequest(ctx, func() error { return r.inner.statObject(ctx, key) })
}

// deleteObject finishes its current attempt after the end of ctx, because cancellation does not revoke a request.
func (r *retryingBackend) deleteObject(ctx context.Context, key string) error {
	return r.retryRequest(ctx, func() error {
		err := r.inner.deleteObject(context.WithoutCancel(ctx), key)
		if err != nil && !errors.Is(err, errNotExecuted) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.deletionDeadline = time.Now().Add(r.faults.requestLifetime)
		}
		return err
	})
}

// listKeys continues a failed listing after the last key that it has yielded.
func (r *retryingBackend) listKeys(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for lastKey, isFinished := "", false; !isFinished; {
			err := r.retryRequest(ctx, func() error {
				startKey := lastKey
				for key, err := range r.inner.listKeys(ctx, prefix, startKey) {
					if err != nil && lastKey != startKey {
						return nil // Progress restarts retryTimeout.
					} else if err != nil {
						return err
					}
					if lastKey = key; !yield(key, nil) {
						break
					}
				}
				isFinished = true
				return nil
			})
			if err != nil {
				yield("", err)
				return
			}
		}
	}
}

// GetDeletionDeadline returns the time until which a deletion that t has sent can still take effect.
func (t *Target) GetDeletionDeadline() time.Time {
	t.backend.mu.Lock()
	defer t.backend.mu.Unlock()
	return t.backend.deletionDeadline
}

// GetRequestLifetime bounds how long after the end of a process its requests can still take effect.
func (t *Target) GetRequestLifetime() time.Duration { return t.backend.faults.requestLifetime }
