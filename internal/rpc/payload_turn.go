package rpc

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// A payload has used the server's incoming link before the server can admit it, and TCP divides that link by
// connection. So while users compete for it, the server sets flagNeedsTurn in its replies. A client then sends a
// frameTurnRequest, and the request with the same call id only after a frameTurn. See journal/fair-sharing.md.

const (
	// flagNeedsTurn is in the method field of a reply, which earlier releases leave at 0 and ignore.
	flagNeedsTurn MethodID = 1
	// Smaller payloads saturate a node's disks and cores before its link.
	minTurnPayloadBytes = 32 << 10
	// A link that carries contendedPayloadCount payloads at once is saturated, or its senders are slow.
	contendedPayloadCount = 8
	// turnPeriod is how long a server asks for turns after the last sign of saturation.
	turnPeriod = 5 * time.Second
)

// turnRequest is the message of a frameTurnRequest: the length of the payload.
type turnRequest uint32

const turnRequestBytes = 4

func (*turnRequest) SizeVT() int { return turnRequestBytes }

func (r *turnRequest) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	binary.LittleEndian.PutUint32(buffer, uint32(*r))
	return turnRequestBytes, nil
}

func (r *turnRequest) UnmarshalVT(buffer []byte) error {
	if len(buffer) != turnRequestBytes {
		return fserr.New(fserr.Invalid, "turn request of %d bytes, expected %d", len(buffer), turnRequestBytes)
	}
	*r = turnRequest(binary.LittleEndian.Uint32(buffer))
	return checkFrameSize(0, int(*r))
}

// recordLinkSaturation notes that a payload has waited for the window or for the link.
func (s *Server) recordLinkSaturation() {
	if s.admission.HasSeveralUsers() {
		s.turnEndTime.Store(int64(time.Since(s.startTime) + turnPeriod))
	}
}

func (s *Server) getReplyFlags() MethodID {
	if end := s.turnEndTime.Load(); end != 0 && int64(time.Since(s.startTime)) < end {
		return flagNeedsTurn
	}
	return 0
}

// acquirePayloadTicket waits for the admission of a payload of the call that h begins.
func (c *serverConnection) acquirePayloadTicket(
	ctx context.Context, h header, class fairqueue.Class, ticket *fairqueue.Ticket, payloadBytes uint32,
) error {
	flow := c.getFlow(h)
	flow.Class = class
	err := c.server.admission.Acquire(ctx, ticket, flow, seekCostBytes+int64(payloadBytes))
	if err != nil || ticket.WaitTime > 0 {
		c.server.recordLinkSaturation()
	}
	return err
}

// serveTurnRequest queues the turn that h asks for.
func (c *serverConnection) serveTurnRequest(h header) error {
	if h.messageBytes != turnRequestBytes || h.payloadBytes != 0 {
		return fserr.New(fserr.Invalid, "turn request with %d message and %d payload bytes, expected %d and 0",
			h.messageBytes, h.payloadBytes, turnRequestBytes)
	}
	received, err := c.readBody(h)
	defer received.release()
	var payloadBytes turnRequest
	if err == nil {
		err = payloadBytes.UnmarshalVT(received.message)
	}
	if err != nil {
		return err
	}
	if refusal := c.checkCapacity(h); refusal != nil {
		return c.writeError(c.ctx, h.callID, refusal)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	pending := &payloadTurn{cancel: cancel}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.turns[h.callID] != nil {
		cancel()
		return fserr.New(fserr.Invalid, "call id %d has already requested a turn", h.callID)
	}
	if c.mu.turns == nil {
		c.mu.turns = make(map[uint64]*payloadTurn)
	}
	c.mu.turns[h.callID] = pending
	c.callCount.Add(1)
	c.running.Go(func() {
		defer c.callCount.Add(-1)
		defer cancel()
		c.runTurn(ctx, h, pending, uint32(payloadBytes))
	})
	return nil
}

// payloadTurn lasts from its request until the call takes its ticket. The connection's mutex guards isGranted.
type payloadTurn struct {
	cancel    context.CancelFunc
	ticket    fairqueue.Ticket
	isGranted bool
}

// runTurn grants the turn, and ends it if the client cancels the call or does not send it.
func (c *serverConnection) runTurn(ctx context.Context, h header, turn *payloadTurn, payloadBytes uint32) {
	waitCtx, cancel := context.WithTimeout(ctx, maxAdmissionWait)
	err := c.acquirePayloadTicket(waitCtx, h, classTurnPut, &turn.ticket, payloadBytes)
	if cancel(); c.server.earlyPayloadCount.Load() > 0 {
		turn.ticket.MarkLoaded()
	}
	c.mu.Lock()
	if turn.isGranted = err == nil; !turn.isGranted {
		delete(c.mu.turns, h.callID)
	}
	c.mu.Unlock()
	// These writes fail only if the caller has cancelled or the connection is lost.
	if err != nil {
		if ctx.Err() == nil {
			_ = c.writeError(ctx, h.callID, c.server.refuseCall("a payload has waited for %s", maxAdmissionWait))
		}
		return
	}
	_ = c.writeFrame(ctx, header{kind: frameTurn, method: flagNeedsTurn, callID: h.callID}, nil, nil)
	select {
	case <-ctx.Done():
	case <-time.After(maxAdmissionWait):
	}
	if unused := c.takeGrantedTurn(h.callID); unused != nil {
		c.server.admission.Finish(&unused.ticket, 0)
	}
}

// takeGrantedTurn returns the turn of a call, whose ticket the caller must finish, or nil.
func (c *serverConnection) takeGrantedTurn(callID uint64) *payloadTurn {
	c.mu.Lock()
	defer c.mu.Unlock()
	turn := c.mu.turns[callID]
	if turn == nil || !turn.isGranted {
		return nil
	}
	delete(c.mu.turns, callID)
	turn.cancel()
	return turn
}

// receiveRequest reads the request that h begins. A limited one with a large payload first waits for its ticket, unless
// it has had a turn. The later calls of the connection wait too, so a client sends those of another user on another.
func (call *serverCall) receiveRequest(h header) error {
	c, s := call.connection, call.connection.server
	if !call.isLimited || h.payloadBytes < minTurnPayloadBytes {
		return call.readRequest(h)
	}
	defer s.arrivingPayloadCount.Add(-1)
	if s.arrivingPayloadCount.Add(1) >= contendedPayloadCount {
		defer s.recordLinkSaturation() // The payload may take longer than turnPeriod.
		s.recordLinkSaturation()
	}
	if turn := c.takeGrantedTurn(h.callID); turn != nil {
		call.ticket, call.hasTicket = turn.ticket, true
		return call.readRequest(h)
	}
	s.earlyPayloadCount.Add(1)
	defer s.earlyPayloadCount.Add(-1)
	if h.payloadBytes >= largeTransferBytes {
		if err := c.acquirePayloadTicket(c.ctx, h, classLargePut, &call.ticket, h.payloadBytes); err != nil {
			return err
		}
		call.hasTicket = true
	}
	return call.readRequest(h)
}

// waitForTurn precedes the request of a limited call with payload. Its reply is a frameTurn or a frameError.
func (c *clientConnection) waitForTurn(ctx context.Context, h header, payload []byte) (frame, error) {
	h.kind = frameTurnRequest
	return c.exchangeFrames(ctx, h, new(turnRequest(len(payload))), nil)
}
