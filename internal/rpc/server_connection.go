package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// These limits apply per connection, so one caller cannot starve the others.
const (
	// Calls beyond maxCallsInFlight are refused as Overloaded.
	maxCallsInFlight = 4096
	// Beyond connectionBudgetBytes of requests in flight, the server stops reading.
	connectionBudgetBytes = 32 << 20
)

// serverConnection admits and runs the calls of one connection.
type serverConnection struct {
	*connection
	server *Server
	caller pki.CertificateInfo
	// ctx carries the peer, and ends with the connection. The contexts of calls
	// derive from callCtx, which never ends, so that they share no lock.
	ctx, callCtx context.Context
	budget       *semaphore.Weighted
	running      sync.WaitGroup
	// lastCallTime is when the latest call or else the connection arrived, since the server's start.
	lastCallTime atomic.Int64
	// returnPath belongs to the reader. It is nil until a one-way frame has flagAcceptsReturn.
	returnPath *returnPath

	mu struct {
		sync.Mutex
		cancelByCallID map[uint64]context.CancelFunc
		turns          map[uint64]*payloadTurn
	}
}

func (s *Server) serveConnection(tcpConnection net.Conn) {
	logger := slog.With("remote_address", tcpConnection.RemoteAddr().String())
	connection, err := s.acceptConnection(tcpConnection)
	if err != nil {
		if !errors.Is(err, io.EOF) && s.ctx.Err() == nil {
			logger.Warn("connection refused", "error", err)
		}
		return
	}
	caller := pki.DescribeCertificate(connection.peer, connection.tls.ConnectionState().PeerCertificates[0])
	ctx, cancel := context.WithCancel(context.WithValue(s.ctx, peerKey{}, caller))
	context.AfterFunc(ctx, connection.close)
	expiry := time.AfterFunc(caller.Expiry.Sub(s.endpoint.Clock.GetTime()), cancel)
	defer expiry.Stop()
	c := &serverConnection{
		connection: connection, server: s, ctx: ctx, callCtx: context.WithoutCancel(ctx),
		budget: semaphore.NewWeighted(connectionBudgetBytes),
	}
	c.caller = caller
	c.mu.cancelByCallID = make(map[uint64]context.CancelFunc)
	c.recordCallTime()
	s.connectionLimit.addConnection(c)
	defer s.connectionLimit.removeConnection(c)
	for err == nil {
		err = c.serveFrame()
	}
	if _, isProtocolError := errors.AsType[*fserr.Error](err); isProtocolError {
		logger.Warn("connection closed", "peer", connection.peer.Name, "error", err)
	}
	cancel()
	c.cancelCalls()
	c.running.Wait()
}

func (c *serverConnection) recordCallTime() {
	c.lastCallTime.Store(int64(time.Since(c.server.startTime)))
}

func (c *serverConnection) cancelCalls() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cancel := range c.mu.cancelByCallID {
		cancel()
	}
}

// serveFrame reads and dispatches one frame. An error closes the connection.
func (c *serverConnection) serveFrame() error {
	h, err := c.readHeader()
	if err != nil {
		return err
	}
	switch h.kind {
	case frameRequest:
		return c.admitCall(h)
	case frameOneWay:
		return c.deliverMessage(h)
	case frameTurnRequest:
		return c.serveTurnRequest(h)
	case frameCancel:
		c.mu.Lock()
		cancel := c.mu.cancelByCallID[h.callID]
		if turn := c.mu.turns[h.callID]; turn != nil {
			turn.cancel()
		}
		c.mu.Unlock()
		if cancel != nil {
			cancel()
		}
		return c.discardBody(h)
	default:
		return fserr.New(fserr.Invalid, "client sent a frame of kind %d", h.kind)
	}
}

// findHandler returns the handler for h if the peer may call it.
func (c *serverConnection) findHandler(h header) (*handler, error) {
	if c.server.endpoint.IsRevoked(c.peer) {
		return nil, fserr.New(fserr.Denied, "the certificate of %q is revoked", c.peer.Name)
	}
	if own := c.server.endpoint.clusterTag.Load(); h.clusterTag != own && h.clusterTag != 0 && own != 0 {
		// Unavailable, because the caller's own cluster may answer at another address, or later.
		return nil, fserr.New(fserr.Unavailable, "%q and %q belong to different clusters; "+
			"after a restore, restart every process", c.peer.Name, c.server.endpoint.Identity.Name)
	}
	value, exists := c.server.handlers.Load(h.method)
	if !exists {
		return nil, fserr.New(fserr.Invalid, "method id %d is not served here", h.method)
	}
	found := value.(*handler)
	if found.callers&c.peer.Role == 0 {
		return nil, fserr.New(fserr.Denied, "%s needs the role %s, but %q has %s",
			found.name, found.callers, c.peer.Name, c.peer.Role)
	}
	if (found.lane == laneOneWay) != (h.kind == frameOneWay) || found.lane != laneBulk && h.payloadBytes > 0 {
		return nil, fserr.New(fserr.Invalid, "%s does not take a frame of kind %d with %d payload bytes",
			found.name, h.kind, h.payloadBytes)
	}
	return found, nil
}

