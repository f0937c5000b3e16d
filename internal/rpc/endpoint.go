// Package rpc carries pipelined protobuf calls over mutual TLS.
//
// A process has one Endpoint: a Pool for the calls that it makes and a Server
// for the calls that it answers. A method is a typed value that both ends
// share, and it names the roles that may call it.
//
// Small calls, bulk calls and one-way messages use separate connections, so
// that neither block data nor client load delays Raft. No caller blocks on a
// socket: every wait honours its context. The package never retries; a failure
// of the transport has the kind fserr.Unavailable, and its outcome is unknown.
package rpc

import (
	"crypto/tls"

	"github.com/vulcan-fs/vulcan/internal/hlc"
	"github.com/vulcan-fs/vulcan/internal/pki"
)

// protocolName is the version of the wire format, negotiated by ALPN.
const protocolName = "vulcan/1"

// Endpoint is the network identity of one process.
type Endpoint struct {
	Identity *pki.Identity
	// Clock is sent with every frame and observes every frame received.
	Clock  *hlc.Clock
	Pool   *Pool
	Server *Server
}

// NewEndpoint returns an endpoint that has no connection or listener yet.
func NewEndpoint(identity *pki.Identity) *Endpoint {
	tlsConfig := identity.NewTLSConfig()
	tlsConfig.NextProtos = []string{protocolName}
	tlsConfig.DynamicRecordSizingDisabled = true
	// The hybrid post-quantum default doubles the CPU cost of a reconnect storm.
	tlsConfig.CurvePreferences = []tls.CurveID{tls.X25519}
	clock := new(hlc.Clock)
	return &Endpoint{
		Identity: identity,
		Clock:    clock,
		Pool:     newPool(tlsConfig, clock),
		Server:   newServer(tlsConfig, clock),
	}
}

// Close fails the calls in flight and closes the server and the pool.
func (e *Endpoint) Close() {
	e.Pool.Close()
	e.Server.Close()
}
