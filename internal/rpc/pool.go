package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

const (
	// redialDelay is how long calls share the error of a failed dial.
	redialDelay = 50 * time.Millisecond
	// A further bulk connection opens when each has busyCallCount calls in
	// flight, because one connection decrypts on one core.
	maxBulkConnections = 4
	busyCallCount      = 2
	tlsSessionCount    = 4096
)

// Pool holds the outgoing connections of a process. It dials on first use and
// closes idle connections.
type Pool struct {
	endpoint *Endpoint
	sessions tls.ClientSessionCache
	// dialDirect opens the connections that are not tunnels.
	dialDirect dialFunction
	// ctx ends when the pool closes.
	ctx    context.Context
	cancel context.CancelFunc
	// proxyByTarget maps the address of each node that is reached through a tunnel to that of the proxy.
	// pathChecks has each pathCheck that is running.
	proxyByTarget, pathChecks sync.Map
	defaultUser               atomic.Uint32
	// returnPaths maps an address to its *returnPath.
	returnPaths sync.Map

	mu struct {
		sync.Mutex
		connections map[route][]*clientConnection
		// acquired has every connection with a user, and others until pruneAcquiredLocked.
		acquired       []*clientConnection
		isWatchingLink bool
	}
}

type route struct {
	address string
	lane    lane
	// proxyAddress is empty unless the connections are tunnels.
	proxyAddress string
	// side is zero except for a side route.
	side transfer
}

func newPool(endpoint *Endpoint) *Pool {
	pool := &Pool{endpoint: endpoint, sessions: tls.NewLRUClientSessionCache(tlsSessionCount), dialDirect: Dial}
	pool.ctx, pool.cancel = context.WithCancel(context.Background())
	pool.mu.connections = make(map[route][]*clientConnection)
	go pool.runSweeps()
	return pool
}

// SetDialer replaces Dial for the pool's direct connections. It must precede the first call.
func (p *Pool) SetDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	p.dialDirect = dial
}

// Close fails the calls in flight and all later calls.
func (p *Pool) Close() {
	p.cancel()
}

// IsClosed reports whether Close was called, after which a retry cannot succeed.
func (p *Pool) IsClosed() bool {
	return p.ctx.Err() != nil
}

// acquireConnection returns an established connection, for which the caller calls release and endTransfer.
func (p *Pool) acquireConnection(
	ctx context.Context, address string, method *descriptor, t transfer,
) (*clientConnection, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return p.waitForConnection(ctx, address, method, t)
}

// waitForConnection is acquireConnection, but ctx matters only if it must wait.
func (p *Pool) waitForConnection(
	ctx context.Context, address string, method *descriptor, t transfer,
) (*clientConnection, error) {
	route := p.getRoute(address, p.chooseLane(address, method))
	if method.isDirect {
		route.proxyAddress = ""
	}
	connection := p.chooseSeparateConnection(route, t)
	err := connection.waitUntilDialed(ctx)
	if err == nil && p.endpoint.IsRevoked(connection.peer) {
		// Unavailable, not Denied: the caller should go on to another node.
		err = fserr.New(fserr.Unavailable, "the certificate of server %q at %s is revoked",
			connection.peer.Name, address)
	}
	if err == nil && connection.peer.Role&method.servers == 0 {
		err = fserr.New(fserr.Denied, "server %s has the role %s, but %s needs %s",
			address, connection.peer.Role, method.name, method.servers)
	}
	if err != nil {
		connection.endTransfer(t)
		connection.release()
		return nil, err
	}
	return connection, nil
}

// chooseConnection returns the least busy connection of a route. A route dials
// one connection at a time, and no call waits for it if another is established,
// because a server that is slow with handshakes must not be sent more of them.
func (p *Pool) chooseConnection(route route) *clientConnection {
	return p.chooseSeparateConnection(route, transfer{})
}

func (p *Pool) chooseConnectionLocked(route route) *clientConnection {
	connections := p.mu.connections[route]
	if len(connections) == 0 {
		connections = p.addConnectionLocked(route)
	}
	// Only the last connection can be dialing.
	chosen := connections[0]
	for _, connection := range connections[1:] {
		if connection.isEstablished() && connection.userCount.Load() < chosen.userCount.Load() {
			chosen = connection
		}
	}
	canAdd := route.lane == laneBulk && len(connections) < maxBulkConnections &&
		connections[len(connections)-1].isEstablished()
	if canAdd && chosen.userCount.Load() >= busyCallCount {
		p.addConnectionLocked(route)
	}
	chosen.userCount.Add(1)
	chosen.unusedTime = 0
	if !chosen.linkCheck.isListed {
		chosen.linkCheck.isListed, chosen.linkCheck.route = true, route
		p.mu.acquired = append(p.mu.acquired, chosen)
	}
	return chosen
}

