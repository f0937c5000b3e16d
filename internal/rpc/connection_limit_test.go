package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func TestConnectionLimitClosesTheLongestIdleConnection(t *testing.T) {
	f := newFixture(t)
	limit := f.server.Server.connectionLimit
	limit.mu.Lock()
	limit.maxCount = 2
	limit.mu.Unlock()
	var pools []*Pool
	for index := range 3 {
		pools = append(pools, f.newEndpoint("client", pki.RoleClient).Pool)
		hasDialed, err := pools[index].ConnectBulk(t.Context(), f.address)
		require.NoError(t, err)
		require.True(t, hasDialed)
		require.Eventually(t, func() bool {
			limit.mu.Lock()
			defer limit.mu.Unlock()
			return len(limit.mu.connections) == min(index+1, limit.maxCount)
		}, time.Minute, time.Millisecond)
	}
	require.Eventually(t, func() bool { return !pools[0].IsBulkConnected(f.address) }, time.Minute, time.Millisecond)
	require.True(t, pools[1].IsBulkConnected(f.address))
	_, _, err := bulkEchoMethod.Call(t.Context(), pools[0], f.address, &rawMessage{}, []byte("block"))
	require.NoError(t, err)
}

func TestNewConnectionAmongLongPollsIsNotClosed(t *testing.T) {
	server, limit := &Server{startTime: time.Now()}, newConnectionLimit()
	var added *serverConnection
	for _, callCount := range []int32{1, 1, 1, 0} {
		added = &serverConnection{connection: new(connection), server: server}
		added.callCount.Store(callCount)
		limit.mu.connections[added] = true
	}
	require.Nil(t, limit.chooseIdleConnectionLocked())
	server.startTime = server.startTime.Add(-minContendedIdleTime)
	require.Same(t, added, limit.chooseIdleConnectionLocked())
}
