package control

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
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
	isConfirmed := func() bool { return !l.nodes.ReliesOnReportBefore(startTime, l.getElapsed()) }
	if !waitUntil(ctx, 3*nodehealth.MaxHeartbeatTimeout, isConfirmed) {
		return nil, fserr.New(fserr.Unavailable, "the wait for new heartbeats was interrupted")
	}
	return l.getStatus(ctx, request)
}
