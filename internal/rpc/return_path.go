package rpc

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// TCP acknowledges nearly every small segment of a connection that carries data in only one direction with a packet
// of its own. Two processes that exchange one-way messages therefore share the connection that one of them has dialed,
// and the acknowledgements travel with the messages.

// flagAcceptsReturn is in the call id of a one-way frame whose sender also reads such frames from the connection.
// Release 0.6.0 neither sets nor reads it.
const flagAcceptsReturn = 1

// returnPath is an accepted connection on which this process may send one-way messages.
type returnPath struct {
	*connection
	// ctx is that of the connection's one-way handlers, and ends with it.
	ctx context.Context
	// takenCounters are those of the last TakeLinkStatistics. The pool's mutex guards them.
	takenCounters segmentCounters
}

type returnPathKey struct{}

// getMessageContext returns the context for the handler of the one-way message that h begins.
func (c *serverConnection) getMessageContext(h header) context.Context {
	if h.callID&flagAcceptsReturn == 0 {
		return c.ctx
	}
	if c.returnPath == nil {
		c.returnPath = &returnPath{connection: c.connection}
		c.returnPath.ctx = context.WithValue(c.ctx, returnPathKey{}, c.returnPath)
	}
	return c.returnPath.ctx
}

// UpdateReturnPath tells the pool that the process at address has sent the one-way message whose handler got ctx.
// At most one of the two processes may call it. isAddressVerified means that the sender is known to receive what is
// sent to address. One-way messages to address then use the sender's connection, until that ends or is replaced.
func (p *Pool) UpdateReturnPath(ctx context.Context, address string, isAddressVerified bool) {
	path, _ := ctx.Value(returnPathKey{}).(*returnPath)
	switch {
	case path == p.getReturnPath(address):
	case path == nil || !isAddressVerified:
		p.returnPaths.Delete(address)
	default:
		p.returnPaths.Store(address, path)
		// After a partition has ended path, a dial recovers sooner than a second connection's retransmissions.
		if own := p.getFirstConnection(route{address: address, lane: laneOneWay}); own != nil && own.isEstablished() {
			own.close()
		}
	}
}

// getReturnPath returns nil unless address has an open one.
func (p *Pool) getReturnPath(address string) *returnPath {
	value, _ := p.returnPaths.Load(address)
	if path, _ := value.(*returnPath); path != nil && path.ctx.Err() == nil && p.ctx.Err() == nil {
		return path
	}
	return nil
}

// sendMessage queues one frame of a OneWayMethod.
func (p *Pool) sendMessage(ctx context.Context, address string, method *descriptor, message Message) error {
	h := method.makeHeader(frameOneWay, p)
	if path := p.getReturnPath(address); path != nil && path.peer.Role&method.servers != 0 &&
		!p.endpoint.IsRevoked(path.peer) {
		return path.writeFrame(ctx, h, message, nil)
	}
	connection, err := p.waitForConnection(ctx, address, method, transfer{})
	if err != nil {
		return err
	}
	defer connection.release()
	h.callID = flagAcceptsReturn
	return connection.writeFrame(ctx, h, message, nil)
}

// readReturnedMessages passes the frames of a dialed one-way connection to the server's handlers, with the checks of
// an accepted connection, until the connection fails.
func (p *Pool) readReturnedMessages(dialed *connection) error {
	server := p.endpoint.Server
	caller := pki.DescribeCertificate(dialed.peer, dialed.tls.ConnectionState().PeerCertificates[0])
	ctx, cancel := context.WithTimeout(context.WithValue(server.ctx, peerKey{}, caller),
		caller.Expiry.Sub(p.endpoint.Clock.GetTime()))
	defer cancel()
	context.AfterFunc(ctx, dialed.close)
	receiver := &serverConnection{connection: dialed, server: server, caller: caller, ctx: ctx}
	for {
		h, err := dialed.readHeader()
		if err == nil {
			err = receiver.deliverMessage(h)
		}
		if err != nil {
			return err
		}
	}
}