func (c *serverConnection) deliverMessage(h header) error {
	if h.kind != frameOneWay {
		return fserr.New(fserr.Invalid, "a frame has kind %d, expected a one-way message", h.kind)
	}
	handler, err := c.findHandler(h)
	if err != nil {
		return err
	}
	message, err := c.readBody(h)
	if err != nil {
		return err
	}
	defer message.release()
	_, _, err = handler.serve(c.getMessageContext(h), &c.caller, &message)
	return err
}

func (c *serverConnection) admitCall(h header) error {
	handler, refusal := c.findHandler(h)
	c.mu.Lock()
	_, isDuplicate := c.mu.cancelByCallID[h.callID]
	c.mu.Unlock()
	if isDuplicate {
		return fserr.New(fserr.Invalid, "call id %d is already in flight", h.callID)
	}
	if callCount := c.callCount.Load(); refusal == nil && callCount >= maxCallsInFlight {
		refusal = fserr.New(fserr.Overloaded, "%d calls are in flight on this connection", callCount)
	}
	isLimited := refusal == nil && handler.isLimited && c.peer.Role&pki.RoleMeta == 0 &&
		(handler.lane != laneBulk || c.peer.Role != pki.RoleStorage)
	if isLimited {
		refusal = c.checkCapacity(h)
	}
	if refusal != nil {
		c.auditRefusal(h, refusal)
		return errors.Join(c.discardBody(h), c.writeError(c.ctx, h.callID, refusal))
	}
	if handler.descriptor == &tunnelMethod {
		return c.serveTunnel(h)
	}

	// A caller that does not read its responses gets no further ones produced.
	if err := c.socket.waitForQueueSpace(c.ctx); err != nil {
		return err
	}
	call := &serverCall{connection: c, handler: handler, isLimited: isLimited}
	if err := call.receiveRequest(h); err != nil {
		call.finishAdmission(nil)
		return err
	}
	if h.timeoutMilliseconds == 0 {
		call.ctx, call.cancel = context.WithCancel(c.callCtx)
	} else {
		call.ctx, call.cancel = context.WithTimeout(c.callCtx, time.Duration(h.timeoutMilliseconds)*time.Millisecond)
	}
	c.mu.Lock()
	c.mu.cancelByCallID[h.callID] = call.cancel
	c.mu.Unlock()
	c.running.Add(1)
	c.callCount.Add(1)
	c.recordCallTime()
	call.submitCall()
	return nil
}

func (c *serverConnection) auditRefusal(h header, refusal error) {
	if value, exists := c.server.handlers.Load(h.method); exists && fserr.Is(refusal, fserr.Denied) {
		c.server.auditCall(&c.caller, value.(*handler).descriptor, nil, nil, refusal)
	}
}

func (c *serverConnection) discardBody(h header) error {
	_, err := io.CopyN(io.Discard, c.tls, int64(h.messageBytes+h.payloadBytes))
	return err
}

func (c *serverConnection) writeError(ctx context.Context, callID uint64, cause error) error {
	reply := header{kind: frameError, method: c.server.getReplyFlags(), callID: callID}
	return c.writeFrame(ctx, reply, (*errorMessage)(fserr.Classify(cause)), nil)
}

// serverCall is one admitted call.
type serverCall struct {
	connection *serverConnection
	handler    *handler
	request    frame
	ctx        context.Context
	cancel     context.CancelFunc
	// payloadBudget holds the request's payload, if it has one.
	payloadBudget *semaphore.Weighted
	// A limited call has a ticket from its submission until finishAdmission.
	isLimited, hasTicket bool
	ticket               fairqueue.Ticket
	// awaitsDelivery is set if that follows the delivery of the response.
	awaitsDelivery bool
}

func (call *serverCall) runHandler() (response Message, payload []byte, err error) {
	if err = call.checkAdmission(); err == nil {
		response, payload, err = call.handler.serve(call.ctx, &call.connection.caller, &call.request)
	}
	if err != nil {
		call.finishAdmission(nil)
	} else if !call.awaitsDelivery {
		call.finishAdmission(response)
	}
	return response, payload, err
}

func (call *serverCall) run() {
	c, h := call.connection, call.request.header
	defer c.running.Done()
	defer c.callCount.Add(-1)
	response, payload, err := call.runHandler()
	call.request.release()
	c.budget.Release(int64(h.messageBytes + h.payloadBytes))
	if h.payloadBytes > 0 {
		call.payloadBudget.Release(int64(h.payloadBytes))
	}

	if err == nil {
		reply := header{kind: frameResponse, method: c.server.getReplyFlags(), callID: h.callID}
		if err = c.writeFrame(call.ctx, reply, response, payload); err != nil {
			err = fmt.Errorf("send the response to %s: %w", call.handler.name, err)
		}
	}
	bufpool.Put(payload)
	if call.hasTicket {
		c.waitForDelivery(call.ctx)
		call.finishAdmission(nil)
	}
	if err != nil {
		// This fails only if the caller has cancelled or the connection is lost.
		_ = c.writeError(call.ctx, h.callID, err)
	}
	c.mu.Lock()
	delete(c.mu.cancelByCallID, h.callID)
	c.mu.Unlock()
	call.cancel()
}
