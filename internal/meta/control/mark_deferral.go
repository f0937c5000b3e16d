package control

import (
	"context"
	"errors"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/control/space"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
)

// errMarkDeferred ends a cycle before its mark. Such a cycle deletes no block.
var errMarkDeferred = errors.New("the mark is deferred")

// markPosition is the start of a mark, with shardClient.freedBytes at that time.
type markPosition struct {
	startTime  time.Time
	freedBytes int64
}

// canDeferMark reports whether an automatic cycle may end after its reclaim. last is the zero value unless this leader
// has completed a cycle. A sweep also audits the copies and converts cold blocks, and repair reads the last marks.
func (l *leader) canDeferMark(ctx context.Context, last markPosition) bool {
	current, cycle := l.getHealth(), l.state.view.Load().cycle
	if last.startTime.IsZero() || current.ClusterMap.GetClusterVersion() < version.Format6 || space.IsLow(current) ||
		cycle.GetMapVersion() != current.ClusterMap.GetVersion() || current.FindUnswept(cycle.GetEpoch()) != nil {
		return false
	}
	usage := l.sumUsage(current)
	garbageBytes := l.shards.freedBytes.Load() - last.freedBytes
	interval := gc.GetMarkInterval(cycle, usage.InodeCount, usage.UsedBytes, garbageBytes)
	return time.Since(last.startTime) < limitPauseForCoding(interval, current.ClusterMap.GetCoding(), cycle) &&
		l.shards.probeMarks(ctx, cycle) == nil
}
