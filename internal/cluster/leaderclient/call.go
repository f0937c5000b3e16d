package leaderclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

const (
	// hedgeDelay is below the election timeout, so that the other replicas are
	// already being asked when one of them wins.
	hedgeDelay        = 500 * time.Millisecond
	suspectHedgeDelay = 20 * time.Millisecond
	// The first immediateRetryCount retries follow redirects without a pause.
	immediateRetryCount = 2
	minBackoff          = 2 * time.Millisecond
	maxBackoff          = 100 * time.Millisecond
	refreshInterval     = time.Second
)

// Call calls method on the leader of group, and retries until it has a definite
// result. After the router's timeout or the end of ctx it returns an error of
// the kind Unavailable, and the outcome is unknown.
func Call[Request, Response any](
	ctx context.Context, router *Router, group ids.GroupID, method *rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	return CallLongPoll(ctx, router, group, method, request, 0)
}

// CallLongPoll is Call for a request that a healthy leader holds for up to wait.
func CallLongPoll[Request, Response any](
	ctx context.Context, router *Router, group ids.GroupID, method *rpc.Method[Request, Response],
	request *Request, wait time.Duration,
) (*Response, error) {
	result := newCall(router, group, method, request, wait).run(ctx)
	return result.response, result.err
}

// CallAnyVoter is Call for a read that a follower may answer. It starts at a
// random replica.
func CallAnyVoter[Request, Response any](
	ctx context.Context, router *Router, group ids.GroupID, method *rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	c := newCall(router, group, method, request, 0)
	c.allowsFollower = true
	result := c.run(ctx)
	return result.response, result.err
}

// ErrUnknownOutcome means that a session has ended, and that an attempt may have taken effect before that.
var ErrUnknownOutcome = fserr.New(fserr.Unavailable, "the outcome of an earlier attempt is unknown")

// NewUnknownOutcomeError returns an ErrUnknownOutcome with the message of expiryErr, but not its kind.
func NewUnknownOutcomeError(expiryErr error) error {
	return fmt.Errorf("%w: %s", ErrUnknownOutcome, expiryErr.Error())
}

// CallMutation is Call for a request whose result the leader stores in a
// session. An expired session has lost its results, so SessionExpired is
// returned only if there was no other attempt, and means that the request had
// no effect. Otherwise it becomes Unavailable.
func CallMutation[Request, Response any](
	ctx context.Context, router *Router, group ids.GroupID, method *rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	c := newCall(router, group, method, request, 0)
	result := c.run(ctx)
	if fserr.Is(result.err, fserr.SessionExpired) && c.attemptCount.Load() > 1 {
		return nil, NewUnknownOutcomeError(result.err)
	}
	return result.response, result.err
}

// call is one logical call, shared by its concurrent attempts.
type call[Request, Response any] struct {
	router   *Router
	group    ids.GroupID
	method   *rpc.Method[Request, Response]
	request  *Request
	wait     time.Duration
	start    time.Time
	deadline atomic.Pointer[ctxtime.Deadline]
	// firstDeadline spares the first value of deadline an allocation.
	firstDeadline ctxtime.Deadline
	// allowsFollower means that an answer does not identify the leader.
	allowsFollower bool

	attemptCount atomic.Int32
}

func newCall[Request, Response any](
	router *Router, group ids.GroupID, method *rpc.Method[Request, Response], request *Request, wait time.Duration,
) *call[Request, Response] {
	c := &call[Request, Response]{router: router, group: group, method: method, request: request, wait: wait}
	c.startTimeout()
	return c
}

func (c *call[Request, Response]) startTimeout() {
	c.start, c.firstDeadline = time.Now(), ctxtime.NewDeadline(c.router.options.Timeout+c.wait)
	c.deadline.Store(&c.firstDeadline)
}

func (c *call[Request, Response]) restartTimeout() {
	c.deadline.Store(new(ctxtime.NewDeadline(c.router.options.Timeout + c.wait)))
}

type result[Response any] struct {
	response *Response
	err      error
}

// isDefinite reports whether a replica has executed or rejected the request.
func (r result[Response]) isDefinite() bool {
	if r.err == nil {
		return true
	}
	kind := fserr.Classify(r.err).Kind
	return kind != fserr.Unavailable && kind != fserr.NotLeader && kind != fserr.Overloaded
}

// retry asks replicas until the result is definite or the call has timed out.
// It skips the nodes in pending, which have not answered an earlier attempt.
func (c *call[Request, Response]) retry(ctx context.Context, pending []string) result[Response] {
	s := search{group: c.group, pending: pending, start: c.start, previousEnd: c.start}
	var lastErr error
	for retryIndex, address := 0, c.chooseFirstAddress(&s); ; retryIndex++ {
		for _, overdueAddress := range pending {
			c.router.options.Pool.CheckPath(overdueAddress)
		}
		var attempted result[Response]
		if address != "" {
			if attempted = c.attempt(ctx, address, pending); attempted.isDefinite() {
				return attempted
			}
			lastErr, s.previous, s.previousEnd = attempted.err, address, time.Now()
			if fserr.Is(attempted.err, fserr.Overloaded) {
				c.waitAfterRefusal(ctx, address, attempted.err)
			}
		}
		if err := c.waitBeforeRetry(ctx, &s, retryIndex, address == ""); err != nil {
			return result[Response]{err: errors.Join(c.describeFailure(lastErr), err)}
		}
		if c.deadline.Load().HasPassed() || c.router.options.Pool.IsClosed() {
			return result[Response]{err: c.describeFailure(lastErr)}
		}
		address = c.chooseNextAddress(&s, retryIndex, attempted.err)
	}
}

