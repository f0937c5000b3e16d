package control

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// spreadWait spans a check that meets a slow node, its repetition, and the next heartbeat.
const spreadWait = 5 * time.Second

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
	unspread := l.waitForSpread(ctx)
	if status, err = l.getStatus(ctx, request); err == nil {
		problem.ReportNames((*problem.List)(&status.Problems).AddError,
			"storage nodes have recent blocks that are not confirmed to be in three failure domains", unspread,
			"wait for repair; if this stays, run 'vulcan fsck'")
	}
	return status, err
}

// waitForSpread waits until the storage nodes have seen the blocks of the fallback writes that they have reported so
// far in three failure domains (B1). It returns the names of those that have not within spreadWait. Later writes do
// not count, because a busy cluster always has some that are not checked yet.
func (l *leader) waitForSpread(ctx context.Context) (unspread []string) {
	earlier := l.getHealth()
	waitUntil(ctx, spreadWait, func() bool {
		unspread = l.getHealth().ListUnspreadNodes(earlier)
		return len(unspread) == 0
	})
	return unspread
}
