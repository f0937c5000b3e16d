package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

const (
	handshakeTimeout = 10 * time.Second
	// bulkReadBytes is the size from which a frame is read through a large buffer.
	bulkReadBytes = 48 << 10
)

// connection exchanges frames with one authenticated peer. Any goroutine may
// write a frame; one goroutine reads.
type connection struct {
	socket *socket
	tls    *tls.Conn
	peer   pki.Principal
	clock  *hlc.Clock

	// callCount is the number of calls in flight.
	callCount atomic.Int32

	// writeMutex keeps the records of one frame together. It is held while
	// encrypting, never while waiting for the network.
	writeMutex   sync.Mutex
	headerBuffer [headerBytes]byte

	batch frameBatch
}

// newConnection completes the TLS handshake; wrap is tls.Client or tls.Server.
// It closes tcpConnection on failure.
func newConnection(
	ctx context.Context, tcpConnection net.Conn, wrap func(
		net.Conn, *tls.Config,
	) *tls.Conn, config *tls.Config, clock *hlc.Clock,
) (_ *connection, err error) {
	defer func() {
		if err != nil {
			tcpConnection.Close()
		}
	}()
	c := &connection{clock: clock}
	if c.socket, err = newSocket(tcpConnection); err != nil {
		return nil, err
	}
	delayAcknowledgements(c.socket.raw)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	c.tls = wrap(c.socket, config)
	if err := c.tls.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	c.socket.isHandshaking = false
	state := c.tls.ConnectionState()
	if state.NegotiatedProtocol != protocolName {
		return nil, fmt.Errorf("peer negotiated protocol %q, expected %q", state.NegotiatedProtocol, protocolName)
	}
	if c.peer, err = pki.GetPrincipal(state.PeerCertificates[0]); err != nil {
		return nil, err
	}
	return c, nil
}

// writeFrame queues one frame; message may be nil. It waits only for space in
// the send queue, and does not reference payload after it returns.
func (c *connection) writeFrame(ctx context.Context, h header, message Message, payload []byte) error {
	messageBytes := 0
	if message != nil {
		messageBytes = message.SizeVT()
	}
	if err := checkFrameSize(messageBytes, len(payload)); err != nil {
		return err
	}
	h.messageBytes, h.payloadBytes, h.clock = uint32(messageBytes), uint32(len(payload)), c.clock.Latest()
	buffer := bufpool.Get(headerBytes + messageBytes)
	defer bufpool.Put(buffer)
	h.encode(buffer[:headerBytes])
	if message != nil {
		if _, err := message.MarshalToSizedBufferVT(buffer[headerBytes:]); err != nil {
			return fmt.Errorf("encode message: %w", err)
		}
	}

	if len(payload) == 0 && c.isBusy() && c.socket.getSpaceSignal() == nil {
		if isAdded, isFirst := c.addToBatch(buffer); isFirst {
			return c.writeBatch()
		} else if isAdded {
			return nil
		}
	}
	c.writeMutex.Lock()
	for c.socket.getSpaceSignal() != nil {
		c.writeMutex.Unlock()
		if err := c.socket.waitForQueueSpace(ctx); err != nil {
			return err
		}
		c.writeMutex.Lock()
	}
	return c.writeAndUnlock(buffer, payload)
}

// writeAndUnlock requires writeMutex, and releases it before the system call.
func (c *connection) writeAndUnlock(encoded, payload []byte) error {
	_, err := c.tls.Write(encoded)
	if err == nil && len(payload) > 0 {
		_, err = c.tls.Write(payload)
	}
	c.writeMutex.Unlock()
	c.socket.flush()
	return err
}

func (c *connection) readHeader() (header, error) {
	c.socket.expectsBulk = c.isBusy()
	if _, err := io.ReadFull(c.tls, c.headerBuffer[:]); err != nil {
		return header{}, err
	}
	h, err := decodeHeader(&c.headerBuffer)
	if err == nil {
		c.clock.Observe(h.clock)
	}
	return h, err
}

// frame is a received frame. Its message and payload are bufpool buffers.
type frame struct {
	header
	message []byte
	payload []byte
	// waitTime is how long a request has waited for admission.
	waitTime time.Duration
}

func (f *frame) release() {
	bufpool.Put(f.message)
	bufpool.Put(f.payload)
}

// readBody reads the rest of the frame that h begins.
func (c *connection) readBody(h header) (frame, error) { return c.readBodyInto(h, nil) }

// readBodyInto is readBody that fills buffer with the start of the payload, which is at least as long.
func (c *connection) readBodyInto(h header, buffer []byte) (frame, error) {
	f := frame{header: h}
	if h.payloadBytes > 0 {
		c.socket.bodyStartTime = time.Now()
		defer func() { c.socket.bodyStartTime = time.Time{} }()
	}
	var err error
	if f.message, err = c.readBytes(h.messageBytes); err != nil {
		return frame{}, err
	}
	if err = c.fillBuffer(buffer); err == nil {
		f.payload, err = c.readBytes(h.payloadBytes - uint32(len(buffer)))
	}
	return f, err
}

func (c *connection) readBytes(byteCount uint32) ([]byte, error) {
	if byteCount == 0 {
		return nil, nil
	}
	buffer := bufpool.Get(int(byteCount))
	return buffer, c.fillBuffer(buffer)
}

func (c *connection) fillBuffer(buffer []byte) error {
	c.socket.expectsBulk = len(buffer) >= bulkReadBytes
	_, err := io.ReadFull(c.tls, buffer)
	return err
}

func (c *connection) close() {
	c.socket.Close()
}
