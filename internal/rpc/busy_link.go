package rpc

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

// Uploads can keep the queue of the machine's interface full. If that queue drops a segment of a connection that has
// none in flight, tcp_write_xmit leaves it to the probe timer, which takes 200 ms and then 500 ms, and a dropped SYN
// takes 1 s. So while large transfers run, the pool pushes such segments again, and dials the side routes in advance.

const (
	// Most series of transfers on a fast link end within firstLinkCheckDelay.
	firstLinkCheckDelay = 20 * time.Millisecond
	linkCheckInterval   = 4 * time.Millisecond
	// After sideDialDelay of large transfers on a connection, small calls are likely to need its side route.
	sideDialDelay = 200 * time.Millisecond
	// That is not so if the pool has more than maxRoutesPerBusyConnection routes for each connection with a large
	// transfer. The dial would then only add a handshake to the load of a slow node.
	maxRoutesPerBusyConnection = 8
)

// linkCheckState belongs to a connection. The pool's mutex guards it.
type linkCheckState struct {
	// isListed is set while the connection is in the pool's acquired list.
	isListed bool
	route    route
	// seenBytes is the length of the outgoing stream at the last check.
	seenBytes uint64
	// busyTime is when the connection began to have large transfers, or when it last had its side route dialed.
	busyTime time.Time
}

// watchBusyLink runs until no connection has a large transfer.
func (p *Pool) watchBusyLink() {
	for interval := firstLinkCheckDelay; ctxtime.Sleep(p.ctx, interval); interval = linkCheckInterval {
		unanswered, isBusy := p.checkBusyLink()
		for _, c := range unanswered {
			c.pushUnsentBytes()
		}
		if !isBusy {
			return
		}
	}
}

// checkBusyLink returns the connections whose small calls have written nothing since the last check.
func (p *Pool) checkBusyLink() (unanswered []*clientConnection, isBusy bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pruneAcquiredLocked()
	var busy []*clientConnection
	for _, c := range p.mu.acquired {
		if c.largeTransferCount.Load() > 0 {
			busy = append(busy, c)
		} else if c.isEstablished() {
			writtenBytes := c.socket.writtenBytes.Load()
			if writtenBytes == c.linkCheck.seenBytes && writtenBytes > c.sentBytes.Load() {
				unanswered = append(unanswered, c)
			}
			c.linkCheck.seenBytes = writtenBytes
		}
	}
	if len(busy)*maxRoutesPerBusyConnection >= len(p.mu.connections) {
		p.dialSideRoutesLocked(busy)
	}
	p.mu.isWatchingLink = len(busy) > 0
	return unanswered, p.mu.isWatchingLink
}

// pruneAcquiredLocked keeps the cost of a check independent of the number of idle connections.
func (p *Pool) pruneAcquiredLocked() {
	p.mu.acquired = slices.DeleteFunc(p.mu.acquired, func(c *clientConnection) bool {
		c.linkCheck.isListed = c.userCount.Load() > 0
		return !c.linkCheck.isListed
	})
}

func (p *Pool) dialSideRoutesLocked(busy []*clientConnection) {
	for _, c := range busy {
		if side := c.linkCheck.route; side.side == (transfer{}) && time.Since(c.linkCheck.busyTime) >= sideDialDelay {
			c.linkCheck.busyTime, side.side = time.Now(), transfer{isSmall: true}
			p.chooseConnectionLocked(side).release()
		}
	}
}

// pushUnsentBytes makes the kernel transmit what it has not sent yet. Setting TCP_NODELAY does that.
func (c *clientConnection) pushUnsentBytes() {
	writtenBytes := c.socket.writtenBytes.Load()
	_ = c.socket.raw.Control(func(descriptor uintptr) { // A closed connection needs no push.
		if unsentBytes, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD); err == nil && unsentBytes == 0 {
			c.sentBytes.Store(writtenBytes)
		} else {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
		}
	})
}
