package control

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// getConfirmedStatus implements GetStatus. A stopped node counts as up until its last heartbeat
// expires, and an operator who relies on that stops the next node too early.
func (l *leader) getConfirmedStatus(
	ctx context.Context, request *controlpb.GetStatusRequest,
) (*controlpb.Status, error) {
	startTime := l.getElapsed()
	status, err := l.getStatus(ctx, request)
	if err != nil || !request.RequiresNewReports || status.CountErrors() > 0 {
		return status, err
	}
	// Within two timeouts, each node has sent two heartbeats or counts as down.
	isConfirmed := func() bool { return !l.nodes.reliesOnReportBefore(startTime, l.getElapsed()) }
	if !waitUntil(ctx, 3*maxHeartbeatTimeout, isConfirmed) {
		return nil, fserr.New(fserr.Unavailable, "the wait for new heartbeats was interrupted")
	}
	return l.getStatus(ctx, request)
}

// reliesOnReportBefore reports whether a node counts as up by a heartbeat that it may have sent before startTime.
func (t *nodeTracker) reliesOnReportBefore(startTime, now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	expiryTime := now - t.heartbeatTimeout
	return hasReportBefore(t.storage, startTime, expiryTime) || hasReportBefore(t.metadata, startTime, expiryTime)
}

// hasReportBefore ignores the reports that arrived before expiryTime. The first to arrive after
// startTime may have been in flight, but a node builds the next one only after that call has ended.
func hasReportBefore[Report any](reports map[uint32]received[Report], startTime, expiryTime time.Duration) bool {
	for _, last := range reports {
		if last.at >= expiryTime && last.previousAt <= startTime { // The clock advances in ticks.
			return true
		}
	}
	return false
}
