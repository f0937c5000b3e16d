package leaderclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

func TestRefusedCallsShareOneRetryBudget(t *testing.T) {
	const callCount = 200
	var hasRecovered atomic.Bool
	group := startFakeGroup(t, Options{}, func(context.Context, []string) error {
		if hasRecovered.Load() {
			return nil
		}
		return fserr.New(fserr.Overloaded, "the queue is full")
	})
	start := time.Now()
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error {
			_, err := group.callLeader(t.Context())
			return err
		})
	}
	countRetries := func() int { return int(group.callCounts[0].Load()) - callCount }
	require.Eventually(t, func() bool { return countRetries() >= 3 }, time.Minute, 50*time.Millisecond)
	require.LessOrEqual(t, countRetries(), int(time.Since(start)/minOverloadRetryInterval))
	hasRecovered.Store(true)
	require.NoError(t, calls.Wait())
}

func TestWaitForARetryTokenDoesNotCountTowardsTheTimeout(t *testing.T) {
	var wasRefused atomic.Bool
	group := startFakeGroup(t, Options{Timeout: 3 * time.Second}, func(context.Context, []string) error {
		if wasRefused.Swap(true) {
			return nil
		}
		return fserr.New(fserr.Overloaded, "not admitted: other calls are ahead")
	})
	budget := newRetryBudget()
	budget.turn <- struct{}{} // Other calls are ahead for longer than the timeout.
	group.router.getNode(group.addresses[0]).retryBudget.Store(budget)
	group.requireLeader(t, 0)
}
