package metaclient

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestLockWaitersLeaveCapacityForOtherCalls(t *testing.T) {
	// A connection with connectionCapacity calls in flight refuses lookups and mutations.
	const waiterCount, connectionCapacity = 4000, 3584
	client, server := newScriptedClient(t)
	getLockRequests := scriptReplies(server, namespacepb.Mutate, syscall.EAGAIN)
	var pollCount atomic.Int64
	namespacepb.TestLock.Handle(server,
		func(ctx context.Context, _ *namespacepb.TestLockRequest) (*namespacepb.TestLockResponse, error) {
			assert.Less(t, pollCount.Add(1), int64(connectionCapacity))
			defer pollCount.Add(-1)
			ctxtime.Sleep(ctx, 3*time.Second)
			return &namespacepb.TestLockResponse{Conflict: new(namespacepb.Lock)}, nil
		})
	var waiters sync.WaitGroup
	defer waiters.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for owner := range uint64(waiterCount) {
		waiters.Go(func() {
			_, err := client.WaitLock(ctx, 2, &namespacepb.Lock{Owner: owner})
			assert.ErrorIs(t, err, syscall.EINTR)
		})
	}
	require.Eventually(t, func() bool { return len(getLockRequests()) >= waiterCount }, time.Minute, time.Millisecond)
}
