package rpc

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowTransferAmongManyNodesVisitsAndDialsNoOtherConnection(t *testing.T) {
	f := newFixture(t)
	pool, main := f.client.Pool, route{address: f.address, lane: laneBulk}
	pool.mu.Lock()
	for index := range 600 {
		idle := route{address: strconv.Itoa(index), lane: laneBulk}
		pool.mu.connections[idle] = []*clientConnection{newClientConnection()}
		pool.chooseConnectionLocked(idle).release()
	}
	pool.mu.Unlock()
	busy := pool.chooseSeparateConnection(main, transfer{isLarge: true})
	pool.mu.Lock()
	busy.linkCheck.busyTime = time.Now().Add(-sideDialDelay)
	pool.mu.Unlock()

	_, isBusy := pool.checkBusyLink()
	require.True(t, isBusy)
	main.side = transfer{isSmall: true}
	require.Nil(t, pool.getFirstConnection(main))
	pool.mu.Lock()
	defer pool.mu.Unlock()
	require.Equal(t, []*clientConnection{busy}, pool.mu.acquired)
}

func TestSweepForgetsReleasedConnections(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.callEcho(f.client))
	pool := f.client.Pool
	pool.sweepConnections()
	pool.mu.Lock()
	defer pool.mu.Unlock()
	require.Empty(t, pool.mu.acquired)
}
