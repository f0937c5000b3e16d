package rpc

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/workerpool"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// The limited calls of clients pass through a fairqueue.Window, in which they wait without a goroutine.

const (
	// Beyond maxQueuedCalls, a user that has a queued call from the same client gets Overloaded.
	maxQueuedCalls = 32768
	// reservedCallsPerConnection is the part of maxCallsInFlight that limited calls cannot use. A user without a queued
	// call can use half of it.
	reservedCallsPerConnection = 512
	// After maxAdmissionWait a call gets Overloaded, which tells its client that the node is alive.
	maxAdmissionWait = 10 * time.Second
	// refusalPrefix begins the message of such an error. It is part of the protocol.
	refusalPrefix = "not admitted: "
)

// Work is the kind of a limited call.
type Work uint8

// The kinds of a metadata node's calls.
const (
	// WorkRead reads a few records.
	WorkRead Work = iota
	// WorkMutation proposes a log entry.
	WorkMutation
	// WorkScan reads a page of records.
	WorkScan
)

// workCosts is in units of a read. A further unit is charged per bytesPerRead of the request and the response.
var workCosts = [...]int64{WorkRead: 1, WorkMutation: 4, WorkScan: 16}

const (
	bytesPerRead = 512
	// pacedMutationsPerCore is a rate per second that takes about a quarter of a core.
	pacedMutationsPerCore = 400
	// A storage node's call costs its bytes, and seekCostBytes.
	seekCostBytes = 512 << 10
	// From largeTransferBytes, a payload noticeably delays the calls behind it on a link.
	largeTransferBytes = 256 << 10
)

// The classes of a storage node's calls.
const (
	classSmallGet fairqueue.Class = iota
	classSmallPut
	classLargeGet
	// classLargePut is admitted before its payload is read, so that a waiting one takes no memory.
	classLargePut
	// classTurnPut is admitted before its payload is sent.
	classTurnPut
	// classAwaitedGet finishes when the client has its payload, so that the window covers the node's link too.
	classAwaitedGet
)

func newAdmissionWindow(endpoint *Endpoint) *fairqueue.Window {
	options := fairqueue.WindowOptions{
		// MaxCost bounds the goroutines behind which Raft waits for a core. A quarter of it lowered a saturated node's
		// rate by 13 to 28% (journal/overload.md).
		MinCost: int64(4*runtime.GOMAXPROCS(0)) * workCosts[WorkMutation], MaxCost: 4096 * workCosts[WorkMutation],
		SharedDelay: 500 * time.Microsecond, LoneDelay: 50 * time.Millisecond,
		RiseInterval: 2 * time.Second, MaxSharedGeneration: 250 * time.Millisecond,
		PacedCostPerSecond: int64(pacedMutationsPerCore*runtime.GOMAXPROCS(0)) * workCosts[WorkMutation],
		MaxWait:            maxAdmissionWait, GetWeights: endpoint.Weights.Load,
	}
	if endpoint.Identity.Role != pki.RoleMeta {
		options.MinCost, options.MaxCost, options.PacedCostPerSecond = 8<<20, 4<<30, 0
		options.MaxSharedGeneration = 4 * time.Second // The transfers of a slow link must count until they end.
		options.SharedDelay, options.LoneDelay, options.RiseInterval = 10*time.Millisecond, time.Second, 0
	}
	return fairqueue.NewWindow(options)
}

func (c *serverConnection) getFlow(h header) fairqueue.Flow {
	return fairqueue.Flow{User: h.getUser(), Client: c.peer.Name}
}

// checkCapacity returns Overloaded if the limited call that h begins must not be queued.
func (c *serverConnection) checkCapacity(h header) error {
	s, callCount := c.server, c.callCount.Load()
	isConnectionFull := callCount >= maxCallsInFlight-reservedCallsPerConnection
	if !isConnectionFull && s.queuedCallCount.Load() < maxQueuedCalls {
		return nil
	}
	if callCount < maxCallsInFlight-reservedCallsPerConnection/2 && !s.admission.HasWaiters(c.getFlow(h)) {
		return nil
	}
	return s.refuseCall("the node has %d queued calls, and this connection has %d calls in flight",
		s.queuedCallCount.Load(), callCount)
}

