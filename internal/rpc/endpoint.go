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
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// protocolName is the version of the wire format, negotiated by ALPN.
const protocolName = "vulcan/2"

// Endpoint is the network identity of one process.
type Endpoint struct {
	Identity *pki.Identity
	// Clock is sent with every frame and observes every frame received.
	Clock  *hlc.Clock
	Pool   *Pool
	Server *Server
	// MetaAddresses holds the addresses of the control group in the process's
	// latest cluster map, for code that has no map of its own.
	MetaAddresses watch.Value[[]string]
	// AllMetaAddresses holds those of all metadata nodes, which are the proxies and targets of tunnels.
	AllMetaAddresses watch.Value[[]string]
	// Weights holds those of the latest cluster map.
	Weights atomic.Pointer[fairqueue.Weights]
	// Incarnation holds that of the latest cluster map.
	Incarnation watch.Value[Incarnation]
	// StoredIncarnation is the record beside the credentials at the start of the process.
	StoredIncarnation StoredIncarnation
	// RevokedNameCount holds the length of ListRevokedNames.
	RevokedNameCount watch.Value[int]

	tlsConfig *tls.Config
	// clusterTag is a hash of the id given to BindCluster, or 0 before that.
	clusterTag atomic.Uint64
	// revokedNames is replaced, never modified. revocationMutex serializes that.
	revocationMutex sync.Mutex
	revokedNames    atomic.Pointer[map[string]bool]
}

// NewEndpoint returns an endpoint that has no connection or listener yet.
func NewEndpoint(identity *pki.Identity) *Endpoint {
	e := &Endpoint{Identity: identity, Clock: new(hlc.Clock), tlsConfig: identity.NewTLSConfig()}
	e.tlsConfig.NextProtos = []string{protocolName}
	e.tlsConfig.Time = func() time.Time { return identity.GetVerificationTime(e.Clock.GetTime()) }
	e.tlsConfig.DynamicRecordSizingDisabled = true
	e.revokedNames.Store(&map[string]bool{})
	e.Pool, e.Server = newPool(e), newServer(e)
	return e
}

// BindCluster binds the endpoint to a cluster, unless it is bound already. Certificates
// cannot tell two clusters of one authority apart, so a bound server refuses every
// request of a caller that is bound to another.
func (e *Endpoint) BindCluster(id string) {
	hash := sha256.Sum256([]byte(id))
	e.clusterTag.CompareAndSwap(0, binary.LittleEndian.Uint64(hash[:])|1)
}

// AddRevokedNames makes the endpoint refuse the certificates of names permanently,
// as caller and as server. It applies to established connections too.
func (e *Endpoint) AddRevokedNames(names []string) {
	e.revocationMutex.Lock()
	defer e.revocationMutex.Unlock()
	revokedNames := maps.Clone(*e.revokedNames.Load())
	for _, name := range names {
		revokedNames[name] = true
	}
	e.revokedNames.Store(&revokedNames)
	e.RevokedNameCount.Store(len(revokedNames))
}

// ListRevokedNames returns the revoked names in ascending order.
func (e *Endpoint) ListRevokedNames() []string {
	return slices.Sorted(maps.Keys(*e.revokedNames.Load()))
}

// IsRevoked reports whether the certificates of principal are revoked, by its name alone or with its role.
func (e *Endpoint) IsRevoked(principal pki.Principal) bool {
	names := *e.revokedNames.Load()
	return len(names) > 0 &&
		(names[principal.Name] || names[pki.FormatRoleRevocation(principal.Name, principal.Role.String())])
}

func (e *Endpoint) isMetadataNode(address string) bool {
	return slices.Contains(e.AllMetaAddresses.Load(), address)
}

// Close fails the calls in flight, closes all connections and waits for the
// running handlers.
func (e *Endpoint) Close() {
	e.Pool.Close()
	e.Server.Close()
}
