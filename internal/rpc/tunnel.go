package rpc

import (
	"context"
	"errors"
	"io"
	"net"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// A tunnel is a TCP connection that one metadata node, the proxy, forwards to another, the target.
// The client calls tunnelMethod on a new connection to the proxy. After the response both discard
// their TLS state, and the client performs a handshake with the target on the same TCP connection.
// The target therefore authenticates the client itself, and the proxy sees only ciphertext.
var tunnelMethod = newDescriptor(10, "rpc.OpenTunnel", laneSmall, pki.RoleClient|pki.RoleAdmin|pki.RoleStorage)

// connectionsPerTunnel is the ratio of a server's connection limit to its tunnel limit.
const connectionsPerTunnel = 4

// tunnelRequest is encoded as the bytes of the address.
type tunnelRequest struct{ targetAddress string }

func (m *tunnelRequest) SizeVT() int { return len(m.targetAddress) }

func (m *tunnelRequest) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, m.targetAddress), nil
}

func (m *tunnelRequest) UnmarshalVT(buffer []byte) error {
	m.targetAddress = string(buffer)
	return nil
}

// dialTunnel returns a TCP connection that the node at proxyAddress forwards to targetAddress.
func (p *Pool) dialTunnel(proxyAddress, targetAddress string) (net.Conn, error) {
	proxy, err := p.dial(route{address: proxyAddress})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(p.ctx, handshakeTimeout)
	defer cancel()
	// The connection closes at the timeout, and at every return before stopClosing.
	stopClosing := context.AfterFunc(ctx, proxy.close)
	err = proxy.writeFrame(ctx, tunnelMethod.makeHeader(frameRequest, p), &tunnelRequest{targetAddress}, nil)
	if err != nil {
		return nil, err
	}
	h, err := proxy.readHeader()
	if err != nil {
		return nil, err
	}
	reply, err := proxy.readBody(h)
	if err != nil {
		return nil, err
	}
	defer reply.release()
	if h.kind == frameError {
		// A refusal by the proxy must not become the definite result of a call to the target.
		return nil, fserr.New(fserr.Unavailable, "open a tunnel to %s through %s: %v",
			targetAddress, proxyAddress, decodeError(reply.message))
	}
	stopClosing()
	return proxy.socket.Conn, nil
}

// serveTunnel serves the call of tunnelMethod that h begins. It returns an error when the tunnel
// has closed, and nil if it has refused the call.
func (c *serverConnection) serveTunnel(h header) error {
	request, err := c.readBody(h)
	if err != nil {
		return err
	}
	targetAddress := string(request.message)
	request.release()
	if !c.server.endpoint.isMetadataNode(targetAddress) {
		return c.writeError(c.ctx, h.callID,
			fserr.New(fserr.Invalid, "tunnel target %.100q is not a metadata node of the cluster map", targetAddress))
	}
	if !c.server.tunnelSlots.TryAcquire(1) {
		return c.writeError(c.ctx, h.callID, fserr.New(fserr.Overloaded, "the node has reached its tunnel limit"))
	}
	defer c.server.tunnelSlots.Release(1)
	// Without a call in flight, connectionLimit would close the tunnel as the longest idle connection.
	c.callCount.Add(1)
	defer c.callCount.Add(-1)
	target, err := Dial(c.ctx, "tcp", targetAddress)
	if err != nil {
		return c.writeError(c.ctx, h.callID, fserr.New(fserr.Unavailable, "%v", err))
	}
	defer target.Close()
	_, optionErr := newSocket(target) // It sets the keepalive and the user timeout.
	err = errors.Join(optionErr, c.writeFrame(c.ctx, header{kind: frameResponse, callID: h.callID}, nil, nil))
	if err != nil {
		return err
	}
	c.running.Go(func() { forwardBytes(target, c.socket.Conn) })
	forwardBytes(c.socket.Conn, target)
	return io.EOF
}

// forwardBytes copies until either connection fails, and then closes destination. It hides the types
// of the connections from io.Copy, whose splice would hold two more descriptors.
func forwardBytes(destination, source net.Conn) {
	_, _ = io.Copy(struct{ io.Writer }{destination}, struct{ io.Reader }{source})
	destination.Close()
}