// waitAfterRefusal waits for a retry token. If err is an admission refusal, the node is alive, and overload fails no
// call. Neither the time before that wait nor the wait itself then counts towards the timeout.
func (c *call[Request, Response]) waitAfterRefusal(ctx context.Context, address string, err error) {
	if rpc.IsAdmissionRefusal(err) {
		c.restartTimeout()
		defer c.restartTimeout()
	}
	c.router.getNode(address).waitForRetryToken(ctx, c.deadline.Load().GetTime())
}

// attempt calls address on the caller's goroutine. If the node stays unresponsive, a
// timer's goroutine asks the other replicas, and cancels the call once it has
// a definite result or has timed out.
func (c *call[Request, Response]) attempt(ctx context.Context, address string, pending []string) result[Response] {
	c.attemptCount.Add(1)
	start, delay := time.Now(), hedgeDelay+c.router.getOverloadDelay(address)
	if c.router.isSuspect(address) {
		delay = suspectHedgeDelay
	}
	ctx, cancel := context.WithCancel(ctx)
	hedged := make(chan result[Response], 1)
	timer := time.AfterFunc(min(c.wait+delay, time.Until(c.deadline.Load().GetTime())), func() {
		hedged <- c.retry(ctx, append(slices.Clip(pending), address))
		cancel()
	})
	var direct result[Response]
	direct.response, direct.err = c.method.Call(ctx, c.router.options.Pool, address, c.request)
	cancel()
	if !fserr.Is(direct.err, fserr.Overloaded) {
		c.router.getNode(address).addRetryToken()
	}
	var other result[Response]
	wasHedged := !timer.Stop()
	if wasHedged {
		other = <-hedged
	}
	if direct.isDefinite() {
		c.router.recordAnswer(c.group, address, !c.allowsFollower)
		if c.wait == 0 {
			c.router.getNode(address).callLatency.addSample(min(time.Since(start), maxOverloadDelay))
		}
	} else if wasHedged && other.isDefinite() {
		c.router.getNode(address).isSuspect.Store(true)
		return other
	}
	return direct
}

func (c *call[Request, Response]) chooseFirstAddress(s *search) string {
	switch {
	case len(s.pending) > 0:
		return c.router.chooseProbe(s)
	case c.allowsFollower:
		return c.router.chooseVoter(c.group)
	default:
		return c.router.chooseLeader(c.group)
	}
}

// chooseNextAddress returns "" to skip a retry. err is nil after a skipped one.
func (c *call[Request, Response]) chooseNextAddress(s *search, retryIndex int, err error) string {
	if classified, ok := errors.AsType[*fserr.Error](err); ok {
		if classified.Kind == fserr.Overloaded {
			return s.previous
		}
		if redirect := classified.Redirect; redirect != "" && redirect != s.previous &&
			!slices.Contains(s.pending, redirect) {
			return redirect
		}
	}
	if retryIndex < immediateRetryCount && len(s.pending) == 0 {
		return c.router.chooseReplicaAfter(c.group, s.previous)
	}
	return c.router.chooseProbe(s)
}

// waitBeforeRetry sleeps for an exponential backoff with jitter, or for as long as a pending node counts as slow.
// If wasSkipped, an overdue call waits for its turn to probe instead of the backoff.
func (c *call[Request, Response]) waitBeforeRetry(
	ctx context.Context, s *search, retryIndex int, wasSkipped bool,
) error {
	// Under overload every call is overdue, and their polling would take the CPU time that the replies need.
	var overloadDelay time.Duration
	for _, address := range s.pending {
		overloadDelay = max(overloadDelay, c.router.getOverloadDelay(address))
		if remaining := c.router.getRemainingAnswerTime(address); remaining > 0 {
			ctxtime.Sleep(ctx, min(max(remaining, overloadDelay), time.Until(c.deadline.Load().GetTime())))
			return ctx.Err()
		}
	}
	if overloadDelay > 0 {
		ctxtime.Sleep(ctx, min(overloadDelay, time.Until(c.deadline.Load().GetTime())))
	}
	hasTurn := wasSkipped && len(s.pending) > 0 && c.router.waitForProbeTurn(ctx, s, c.deadline.Load().GetTime())
	if hasTurn && overloadDelay == 0 {
		c.router.refreshReplicas()
	}
	if hasTurn || overloadDelay > 0 || retryIndex < immediateRetryCount || ctx.Err() != nil {
		return ctx.Err()
	}
	delay := backoff.GetDelay(minBackoff, maxBackoff, retryIndex-immediateRetryCount)
	if delay == maxBackoff {
		c.router.refreshReplicas()
	}
	ctxtime.Sleep(ctx, delay/2+rand.N(delay/2))
	return ctx.Err()
}

func (c *call[Request, Response]) describeFailure(lastErr error) error {
	if lastErr == nil {
		return fserr.New(fserr.Unavailable, "no replica of group %d is known, or none answered within %s",
			c.group, c.router.options.Timeout)
	}
	return fserr.New(fserr.Unavailable, "no leader of group %d answered (timeout %s): %v",
		c.group, c.router.options.Timeout, lastErr)
}
