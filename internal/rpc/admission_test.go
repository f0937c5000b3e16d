package rpc

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// fillWindow gives the server a window of size 0.
func fillWindow(server *Server, maxWait time.Duration) {
	server.admission = fairqueue.NewWindow(fairqueue.WindowOptions{MaxWait: maxWait})
}

func TestOnlyLimitedCallsOfClientsAreQueued(t *testing.T) {
	f := newFixture(t)
	fillWindow(f.server.Server, time.Second)
	limitedMethod := NewMethod[rawMessage, rawMessage](9, "test.Limited", pki.RoleAny).WithAdmissionLimit()
	limitedMethod.Handle(f.server.Server, func(_ context.Context, m *rawMessage) (*rawMessage, error) { return m, nil })
	user := fairqueue.NewUser(1000)
	var queued sync.WaitGroup
	queued.Go(func() {
		_, err := limitedMethod.Call(fairqueue.WithUser(t.Context(), user), f.client.Pool, f.address, &rawMessage{})
		assert.True(t, IsAdmissionRefusal(err), "error: %v", err)
	})
	require.NoError(t, f.callEcho(f.client))
	_, err := limitedMethod.Call(t.Context(), f.newEndpoint("meta0", pki.RoleMeta).Pool, f.address, &rawMessage{})
	require.NoError(t, err)
	queued.Wait()
	statistics, refusedCount := f.server.Server.GetAdmissionStatistics()
	require.EqualValues(t, 1, refusedCount)
	require.Len(t, statistics.Shares, 1)
	require.Equal(t, user, statistics.Shares[0].User)
	require.GreaterOrEqual(t, statistics.Shares[0].WaitTime, time.Second)
}

func TestFullQueueRefusesOnlyUsersThatWait(t *testing.T) {
	server := newFixture(t).server.Server
	fillWindow(server, time.Second)
	c := &serverConnection{connection: new(connection), server: server}
	busy, quiet := header{callID: 1 << callIDUserShift}, header{callID: 2 << callIDUserShift}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { assert.Error(t, server.admission.Acquire(ctx, new(fairqueue.Ticket), c.getFlow(busy), 1)) }()
	require.Eventually(t, func() bool { return server.admission.HasWaiters(c.getFlow(busy)) },
		time.Minute, time.Millisecond)
	require.NoError(t, c.checkCapacity(busy))
	server.queuedCallCount.Store(maxQueuedCalls)
	fserrtest.RequireKind(t, c.checkCapacity(busy), fserr.Overloaded)
	require.NoError(t, c.checkCapacity(quiet))
}

func TestBulkCallsDoNotWaitBehindLargeTransfersOfOthers(t *testing.T) {
	f := newFixture(t)
	pool, main := f.client.Pool, route{address: f.address, lane: laneBulk}
	own, other := transfer{isLarge: true, user: 1}, transfer{isLarge: true, user: 2}
	first := pool.chooseSeparateConnection(main, own)
	small := pool.chooseSeparateConnection(main, transfer{isSmall: true})
	foreign := pool.chooseSeparateConnection(main, other)
	require.NotSame(t, first, small)
	require.NotSame(t, first, foreign)
	require.NotSame(t, small, foreign)
}

func TestBusyConnectionGetsItsSideRouteInAdvance(t *testing.T) {
	f := newFixture(t)
	pool, large := f.client.Pool, transfer{isLarge: true}
	busy := pool.chooseSeparateConnection(route{address: f.address, lane: laneBulk}, large)
	require.Eventually(t, func() bool {
		side := pool.getFirstConnection(route{address: f.address, lane: laneBulk, side: transfer{isSmall: true}})
		return side != nil && side.isEstablished()
	}, time.Minute, time.Millisecond)
	busy.endTransfer(large)
	require.Eventually(t, func() bool {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		return !pool.mu.isWatchingLink
	}, time.Minute, time.Millisecond)
}
