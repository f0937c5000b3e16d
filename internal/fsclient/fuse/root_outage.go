package fuse

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
)

// Monitors such as df call stat on every mount point of the machine, some after a non-blocking open. So that a
// metadata outage does not block them, those two calls have a short timeout on the root of the mount.

const (
	// rootTimeout outlasts a change of leader.
	rootTimeout = 4 * time.Second
	// repeatedRootTimeout applies within rootTimeout of a timeout, because a monitor makes several calls.
	repeatedRootTimeout = 250 * time.Millisecond
)

// rootOutage bounds those calls. The zero value is ready.
type rootOutage struct {
	// lastTimeout is when rootTimeout last expired, or nil if a call has ended in time since.
	lastTimeout atomic.Pointer[time.Time]
}

func (o *rootOutage) callWithTimeout(ctx context.Context, call func(context.Context) error) (isTimeout bool, _ error) {
	timeout := rootTimeout
	if last := o.lastTimeout.Load(); last != nil && time.Since(*last) < rootTimeout {
		timeout = repeatedRootTimeout
	}
	callCtx, cancel := ctxtime.WithRunningTimeout(ctx, timeout)
	defer cancel()
	err := call(callCtx)
	if err == nil || callCtx.Err() == nil || ctx.Err() != nil {
		o.lastTimeout.Store(nil)
		return false, err
	}
	if now := time.Now(); timeout == rootTimeout {
		o.lastTimeout.Store(&now)
	}
	return true, err
}

// readAttributes is root.readAttributes. After a timeout it returns the last attributes, with the current time and the
// link count 1. No program then concludes that the entries are unchanged, or that it knows all subdirectories.
func (o *rootOutage) readAttributes(ctx context.Context, root *kernelNode) (attributes openfile.Attributes, _ error) {
	isTimeout, err := o.callWithTimeout(ctx, func(ctx context.Context) (err error) {
		attributes, err = root.readAttributes(ctx)
		return err
	})
	if !isTimeout {
		return attributes, err
	}
	attributes.Attributes = attributes.CloneVT()
	nowNs := time.Now().UnixNano()
	attributes.MtimeNs, attributes.CtimeNs, attributes.LinkCount = nowNs, nowNs, 1
	return attributes, nil
}
