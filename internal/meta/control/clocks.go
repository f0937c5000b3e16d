package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/clustertime"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

// clockReportLifetime is several times the period at which a wrong clock is reported.
const clockReportLifetime = 8 * time.Second

// clockTracker holds the wrong wall clocks that were reported to one leader. The
// zero value is ready.
type clockTracker struct {
	// offsets maps a clockOwner to a clockReport.
	offsets sync.Map
}

// clockReport arrived at the leader's time at.
type clockReport struct{ offset, at time.Duration }

type clockOwner struct {
	certificateName, hostName string
}

func (l *leader) receiveClockReport(
	ctx context.Context, request *controlpb.ReportClockRequest,
) (*nodepb.ClockReading, error) {
	if err := controlpb.CheckLength("host_name", request.HostName); err != nil {
		return nil, err
	}
	owner, offset := clockOwner{rpc.GetPeer(ctx).Name, request.HostName}, time.Duration(request.WallOffsetNanoseconds)
	if offset.Abs() > clustertime.Tolerance {
		l.clocks.offsets.Store(owner, clockReport{
			offset: offset, at: l.getElapsed(),
		})
	} else {
		l.clocks.offsets.Delete(owner)
	}
	return clustertime.ReadClock(l.shards.client.Endpoint().Clock), nil
}

// listWrongClocks describes the current reports in order, and deletes the others.
func (t *clockTracker) listWrongClocks(now time.Duration) (descriptions []string) {
	for owner, value := range t.offsets.Range {
		last := value.(clockReport)
		if now-last.at > clockReportLifetime {
			t.offsets.CompareAndDelete(owner, value)
			continue
		}
		direction := "ahead"
		if last.offset < 0 {
			direction = "behind"
		}
		name, offset := owner.(clockOwner).certificateName, last.offset.Abs().Round(time.Second)
		descriptions = append(descriptions, fmt.Sprintf("%s (%s %s)", name, offset, direction))
	}
	slices.Sort(descriptions)
	return descriptions
}

func (l *leader) checkClocks(problems *problem.List) {
	wrongClocks := l.clocks.listWrongClocks(l.getElapsed())
	problem.ReportNames(problems.AddWarning, "clocks differ from the cluster time", wrongClocks,
		"correct the time on these machines; Vulcan ignores it, but their programs do not")
	if !l.shards.client.Endpoint().Clock.IsSynchronized() && l.getElapsed() > clockReportLifetime {
		problems.AddWarning("no two servers have confirmed the time of day, so each uses its own clock",
			"correct the servers' clocks, or finish their upgrade")
	}
}
