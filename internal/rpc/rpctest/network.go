// Package rpctest connects endpoints over loopback for tests.
package rpctest

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// Network creates endpoints that trust each other. They close with the test.
type Network struct {
	Authority *pki.Authority

	t             testing.TB
	endpointCount atomic.Int32
	// pipes is nil unless the network is simulated.
	pipes *pipeNetwork
}

// NewNetwork returns a network with a new certificate authority.
func NewNetwork(t testing.TB) *Network {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return &Network{Authority: authority, t: t}
}

// NewEndpoint returns a serving endpoint and its address. Handlers may be
// registered at any time.
func (n *Network) NewEndpoint(role pki.Role) (*rpc.Endpoint, string) {
	endpoint := n.NewIdleEndpoint(pki.Principal{Name: fmt.Sprintf("%s%d", role, n.endpointCount.Add(1)), Role: role})
	listener := n.Listen("127.0.0.1:0")
	go endpoint.Server.Serve(listener)
	return endpoint, listener.Addr().String()
}

// NewIdleEndpoint returns an endpoint that does not listen yet.
func (n *Network) NewIdleEndpoint(principal pki.Principal) *rpc.Endpoint {
	identity, err := n.Authority.IssueIdentity(principal)
	require.NoError(n.t, err)
	endpoint := rpc.NewEndpoint(identity)
	endpoint.Pool.SetDialer(n.Dial)
	n.t.Cleanup(endpoint.Close)
	return endpoint
}

// Listen returns a TCP listener on address. A simulated network chooses the address itself.
func (n *Network) Listen(address string) (listener net.Listener) {
	if n.pipes != nil {
		listener = n.pipes.addListener()
	} else {
		var err error
		listener, err = net.Listen("tcp", address)
		require.NoError(n.t, err)
	}
	n.t.Cleanup(func() { listener.Close() })
	return listener
}

// Dial connects to the address of a listener.
func (n *Network) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if n.pipes != nil {
		return n.pipes.dial(ctx, network, address)
	}
	return rpc.Dial(ctx, network, address)
}
