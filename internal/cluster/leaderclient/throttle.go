package leaderclient

import (
	"context"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Throttle delays the calls of limited methods, before their timeouts start.
type Throttle interface {
	// WaitForCall fails only if ctx ends.
	WaitForCall(ctx context.Context, request rpc.Message) error
	// WaitForCallDebt is WaitForCall without the charge.
	WaitForCallDebt(ctx context.Context) error
	// HasCallCap reports whether the calls with ctx may wait for longer than others of this process.
	HasCallCap(ctx context.Context) bool
}

// SetThrottle installs the router's only throttle.
func (r *Router) SetThrottle(throttle Throttle) { r.throttle.Store(&throttle) }

// HasCallCap is that of the throttle, or false without one.
func (r *Router) HasCallCap(ctx context.Context) bool {
	throttle := r.throttle.Load()
	return throttle != nil && (*throttle).HasCallCap(ctx)
}

// WaitForCallDebt is that of the throttle, if there is one.
func (r *Router) WaitForCallDebt(ctx context.Context) error {
	if throttle := r.throttle.Load(); throttle != nil {
		return describeCapWaitError((*throttle).WaitForCallDebt(ctx))
	}
	return nil
}

func describeCapWaitError(err error) error {
	if err == nil {
		return nil
	}
	return errors.Join(fserr.New(fserr.Unavailable, "the call waited for a cap"), err)
}

// run is retry after the wait for the throttle.
func (c *call[Request, Response]) run(ctx context.Context) result[Response] {
	// A program of the Go API can act for other users, whom only its requests name.
	if request, hasCaller := any(c.request).(interface{ GetCaller() *namespacepb.Caller }); hasCaller &&
		request.GetCaller() != nil && fairqueue.GetUser(ctx) == fairqueue.NoUser {
		ctx = fairqueue.WithUser(ctx, fairqueue.NewUser(request.GetCaller().Uid))
	}
	if throttle := c.router.throttle.Load(); throttle != nil && c.method.IsLimited() {
		if err := (*throttle).WaitForCall(ctx, any(c.request).(rpc.Message)); err != nil {
			return result[Response]{err: describeCapWaitError(err)}
		}
		c.startTimeout()
	}
	return c.retry(ctx, nil)
}
