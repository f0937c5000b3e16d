package rpc

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallsShareTheDialOfAServerThatIsSlowToHandshake(t *testing.T) {
	pool := newFixture(t).client.Pool
	unresponsive, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer unresponsive.Close()
	bulkRoute := route{address: unresponsive.Addr().String(), lane: laneBulk}
	first := pool.chooseConnection(bulkRoute)
	for range maxBulkConnections * busyCallCount {
		require.Same(t, first, pool.chooseConnection(bulkRoute))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	wasDialing, err := pool.WaitForBulkDial(ctx, bulkRoute.address)
	require.True(t, wasDialing)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestBusyRouteAddsAConnectionWithoutWaitingForIt(t *testing.T) {
	f := newFixture(t)
	pool, bulkRoute := f.client.Pool, route{address: f.address, lane: laneBulk}
	first := pool.chooseConnection(bulkRoute)
	require.NoError(t, first.waitUntilDialed(t.Context()))
	for range busyCallCount {
		require.Same(t, first, pool.chooseConnection(bulkRoute))
	}
	require.Eventually(t, func() bool {
		return pool.chooseConnection(bulkRoute) != first
	}, time.Minute, time.Millisecond)
}
