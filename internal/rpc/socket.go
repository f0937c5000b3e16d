package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

const (
	smallChunkBytes = 8 << 10
	largeChunkBytes = 256 << 10
	// sendQueueLimitBytes is the backlog above which no new frame starts.
	sendQueueLimitBytes = 2 << 20
	// unacknowledgedTimeout closes a connection whose peer accepts no data.
	// Without it, retransmission back-off outlasts a partition by minutes.
	unacknowledgedTimeout = 10 * time.Second
	// keepAliveDelay is the idle time before a TCP keepalive probe. With Go's default
	// of 15 s, a client's connections to 600 nodes carry 160 packets a second while
	// idle (journal/scale.md). Pool.sweepConnections covers those with calls.
	keepAliveDelay = 3 * time.Minute
)

// socket is the TCP connection beneath TLS. crypto/tls makes one system call
// per 16 KiB record; socket batches them in both directions, with buffers that
// an idle connection does not hold.
//
// Write only queues ciphertext. The goroutine that calls flush writes what the
// kernel accepts at once, which saves a wake-up per call, and leaves the rest
// to a background goroutine. A sender therefore never blocks on the network.
type socket struct {
	net.Conn
	raw syscall.RawConn

	// isHandshaking makes every Write flush. It is cleared before the socket is shared.
	isHandshaking bool

	// The reader's state.
	reader      io.Reader
	expectsBulk bool
	readBuffer  []byte
	unread      []byte // the tail of readBuffer
	// bodyStartTime is zero unless the reader is within the body of a frame with a payload.
	bodyStartTime time.Time

	// slowBodyReadTime is when bytes last arrived for a body that had taken slowBodyDuration, or nil.
	slowBodyReadTime atomic.Pointer[time.Time]
	// writtenBytes is the length of the outgoing stream, with what is still queued.
	writtenBytes atomic.Uint64

	mu struct {
		sync.Mutex
		chunks [][]byte
		// queuedBytes counts chunks and the batch that is being written.
		queuedBytes int
		isFlushing  bool
		// spaceAvailable, if not nil, is closed when the queue shrinks.
		spaceAvailable chan struct{}
		err            error
	}
}

func newSocket(stream net.Conn) (*socket, error) {
	connection, isTCP := stream.(*net.TCPConn)
	if !isTCP {
		return &socket{Conn: stream, raw: absentDescriptor{}, reader: stream, isHandshaking: true}, nil
	}
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT,
			int(unacknowledgedTimeout.Milliseconds()))
	})
	keepAliveErr := connection.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveDelay})
	created := &socket{Conn: connection, raw: raw, reader: newSocketReader(connection, raw), isHandshaking: true}
	return created, errors.Join(err, optionErr, keepAliveErr)
}

func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if !s.expectsBulk {
			return s.readFromKernel(destination)
		}
		s.readBuffer = bufpool.Get(largeChunkBytes)
		byteCount, err := s.readFromKernel(s.readBuffer)
		if byteCount == 0 {
			return 0, err
		}
		s.unread = s.readBuffer[:byteCount]
	}
	byteCount := copy(destination, s.unread)
	if s.unread = s.unread[byteCount:]; len(s.unread) == 0 {
		bufpool.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	return byteCount, nil
}

func (s *socket) readFromKernel(destination []byte) (int, error) {
	byteCount, err := s.reader.Read(destination)
	if byteCount > 0 && !s.bodyStartTime.IsZero() && time.Since(s.bodyStartTime) >= slowBodyDuration {
		s.slowBodyReadTime.Store(new(time.Now()))
	}
	return byteCount, err
}

func (s *socket) Write(ciphertext []byte) (int, error) {
	s.mu.Lock()
	if err := s.mu.err; err != nil {
		s.mu.Unlock()
		return 0, err
	}
	last := len(s.mu.chunks) - 1
	if last < 0 || len(ciphertext) > cap(s.mu.chunks[last])-len(s.mu.chunks[last]) {
		chunkBytes := smallChunkBytes
		if len(ciphertext) > smallChunkBytes {
			chunkBytes = largeChunkBytes
		}
		s.mu.chunks = append(s.mu.chunks, bufpool.Get(chunkBytes)[:0])
		last++
	}
	s.mu.chunks[last] = append(s.mu.chunks[last], ciphertext...)
	s.mu.queuedBytes += len(ciphertext)
	s.writtenBytes.Add(uint64(len(ciphertext)))
	isChunkFull := len(s.mu.chunks[last]) >= largeChunkBytes
	s.mu.Unlock()
	if isChunkFull || s.isHandshaking {
		s.flush()
	}
	return len(ciphertext), nil
}

// flush starts the transmission of everything queued, without blocking.
func (s *socket) flush() {
	s.mu.Lock()
	if s.mu.isFlushing || len(s.mu.chunks) == 0 {
		s.mu.Unlock()
		return
	}
	s.mu.isFlushing = true
	batch := s.mu.chunks
	s.mu.chunks = nil
	s.mu.Unlock()

	// Any failure of this attempt recurs in drain, which reports it.
	writtenBytes := 0
	_ = s.raw.Write(func(descriptor uintptr) bool {
		writtenBytes = writeAvailable(descriptor, batch)
		return true
	})
	if writtenBytes == countBytes(batch) {
		batch, writtenBytes = s.finishBatch(batch, nil), 0
	}
	if batch != nil {
		go s.drain(batch, writtenBytes)
	}
}

func countBytes(batch [][]byte) (byteCount int) {
	for _, chunk := range batch {
		byteCount += len(chunk)
	}
	return byteCount
}

// drain writes batch, from the given offset, and then whatever else is queued.
func (s *socket) drain(batch [][]byte, offset int) {
	for ; batch != nil; offset = 0 {
		unsent := batch
		for ; offset >= len(unsent[0]); unsent = unsent[1:] {
			offset -= len(unsent[0])
		}
		buffers := append(net.Buffers{unsent[0][offset:]}, unsent[1:]...)
		_, err := buffers.WriteTo(s.Conn)
		batch = s.finishBatch(batch, err)
	}
}

// finishBatch releases a written batch and returns the next one. If it returns
// nil, the caller is no longer the flusher.
func (s *socket) finishBatch(batch [][]byte, err error) [][]byte {
	batchBytes := countBytes(batch)
	for _, chunk := range batch {
		bufpool.Put(chunk)
	}
	if err != nil {
		s.Close() // Fails the reader, and with it the calls in flight.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.queuedBytes -= batchBytes
	next := s.mu.chunks
	s.mu.chunks = nil
	if err != nil {
		s.mu.err, s.mu.queuedBytes, next = err, 0, nil
	}
	s.mu.isFlushing = next != nil
	if s.mu.spaceAvailable != nil {
		close(s.mu.spaceAvailable)
		s.mu.spaceAvailable = nil
	}
	return next
}

// getSpaceSignal returns nil if the send queue is below its limit, and
// otherwise a channel that is closed when the queue shrinks.
func (s *socket) getSpaceSignal() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.queuedBytes < sendQueueLimitBytes {
		return nil
	}
	if s.mu.spaceAvailable == nil {
		s.mu.spaceAvailable = make(chan struct{})
	}
	return s.mu.spaceAvailable
}

// waitForQueueSpace blocks until the send queue is below its limit.
func (s *socket) waitForQueueSpace(ctx context.Context) error {
	for signal := s.getSpaceSignal(); signal != nil; signal = s.getSpaceSignal() {
		select {
		case <-signal:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
