package daemon

import (
	"context"
	"net"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

// A mount's predecessor runs until its last file is closed. It closes its listeners when it begins to stop, but
// the successor may start earlier, and releases before 0.5.0 keep theirs.

const listenRetryInterval = 200 * time.Millisecond

// serveWhenFree calls serve once address can be bound. It closes the listener when ctx ends.
func serveWhenFree(ctx context.Context, address string, serve func(net.Listener)) {
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, listenRetryInterval) {
		if listener, err := net.Listen("tcp", address); err == nil {
			context.AfterFunc(ctx, func() { listener.Close() })
			serve(listener)
			return
		}
	}
}
