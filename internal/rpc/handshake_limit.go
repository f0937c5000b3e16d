package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
)

// When thousands of clients connect together, their key exchanges would all be runnable ahead of Raft and the calls of
// established connections. The elections and timeouts would then cause further connections. So a handshake holds a slot
// from the receipt of the client's first message until the reply. It never holds one while it waits for the network.
const (
	handshakeSlotCount = 64
	// maxHandshakeSlotWait leaves time to complete a handshake that has been started.
	maxHandshakeSlotWait = handshakeTimeout / 2
)

// acceptedConn is the net.Conn beneath a server's TLS connection.
type acceptedConn struct {
	net.Conn
	server  *Server
	hasSlot bool
}

// acquireHandshakeSlot is tls.Config.GetConfigForClient.
func acquireHandshakeSlot(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	accepted := hello.Conn.(*acceptedConn)
	ctx, cancel := context.WithTimeout(hello.Context(), maxHandshakeSlotWait)
	defer cancel()
	if err := accepted.server.handshakeSlots.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("wait for the handshakes of other connections: %w", err)
	}
	accepted.hasSlot = true
	return nil, nil
}

func (c *acceptedConn) Write(ciphertext []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(ciphertext)
}

func (c *acceptedConn) releaseSlot() {
	if c.hasSlot {
		c.hasSlot = false
		c.server.handshakeSlots.Release(1)
	}
}

// acceptConnection is newConnection for a server.
func (s *Server) acceptConnection(tcpConnection net.Conn) (*connection, error) {
	accepted := &acceptedConn{server: s}
	defer accepted.releaseSlot()
	return newConnection(s.ctx, tcpConnection, func(socket net.Conn, config *tls.Config) *tls.Conn {
		accepted.Conn = socket
		return tls.Server(accepted, config)
	}, s.tlsConfig, s.endpoint.Clock)
}
