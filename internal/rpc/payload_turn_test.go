package rpc

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

var limitedPutMethod = NewBulkMethod[rawMessage, rawMessage](10, "test.Put", pki.RoleAny).WithAdmissionLimit()

func waitForWaiterCount(t *testing.T, server *Server, expected int) {
	require.Eventually(t, func() bool { return server.admission.GetStatistics().WaiterCount == expected },
		time.Minute, time.Millisecond)
}

const testPayloadBytes = 1 << 20

func (f *fixture) handlePuts() {
	limitedPutMethod.Handle(f.server.Server,
		func(_ context.Context, request *rawMessage, _ []byte) (*rawMessage, []byte, error) {
			return request, nil, nil
		})
}

func (f *fixture) callPut(ctx context.Context, user fairqueue.User, byteCount int) error {
	ctx = fairqueue.WithUser(ctx, user)
	_, _, err := limitedPutMethod.Call(ctx, f.client.Pool, f.address, &rawMessage{}, make([]byte, byteCount))
	return err
}

func TestServerAsksForTurnsOnceAPayloadHasWaitedBesideAnotherUser(t *testing.T) {
	f := newFixture(t)
	f.handlePuts()
	window := f.server.Server.admission
	require.Eventually(t, func() bool {
		return f.callPut(t.Context(), 1, 1) == nil && f.callPut(t.Context(), 2, 1) == nil && window.HasSeveralUsers()
	}, time.Minute, time.Millisecond)
	connection := f.client.Pool.getFirstConnection(route{address: f.address, lane: laneBulk})
	require.False(t, connection.needsTurn.Load())
	require.Eventually(t, func() bool {
		ticket := new(fairqueue.Ticket) // It fills the window until it stops counting.
		assert.NoError(t, window.Acquire(t.Context(), ticket, fairqueue.Flow{User: 2}, 1<<40))
		defer window.Finish(ticket, 0)
		return f.callPut(t.Context(), 1, testPayloadBytes) == nil && connection.needsTurn.Load()
	}, time.Minute, time.Millisecond)
	submittedCount := f.server.Server.GetLimitedCallCount()
	require.NoError(t, f.callPut(t.Context(), 1, testPayloadBytes))
	require.Equal(t, submittedCount+1, f.server.Server.GetLimitedCallCount(), "the call uses the ticket of its turn")
}

func TestPayloadIsNotSentBeforeItsTurn(t *testing.T) {
	f := newFixture(t)
	f.handlePuts()
	server := f.server.Server
	fillWindow(server, time.Minute)
	server.turnEndTime.Store(int64(time.Hour))
	_, _, err := bulkEchoMethod.Call(t.Context(), f.client.Pool, f.address, &rawMessage{}, nil)
	require.NoError(t, err)
	connection := f.client.Pool.getFirstConnection(route{address: f.address, lane: laneBulk})
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	calls.Go(func() { assert.ErrorIs(t, f.callPut(ctx, 1, testPayloadBytes), context.Canceled) })
	waitForWaiterCount(t, server, 1)
	require.Less(t, connection.socket.writtenBytes.Load(), uint64(minTurnPayloadBytes))
	cancel()
	calls.Wait()
	waitForWaiterCount(t, server, 0)
}
