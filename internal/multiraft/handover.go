package multiraft

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

// HandOverLeaderships returns when other nodes lead every group that has a majority without this one,
// or with an error when ctx ends or the host stops. Close must follow.
func (host *Host) HandOverLeaderships(ctx context.Context) error {
	host.executor.submit(host.node.BeginHandover)
	results := make(chan bool, 1)
	for {
		host.executor.submit(func() { results <- host.node.IsHandoverComplete() })
		select {
		case isComplete := <-results:
			if isComplete || !ctxtime.Sleep(ctx, host.options.TickInterval) {
				return ctx.Err()
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-host.Done():
			return host.Err()
		}
	}
}
