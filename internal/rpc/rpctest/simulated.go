package rpctest

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"
)

// shutdownDuration is the simulated time in which the goroutines of closed endpoints end.
const shutdownDuration = time.Minute

// NewSimulatedNetwork returns a network of in-memory connections for a test inside synctest.Test. A wait for such a
// connection lets the simulated clock advance, which a wait for a socket does not.
func NewSimulatedNetwork(t testing.TB) *Network {
	t.Cleanup(func() { time.Sleep(shutdownDuration) })
	network := NewNetwork(t)
	network.pipes = &pipeNetwork{listeners: make(map[string]*pipeListener)}
	return network
}

// pipeNetwork connects the callers of dial to its listeners through net.Pipe.
type pipeNetwork struct {
	mu        sync.Mutex
	listeners map[string]*pipeListener
}

// addListener returns a listener at an unused port.
func (n *pipeNetwork) addListener() net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	listener := &pipeListener{
		address:  &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: len(n.listeners) + 1},
		incoming: make(chan net.Conn),
	}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	n.listeners[listener.address.String()] = listener
	return listener
}

func (n *pipeNetwork) dial(ctx context.Context, _, address string) (net.Conn, error) {
	n.mu.Lock()
	listener := n.listeners[address]
	n.mu.Unlock()
	if listener != nil {
		client, server := net.Pipe()
		select {
		case listener.incoming <- server:
			return client, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-listener.ctx.Done():
		}
	}
	return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
}

type pipeListener struct {
	address  net.Addr
	incoming chan net.Conn
	// ctx ends when the listener is closed.
	ctx    context.Context
	cancel context.CancelFunc
}

func (l *pipeListener) Addr() net.Addr { return l.address }

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.incoming:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}
