package rpc

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
)

// clientConnection matches responses to the calls in flight on one connection.
type clientConnection struct {
	// connection and dialErr are set before dialed is closed.
	*connection
	dialErr error
	dialed  chan struct{}

	lastCallID atomic.Uint32
	// userCount is the number of callers that have acquired the connection.
	userCount atomic.Int32
	// largeTransferCount counts the large transfers, all of largeTransferUser, which the pool's mutex guards.
	largeTransferCount atomic.Int32
	largeTransferUser  fairqueue.User
	linkCheck          linkCheckState
	// needsTurn is set if the last reply had flagNeedsTurn.
	needsTurn atomic.Bool
	// sentBytes is a length of the outgoing stream that the kernel is known to have sent.
	sentBytes atomic.Uint64
	// unusedTime grows with each sweep, until a caller acquires the connection.
	// The pool's mutex guards it.
	unusedTime time.Duration
	// takenCounters are those of the last TakeLinkStatistics. The pool's mutex guards them.
	takenCounters segmentCounters

	mu struct {
		sync.Mutex
		// Whoever deletes an entry of calls may send to its channel or close that.
		calls map[uint64]pendingCall
		err   error
	}
}

func newClientConnection() *clientConnection {
	c := &clientConnection{dialed: make(chan struct{})}
	c.mu.calls = make(map[uint64]pendingCall)
	return c
}

func (c *clientConnection) waitUntilDialed(ctx context.Context) error {
	if !c.isDialed() {
		select {
		case <-c.dialed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return c.dialErr
}

func (c *clientConnection) isDialed() bool {
	select {
	case <-c.dialed:
		return true
	default:
		return false
	}
}

func (c *clientConnection) isEstablished() bool {
	return c.isDialed() && c.dialErr == nil
}

func (c *clientConnection) release() {
	c.userCount.Add(-1)
}

// call sends a request and returns its response or error frame.
func (c *clientConnection) call(
	ctx context.Context, h header, isLimited bool, request Message, payload []byte,
) (frame, error) {
	c.callCount.Add(1)
	defer c.callCount.Add(-1)
	for counter := uint32(0); counter == 0; h.callID |= uint64(counter) { // A ping cancels call 0.
		counter = c.lastCallID.Add(1)
	}
	if isLimited && len(payload) >= minTurnPayloadBytes && c.needsTurn.Load() {
		if reply, err := c.waitForTurn(ctx, h, payload); err != nil || reply.kind == frameError {
			return reply, err
		}
	}
	return c.exchangeFrames(ctx, h, request, payload)
}

// exchangeFrames sends one frame, and returns the next one with its call id.
func (c *clientConnection) exchangeFrames(
	ctx context.Context, h header, request Message, payload []byte,
) (frame, error) {
	pending := newPendingCall(ctx)
	c.mu.Lock()
	if err := c.mu.err; err != nil {
		c.mu.Unlock()
		return frame{}, err
	}
	c.mu.calls[h.callID] = pending
	c.mu.Unlock()

	if deadline, ok := ctx.Deadline(); ok {
		// Rounded up, so that the caller's deadline expires first.
		h.timeoutMilliseconds = uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	progress := beginProgress(ctx, c)
	if err := c.writeFrame(ctx, h, request, payload); err != nil {
		c.takeCall(h.callID)
		return frame{}, err
	}
	progress.recordQueuedRequest()
	select {
	case reply, ok := <-pending.replies:
		if !ok {
			return frame{}, c.mu.err // Written once, before replies was closed.
		}
		return reply, nil
	case <-ctx.Done():
		if c.takeCall(h.callID) != nil {
			// Best effort: with ctx done, this does not wait for a full queue.
			_ = c.writeFrame(ctx, header{kind: frameCancel, callID: h.callID}, nil, nil)
		}
		return frame{}, ctx.Err()
	}
}

func (c *clientConnection) takeCall(callID uint64) chan frame {
	c.mu.Lock()
	defer c.mu.Unlock()
	replies := c.mu.calls[callID].replies
	delete(c.mu.calls, callID)
	return replies
}

// readResponses delivers responses until the connection fails.
func (c *clientConnection) readResponses() error {
	for {
		h, err := c.readHeader()
		if err != nil {
			return err
		}
		if h.kind != frameResponse && h.kind != frameError && h.kind != frameTurn {
			return fmt.Errorf("server sent a frame of kind %d", h.kind)
		}
		c.needsTurn.Store(h.method&flagNeedsTurn != 0)
		reply, err := c.readBodyInto(h, c.findResponseBuffer(h))
		if err != nil {
			return err
		}
		if replies := c.takeCall(h.callID); replies != nil {
			replies <- reply
		} else {
			reply.release()
		}
	}
}

// failCalls fails the calls in flight and all later calls. It drops the kind
// of cause: whatever broke the connection, the outcome of a call is unknown.
func (c *clientConnection) failCalls(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mu.err = fmt.Errorf("connection lost: %s", cause.Error())
	for _, pending := range c.mu.calls {
		close(pending.replies)
	}
	clear(c.mu.calls)
}
