package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func TestAdmissionLimitsRunningCallsAndIsFair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isIdle atomic.Bool
		started, start := make(chan *serverCall, 2*maxQueuedCalls), time.Now()
		a := &admission{startCall: func(call *serverCall) { started <- call }, getCPUTime: func() time.Duration {
			if isIdle.Load() {
				return 0
			}
			return time.Since(start)
		}}
		busy, quiet := &serverConnection{connection: new(connection)}, &serverConnection{connection: new(connection)}
		for range maxRunningCalls + maxQueuedCalls {
			require.NoError(t, a.checkCapacity(busy))
			a.submitCall(&serverCall{connection: busy})
		}
		fserrtest.RequireKind(t, a.checkCapacity(busy), fserr.Overloaded)
		require.NoError(t, a.checkCapacity(quiet))
		a.submitCall(&serverCall{connection: quiet})
		time.Sleep(generationDuration)
		synctest.Wait()
		require.Len(t, started, maxRunningCalls)

		a.finishCall(<-started)
		a.finishCall(<-started)
		require.Len(t, started, maxRunningCalls)
		require.Empty(t, quiet.queuedCalls)

		isIdle.Store(true)
		time.Sleep(time.Second)
		require.Len(t, started, maxRunningCalls+maxQueuedCalls-1, "blocked calls must not delay the others")
	})
}

func TestOnlyLimitedCallsOfClientsAreQueued(t *testing.T) {
	f := newFixture(t)
	limitedMethod := NewMethod[rawMessage, rawMessage](9, "test.Limited", pki.RoleAny).WithAdmissionLimit()
	limitedMethod.Handle(f.server.Server, func(_ context.Context, m *rawMessage) (*rawMessage, error) { return m, nil })
	callLimited := func(caller *Endpoint) {
		_, err := limitedMethod.Call(t.Context(), caller.Pool, f.address, &rawMessage{})
		assert.NoError(t, err)
	}
	a := &f.server.Server.admission
	a.mu.Lock()
	a.mu.runningCounts[0], a.mu.isMonitoring = maxRunningCalls, true
	a.mu.Unlock()
	var queued sync.WaitGroup
	queued.Go(func() { callLimited(f.client) })
	require.Eventually(t, func() bool {
		queuedCount, _ := f.server.Server.GetAdmissionCounts()
		return queuedCount == 1
	}, time.Minute, time.Millisecond)

	require.NoError(t, f.callEcho(f.client))
	callLimited(f.newEndpoint("meta0", pki.RoleMeta))
	a.finishCall(new(serverCall))
	queued.Wait()
}