// refuseCall returns an error of the kind Overloaded that satisfies IsAdmissionRefusal.
func (s *Server) refuseCall(format string, arguments ...any) error {
	s.refusedCallCount.Add(1)
	return fserr.New(fserr.Overloaded, refusalPrefix+format, arguments...)
}

// IsAdmissionRefusal reports whether err says only that other calls were ahead.
func IsAdmissionRefusal(err error) bool {
	classified, isClassified := errors.AsType[*fserr.Error](err)
	return isClassified && classified.Kind == fserr.Overloaded && strings.HasPrefix(classified.Message, refusalPrefix)
}

// submitCall runs the call when its turn comes.
func (call *serverCall) submitCall() {
	c, h := call.connection, call.request.header
	if !call.isLimited || call.hasTicket {
		workerpool.Go(call.run)
		return
	}
	flow, method := c.getFlow(h), call.handler.descriptor
	var cost int64
	switch {
	case method.lane != laneBulk:
		flow.Class, cost = fairqueue.Class(method.work), workCosts[method.work]+int64(h.messageBytes)/bytesPerRead
	case method.decodeResponseBytes == nil:
		flow.Class, cost = classSmallPut, seekCostBytes+int64(h.payloadBytes)
	default:
		responseBytes := min(method.decodeResponseBytes(call.request.message), MaxPayloadBytes)
		if cost = seekCostBytes + int64(responseBytes); responseBytes >= largeTransferBytes {
			if flow.Class = classLargeGet; c.server.admission.HasSeveralUsers() {
				flow.Class, call.awaitsDelivery = classAwaitedGet, true
			}
		}
	}
	call.hasTicket = true
	if c.server.admission.Submit(&call.ticket, flow, cost, call) {
		workerpool.Go(call.run)
	} else {
		c.server.queuedCallCount.Add(1)
	}
}

// Start implements fairqueue.Starter.
func (call *serverCall) Start() {
	call.connection.server.queuedCallCount.Add(-1)
	workerpool.Go(call.run)
}

// checkAdmission returns Overloaded if the call has waited for too long.
func (call *serverCall) checkAdmission() error {
	call.request.waitTime = call.ticket.WaitTime
	if call.ticket.HasExpired {
		return call.connection.server.refuseCall("%s has waited for %s", call.handler.name, maxAdmissionWait)
	}
	if err := call.ctx.Err(); err != nil && call.isLimited {
		return fserr.New(fserr.Overloaded, "%s ended before its admission: %v", call.handler.name, err)
	}
	return nil
}

// finishAdmission ends the call's turn. response may be nil.
func (call *serverCall) finishAdmission(response Message) {
	if !call.hasTicket {
		return
	}
	var extraCost int64
	if response != nil && call.ticket.WaitTime > 0 && call.handler.lane != laneBulk {
		extraCost = int64(response.SizeVT()) / bytesPerRead
	}
	call.hasTicket = false
	call.connection.server.admission.Finish(&call.ticket, extraCost)
}

// waitForDelivery returns once the client's machine has acknowledged all that is written, or after maxAdmissionWait.
func (c *serverConnection) waitForDelivery(ctx context.Context) {
	end, deadline := c.socket.writtenBytes.Load(), time.Now().Add(maxAdmissionWait)
	for intervals := backoff.New(200*time.Microsecond, 4*time.Millisecond); time.Now().Before(deadline); {
		if info := c.readTCPInfo(); info == nil || info.Bytes_acked >= end || !ctxtime.Sleep(ctx, intervals.Next()) {
			return
		}
	}
}

// GetAdmissionStatistics describes the limited calls, and counts those that were refused.
func (s *Server) GetAdmissionStatistics() (_ fairqueue.Statistics, refusedCount uint64) {
	return s.admission.GetStatistics(), s.refusedCallCount.Load()
}

// GetLimitedCallCount returns the number of calls that have been submitted to the admission limit.
func (s *Server) GetLimitedCallCount() uint64 { return s.admission.GetStatistics().SubmittedCount }
