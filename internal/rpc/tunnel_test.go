package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// tunnelFixture has two metadata nodes. The fixture's server is the target.
type tunnelFixture struct {
	*fixture
	proxy        *Endpoint
	proxyAddress string
}

func newTunnelFixture(t *testing.T) *tunnelFixture {
	f := &tunnelFixture{fixture: newFixture(t)}
	f.server, f.address = f.startServer(pki.RoleMeta, "127.0.0.1:0")
	f.proxy, f.proxyAddress = f.startServer(pki.RoleMeta, "127.0.0.1:0")
	f.publishAddresses()
	return f
}

func (f *tunnelFixture) publishAddresses() {
	f.client.AllMetaAddresses.Store([]string{f.address, f.proxyAddress})
	f.proxy.AllMetaAddresses.Store([]string{f.address, f.proxyAddress})
}

func (f *tunnelFixture) callThroughTunnel(caller *Endpoint) error {
	caller.Pool.proxyByTarget.Store(f.address, f.proxyAddress)
	return f.callEcho(caller)
}

// failOnceListener closes its first connection.
type failOnceListener struct {
	net.Listener
	hasFailed atomic.Bool
}

func (l *failOnceListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil && !l.hasFailed.Swap(true) {
		connection.Close()
		return l.Listener.Accept()
	}
	return connection, err
}

func TestFailedDialOpensATunnelUntilADirectDialSucceeds(t *testing.T) {
	t.Parallel()
	f := newTunnelFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go f.server.Server.Serve(&failOnceListener{Listener: listener})
	f.address = listener.Addr().String()
	f.publishAddresses()
	customMethod.Handle(f.server.Server, func(ctx context.Context, _ *rawMessage) (*rawMessage, error) {
		return &rawMessage{[]byte(GetPeer(ctx).Name)}, nil
	})
	pool := f.client.Pool

	require.Error(t, f.callEcho(f.client))
	require.Eventually(t, func() bool { return pool.IsTunneled(f.address) }, time.Minute, time.Millisecond)
	response, err := customMethod.Call(t.Context(), pool, f.address, &rawMessage{make([]byte, 1<<20)})
	require.NoError(t, err)
	require.Equal(t, "client0", string(response.data))

	require.Eventually(t, func() bool { return !pool.IsTunneled(f.address) }, time.Minute, time.Millisecond)
	f.proxy.Close()
	require.NoError(t, f.callEcho(f.client))
}

func TestFailedDialOpensATunnelDuringAPathCheck(t *testing.T) {
	f := newTunnelFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go f.server.Server.Serve(&failOnceListener{Listener: listener})
	f.address = listener.Addr().String()
	f.publishAddresses()
	f.client.Pool.CheckPath(f.address)
	require.Error(t, f.callEcho(f.client))
	require.Eventually(t, func() bool { return f.client.Pool.IsTunneled(f.address) }, time.Minute, time.Millisecond)
}

func TestTunnelMovesToAnotherProxy(t *testing.T) {
	f := newTunnelFixture(t)
	require.NoError(t, f.callThroughTunnel(f.client))
	failedProxy := f.proxy
	f.proxy, f.proxyAddress = f.startServer(pki.RoleMeta, "127.0.0.1:0")
	f.publishAddresses()
	failedProxy.Close()
	require.Eventually(t, func() bool { return f.callEcho(f.client) == nil }, time.Minute, time.Millisecond)
	require.Equal(t, f.proxyAddress, f.client.Pool.getRoute(f.address, laneSmall).proxyAddress)
}

func TestOverdueCallOnAWorkingLinkOpensNoTunnel(t *testing.T) {
	f := newTunnelFixture(t)
	require.NoError(t, f.callEcho(f.client))
	f.client.Pool.CheckPath(f.address)
	require.Eventually(t, func() bool {
		_, isRunning := f.client.Pool.pathChecks.Load(pathCheck{address: f.address})
		return !isRunning
	}, time.Minute, time.Millisecond)
	require.Nil(t, f.client.Pool.getFirstConnection(route{address: f.address, proxyAddress: f.proxyAddress}))
}

func TestTunnelGrantsNoFurtherAccess(t *testing.T) {
	f := newTunnelFixture(t)
	scope, err := pki.NewScope(true, nil)
	require.NoError(t, err)
	identity, err := f.authority.IssueIdentity(pki.Principal{Name: "scoped", Role: pki.RoleClient, Scope: scope})
	require.NoError(t, err)
	scoped := NewEndpoint(identity)
	defer scoped.Close()
	require.ErrorContains(t, f.callThroughTunnel(scoped), "test.Echo is not served to the scoped certificate")

	require.ErrorContains(t, f.callThroughTunnel(f.newEndpoint("meta9", pki.RoleMeta)), "needs the role")
	f.proxy.AddRevokedNames([]string{"client1"})
	require.ErrorContains(t, f.callThroughTunnel(f.newEndpoint("client1", pki.RoleClient)), "is revoked")

	_, f.address = f.startServer(pki.RoleStorage, "127.0.0.1:0")
	err = f.callThroughTunnel(f.client)
	require.ErrorContains(t, err, "is not a metadata node of the cluster map")
	require.True(t, fserr.Is(err, fserr.Unavailable))
}

func TestConnectionLimitDoesNotCloseATunnel(t *testing.T) {
	f := newTunnelFixture(t)
	limit := f.proxy.Server.connectionLimit
	limit.mu.Lock()
	limit.maxCount = 1
	limit.mu.Unlock()
	other := f.newEndpoint("client1", pki.RoleClient)
	customMethod.Handle(f.server.Server, func(ctx context.Context, request *rawMessage) (*rawMessage, error) {
		return echoMethod.Call(ctx, other.Pool, f.proxyAddress, request)
	})
	require.NoError(t, f.callThroughTunnel(f.client))
	_, err := customMethod.Call(t.Context(), f.client.Pool, f.address, &rawMessage{})
	require.NoError(t, err)
}
