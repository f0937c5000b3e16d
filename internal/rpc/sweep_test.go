package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func TestSweepKeepsOneConnectionPerNodeLonger(t *testing.T) {
	f := newFixture(t)
	_, mountAddress := f.startServer(pki.RoleClient, "127.0.0.1:0")
	pool := f.client.Pool
	nodeRoute, mountRoute := route{address: f.address, lane: laneBulk}, route{address: mountAddress, lane: laneBulk}
	for _, route := range []route{nodeRoute, nodeRoute, mountRoute} {
		pool.mu.Lock()
		connections := pool.addConnectionLocked(route)
		added := connections[len(connections)-1]
		pool.mu.Unlock()
		require.NoError(t, added.waitUntilDialed(t.Context()))
	}
	countConnectionsAfter := func(idleTime time.Duration) []int {
		for range idleTime / sweepInterval {
			pool.sweepConnections()
		}
		pool.mu.Lock()
		defer pool.mu.Unlock()
		return []int{len(pool.mu.connections[nodeRoute]), len(pool.mu.connections[mountRoute])}
	}
	require.Equal(t, []int{2, 1}, countConnectionsAfter(idleTimeout/2))
	require.Equal(t, []int{1, 0}, countConnectionsAfter(nodeIdleTimeout-idleTimeout))
	pool.chooseConnection(nodeRoute).release()
	require.Equal(t, []int{1, 0}, countConnectionsAfter(nodeIdleTimeout-idleTimeout))
	require.Equal(t, []int{0, 0}, countConnectionsAfter(2*idleTimeout))
}

func TestSweepPingsTheServerOfAWaitingCall(t *testing.T) {
	f := newFixture(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	waiting := f.client.Pool.chooseConnection(route{address: listener.Addr().String(), lane: laneSmall})
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
	server, err := newConnection(t.Context(), accepted, tls.Server, f.server.tlsConfig, f.server.Clock)
	require.NoError(t, err)
	require.NoError(t, waiting.waitUntilDialed(t.Context()))

	f.client.Pool.sweepConnections()
	f.client.Pool.sweepConnections()
	ping, err := server.readHeader()
	require.NoError(t, err)
	require.Equal(t, frameCancel, ping.kind)
}

func TestWaitingCallOutlastsSweeps(t *testing.T) {
	f := newFixture(t)
	customMethod.Handle(f.server.Server, func(ctx context.Context, request *rawMessage) (*rawMessage, error) {
		for range 2 * nodeIdleTimeout / sweepInterval {
			f.client.Pool.sweepConnections()
		}
		if err := f.callEcho(f.client); err != nil {
			return nil, err
		}
		return request, ctx.Err()
	})
	_, err := customMethod.Call(t.Context(), f.client.Pool, f.address, &rawMessage{})
	require.NoError(t, err)
}
