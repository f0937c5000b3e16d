package rpctest

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

const (
	relayChunkBytes = 8 << 10
	// relayBufferBytes bounds what the kernel acknowledges before the link has carried it.
	relayBufferBytes = 32 << 10
)

// SlowLink relays TCP connections, which share one rate.
type SlowLink struct {
	// ByteCount is what the link has carried, in both directions.
	ByteCount atomic.Int64

	t       testing.TB
	limiter *rate.Limiter
}

// NewSlowLink returns a link that stops when t ends.
func NewSlowLink(t testing.TB, bytesPerSecond int) *SlowLink {
	return &SlowLink{t: t, limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), relayChunkBytes)}
}

// AddTarget returns an address that leads to targetAddress through the link.
func (l *SlowLink) AddTarget(targetAddress string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(l.t, err)
	l.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			target, err := net.Dial("tcp", targetAddress)
			if err != nil {
				caller.Close()
				continue
			}
			go l.relayBytes(caller, target)
			go l.relayBytes(target, caller)
		}
	}()
	return listener.Addr().String()
}

func (l *SlowLink) relayBytes(source, destination net.Conn) {
	defer destination.Close()
	buffer := make([]byte, relayChunkBytes)
	for err := source.(*net.TCPConn).SetReadBuffer(relayBufferBytes); err == nil; {
		byteCount, readErr := source.Read(buffer)
		if readErr != nil || l.limiter.WaitN(l.t.Context(), byteCount) != nil {
			return
		}
		l.ByteCount.Add(int64(byteCount))
		_, err = destination.Write(buffer[:byteCount])
	}
}
