package metaclient

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

// Jobs that start together resolve the same path components. Only one of them reads each, and the
// others use the lease that it obtains.

// firstReads has the keys that a caller is reading in order to lease them.
type firstReads struct {
	// pending maps a leasepb.Key to a chan struct{} that closes when its read has ended.
	pending sync.Map
}

// joinRead waits up to timeout for another caller's read of key. If there is none, later callers wait for
// this one. The caller must call finish after its own read, if any.
func (r *firstReads) joinRead(ctx context.Context, key leasepb.Key, timeout time.Duration) (finish func()) {
	done := make(chan struct{})
	other, isPending := r.pending.LoadOrStore(key, done)
	if !isPending {
		return func() {
			r.pending.Delete(key)
			close(done)
		}
	}
	select {
	case <-other.(chan struct{}):
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return func() {}
}

// waitBeforePathRead is waitBeforeRead for the key of a name or a directory. Callers of a name whose
// lease was refused before do not wait for each other, because they would probably have to read it too.
func (c *Client) waitBeforePathRead(
	ctx context.Context, key leasepb.Key, isExpired bool, checkLeases func() (isLeased, isExpired bool),
) (release func()) {
	if isExpired || c.leases.CountRefusals(key) > 1 {
		return c.waitBeforeRead(ctx, key.Inode, isExpired, checkLeases)
	}
	finish := c.firstReads.joinRead(ctx, key, c.router.Timeout()/4)
	isLeased, isExpired := checkLeases()
	if isLeased {
		return finish
	}
	releaseSlot := c.waitBeforeRead(ctx, key.Inode, isExpired, checkLeases)
	return func() {
		releaseSlot()
		finish()
	}
}