func (p *Pool) addConnectionLocked(route route) []*clientConnection {
	added := newClientConnection()
	main := route
	if main.side = (transfer{}); len(p.mu.connections[main]) > 0 {
		added.needsTurn.Store(p.mu.connections[main][0].needsTurn.Load())
	}
	p.mu.connections[route] = append(p.mu.connections[route], added)
	go p.runConnection(route, added)
	return p.mu.connections[route]
}

// Connect makes sure that an ordinary call to address needs no handshake.
func (p *Pool) Connect(ctx context.Context, address string) error {
	return p.connectRoute(ctx, route{address: address, lane: laneSmall})
}

// ConnectBulk makes sure that a bulk call to address needs no handshake. It counts as a use of the connection.
func (p *Pool) ConnectBulk(ctx context.Context, address string) (hasDialed bool, err error) {
	hasDialed = !p.IsBulkConnected(address)
	return hasDialed, p.connectRoute(ctx, route{address: address, lane: laneBulk})
}

func (p *Pool) connectRoute(ctx context.Context, route route) error {
	connection := p.chooseConnection(route)
	defer connection.release()
	return connection.waitUntilDialed(ctx)
}

// WaitForBulkDial reports whether bulk calls to address are waiting for a dial,
// and if so waits for its result. It starts no dial.
func (p *Pool) WaitForBulkDial(ctx context.Context, address string) (wasDialing bool, err error) {
	first := p.getFirstConnection(route{address: address, lane: laneBulk})
	if first == nil || first.isEstablished() {
		return false, nil
	}
	return true, first.waitUntilDialed(ctx)
}

// IsBulkConnected reports whether a bulk call to address would need no handshake.
func (p *Pool) IsBulkConnected(address string) bool {
	first := p.getFirstConnection(route{address: address, lane: laneBulk})
	return first != nil && first.isEstablished()
}

func (p *Pool) getFirstConnection(route route) *clientConnection {
	p.mu.Lock()
	defer p.mu.Unlock()
	if connections := p.mu.connections[route]; len(connections) > 0 {
		return connections[0]
	}
	return nil
}

// runConnection dials, and then reads responses until the connection fails.
func (p *Pool) runConnection(route route, c *clientConnection) {
	c.connection, c.dialErr = p.dial(route)
	close(c.dialed)
	if c.dialErr != nil {
		if route == p.getRoute(route.address, laneSmall) {
			p.startPathCheck(route, true)
		}
		time.Sleep(redialDelay)
		p.removeConnection(route, c)
		return
	}
	stop := context.AfterFunc(p.ctx, c.close)
	defer stop()
	var err error
	if route.lane == laneOneWay {
		err = p.readReturnedMessages(c.connection)
	} else {
		err = c.readResponses()
	}
	p.removeConnection(route, c)
	c.close()
	c.failCalls(err)
}

func (p *Pool) dial(route route) (_ *connection, err error) {
	var tcpConnection net.Conn
	if route.proxyAddress == "" {
		tcpConnection, err = p.dialDirect(p.ctx, "tcp", route.address)
	} else {
		tcpConnection, err = p.dialTunnel(route.proxyAddress, route.address)
	}
	if err != nil {
		return nil, err
	}
	config := p.endpoint.tlsConfig.Clone()
	config.ClientSessionCache = addressSessionCache{p.sessions, route.address}
	return newConnection(p.ctx, tcpConnection, tls.Client, config, p.endpoint.Clock)
}

func (p *Pool) removeConnection(route route, connection *clientConnection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deleteConnectionsLocked(route, func(c *clientConnection) bool { return c == connection })
}

func (p *Pool) deleteConnectionsLocked(route route, shouldDelete func(*clientConnection) bool) {
	p.mu.connections[route] = slices.DeleteFunc(p.mu.connections[route], shouldDelete)
	if len(p.mu.connections[route]) == 0 {
		delete(p.mu.connections, route)
	}
}

// addressSessionCache keys TLS sessions by address. crypto/tls keys them by
// server name, which all nodes share.
type addressSessionCache struct {
	sessions tls.ClientSessionCache
	address  string
}

func (c addressSessionCache) Get(string) (*tls.ClientSessionState, bool) {
	return c.sessions.Get(c.address)
}

func (c addressSessionCache) Put(_ string, session *tls.ClientSessionState) {
	c.sessions.Put(c.address, session)
}

// describeFailure classifies a local failure of a call as Unavailable, unless
// it has a kind already. A context's error stays visible to errors.Is.
func describeFailure(err error, method *descriptor, address string) error {
	if _, isClassified := errors.AsType[*fserr.Error](err); err == nil || isClassified {
		return err
	}
	return &transportError{fserr.New(fserr.Unavailable, "%s at %s: %v", method.name, address, err), err}
}

type transportError struct {
	classified *fserr.Error
	cause      error
}

func (e *transportError) Error() string { return e.classified.Error() }

func (e *transportError) Unwrap() []error { return []error{e.classified, e.cause} }
