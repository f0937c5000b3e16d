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
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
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

	tlsConfig    *tls.Config
	revokedNames atomic.Pointer[map[string]bool]
}

// NewEndpoint returns an endpoint that has no connection or listener yet.
func NewEndpoint(identity *pki.Identity) *Endpoint {
	e := &Endpoint{Identity: identity, Clock: new(hlc.Clock), tlsConfig: identity.NewTLSConfig()}
	e.tlsConfig.NextProtos = []string{protocolName}
	e.tlsConfig.DynamicRecordSizingDisabled = true
	e.SetRevokedNames(nil)
	e.Pool, e.Server = newPool(e), newServer(e)
	return e
}

// SetRevokedNames replaces the names whose certificates the endpoint refuses,
// as caller and as server. It applies to established connections too.
func (e *Endpoint) SetRevokedNames(names []string) {
	revokedNames := make(map[string]bool, len(names))
	for _, name := range names {
		revokedNames[name] = true
	}
	e.revokedNames.Store(&revokedNames)
}

// IsRevoked reports whether the certificates of name are revoked.
func (e *Endpoint) IsRevoked(name string) bool {
	return (*e.revokedNames.Load())[name]
}

// Close fails the calls in flight, closes all connections and waits for the
// running handlers.
func (e *Endpoint) Close() {
	e.Pool.Close()
	e.Server.Close()
}
