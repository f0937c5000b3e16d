package rpc

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

const (
	sweepInterval = 5 * time.Second
	// nodeIdleTimeout closes the first connection of a route to a storage or metadata
	// node. A client that makes one call per second reaches each of 600 nodes only
	// every few minutes, and a handshake costs as much CPU as dozens of calls.
	nodeIdleTimeout = 30 * time.Minute
	// idleTimeout closes a route's further connections, tunnels, and those to other clients.
	idleTimeout = time.Minute
)

func (p *Pool) runSweeps() {
	ticks := time.Tick(sweepInterval)
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticks:
			p.sweepConnections()
		}
	}
}

// sweepConnections closes the idle connections, and pings those on which every
// call has waited for sweepInterval.
func (p *Pool) sweepConnections() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pruneAcquiredLocked()
	for route, connections := range p.mu.connections {
		first := connections[0]
		p.deleteConnectionsLocked(route, func(c *clientConnection) bool {
			return p.sweepConnectionLocked(c, c == first && route.proxyAddress == "" && route.side == transfer{})
		})
	}
}

func (p *Pool) sweepConnectionLocked(c *clientConnection, isFirstDirect bool) (isClosed bool) {
	c.unusedTime += sweepInterval
	if c.unusedTime <= sweepInterval || !c.isEstablished() {
		return false
	}
	if c.userCount.Load() > 0 {
		go c.sendPing(p.ctx)
		return false
	}
	timeout := idleTimeout
	if isFirstDirect && c.peer.Role&(pki.RoleStorage|pki.RoleMeta) != 0 {
		timeout = nodeIdleTimeout
	}
	if c.unusedTime <= timeout {
		return false
	}
	c.close()
	return true
}

// sendPing cancels call 0, which never exists. The server ignores that, but TCP
// fails the connection if the server's machine has restarted or is unreachable.
func (c *clientConnection) sendPing(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	cancel() // A full send queue needs no ping, so do not wait for space.
	_ = c.writeFrame(ctx, header{kind: frameCancel}, nil, nil)
}
