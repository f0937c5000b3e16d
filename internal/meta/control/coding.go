package control

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/control/coding"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// minCodingPause bounds how much a short Coding.AfterNs shortens the pause between GC cycles.
const minCodingPause = 2 * time.Second

func (l *leader) setCoding(
	ctx context.Context, request *controlpb.SetCodingRequest,
) (*controlpb.SetCodingResponse, error) {
	l.waitForReports(ctx, statusReportWait)
	return &controlpb.SetCodingResponse{}, l.editMap(ctx, func(editor *membership.Editor) error {
		return editor.SetCoding(request, l.nodes.GetHealth(editor.Next, l.getElapsed()))
	})
}

func (l *leader) setColdEpoch(cycle *controlpb.GCCycle) {
	if current := l.state.view.Load(); current.clusterMap.GetClusterVersion() >= version.Format6 {
		coding.SetColdEpoch(cycle, current.cycle, current.clusterMap.Coding, l.getClusterTime())
	}
}

func (l *leader) getClusterTime() time.Time {
	return time.Unix(0, l.shards.client.Endpoint().Clock.Now())
}

// buildCodingStatus returns nil if coding was never enabled.
func (l *leader) buildCodingStatus(current nodehealth.Snapshot, last *controlpb.GCCycle) *controlpb.CodingStatus {
	status := coding.SumStatus(current)
	if status != nil {
		status.IsColdEpochCurrent = coding.IsColdEpochCurrent(last, current.ClusterMap.Coding, l.getClusterTime())
	}
	return status
}

// limitPauseForCoding shortens the pause after the cycle last, because blocks become cold only in a cycle.
func limitPauseForCoding(pause time.Duration, setting *controlpb.Coding, last *controlpb.GCCycle) time.Duration {
	switch {
	case last.GetMapVersion() < setting.GetChangedVersion():
		return 0
	case setting.GetIsEnabled():
		return min(pause, max(time.Duration(setting.AfterNs), minCodingPause))
	}
	return pause
}
