package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

const (
	// serverBulkBudgetBytes limits the bulk requests in flight on all connections.
	serverBulkBudgetBytes = 128 << 20
	// slowBodyBudgetBytes limits those that have taken over bodyTimeout to arrive.
	slowBodyBudgetBytes = 256 << 20
	acceptRetryDelay    = 100 * time.Millisecond
)

// Server answers the calls that a process receives.
type Server struct {
	endpoint                   *Endpoint
	handlers                   sync.Map // MethodID to *handler
	bulkBudget, slowBodyBudget *semaphore.Weighted
	observer                   atomic.Pointer[Observer]
	scopeGuard                 atomic.Pointer[ScopeGuard]
	auditor                    atomic.Pointer[Auditor]
	// ctx ends when the server closes.
	ctx    context.Context
	cancel context.CancelFunc

	admission       *fairqueue.Window
	connectionLimit *connectionLimit
	tlsConfig       *tls.Config
	handshakeSlots  *semaphore.Weighted
	tunnelSlots     *semaphore.Weighted
	startTime       time.Time

	queuedCallCount  atomic.Int64
	refusedCallCount atomic.Uint64
	// turnEndTime is the time since startTime until which payloads need a turn, or 0.
	turnEndTime atomic.Int64
	// arrivingPayloadCount counts the payloads in receiveRequest, and earlyPayloadCount those without a turn.
	arrivingPayloadCount, earlyPayloadCount atomic.Int64

	// closeMutex orders the start of a connection against Close.
	closeMutex  sync.Mutex
	connections sync.WaitGroup
}

type handler struct {
	*descriptor
	serve func(ctx context.Context, caller *pki.CertificateInfo, request *frame) (Message, []byte, error)
}

func newServer(endpoint *Endpoint) *Server {
	server := &Server{
		endpoint:        endpoint,
		bulkBudget:      semaphore.NewWeighted(serverBulkBudgetBytes),
		slowBodyBudget:  semaphore.NewWeighted(slowBodyBudgetBytes),
		admission:       newAdmissionWindow(endpoint),
		connectionLimit: newConnectionLimit(),
		tlsConfig:       endpoint.tlsConfig.Clone(),
		handshakeSlots:  semaphore.NewWeighted(handshakeSlotCount),
		startTime:       time.Now(),
	}
	server.tlsConfig.GetConfigForClient = acquireHandshakeSlot
	server.ctx, server.cancel = context.WithCancel(context.Background())
	if endpoint.Identity.Role == pki.RoleMeta {
		server.tunnelSlots = semaphore.NewWeighted(int64(server.connectionLimit.maxCount / connectionsPerTunnel))
		server.register(&handler{descriptor: &tunnelMethod})
	}
	return server
}

func (s *Server) register(h *handler) {
	if previous, exists := s.handlers.LoadOrStore(h.id, h); exists {
		panic(fmt.Sprintf("method id %d of %s is registered for %s", h.id, h.name, previous.(*handler).name))
	}
}

// ObservedCall is a request whose handler has returned.
type ObservedCall struct {
	Caller  pki.Principal
	User    fairqueue.User
	Request Message
	// PayloadBytes is the sum of both directions. WaitTime is that for admission.
	PayloadBytes int
	WaitTime     time.Duration
}

// Observer sees each such request. Calls are concurrent.
type Observer func(ObservedCall)

// SetObserver installs the server's only observer, or removes it if it is nil.
func (s *Server) SetObserver(observer *Observer) {
	s.observer.Store(observer)
}

// Serve accepts connections on a TCP listener until the server or the listener
// is closed. It closes the listener.
func (s *Server) Serve(listener net.Listener) {
	s.startUnlessClosed(func() {
		<-s.ctx.Done()
		listener.Close()
	})
	defer listener.Close()
	if socket, isSocket := listener.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			delayAcknowledgements(raw)
		}
	}
	for s.ctx.Err() == nil {
		accepted, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			// Descriptors or memory are exhausted until other connections close.
			slog.Warn("accept failed", "address", listener.Addr().String(), "error", err)
			time.Sleep(acceptRetryDelay)
		case !s.startUnlessClosed(func() { s.serveConnection(accepted) }):
			accepted.Close()
		}
	}
}

// startUnlessClosed runs task in a goroutine that Close waits for.
func (s *Server) startUnlessClosed(task func()) bool {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.connections.Go(task)
	return true
}

// Close closes the listeners and connections, cancels the contexts of the
// running handlers and waits for them to return.
func (s *Server) Close() {
	s.closeMutex.Lock()
	s.cancel()
	s.closeMutex.Unlock()
	s.connections.Wait()
}

type peerKey struct{}

// GetPeer returns the authenticated caller in the context of a handler.
func GetPeer(ctx context.Context) pki.Principal {
	return GetPeerCertificate(ctx).Principal
}

// GetPeerCertificate describes the caller's certificate in the context of a handler.
func GetPeerCertificate(ctx context.Context) pki.CertificateInfo {
	certificate, _ := ctx.Value(peerKey{}).(pki.CertificateInfo)
	return certificate
}
