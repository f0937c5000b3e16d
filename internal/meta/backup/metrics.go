package backup

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const metricsInterval = 2 * time.Second

// ExportMetrics updates the time of the newest backup and the lag of mirrors until ctx ends. A scrape does
// not read the shards itself, because it must also succeed while the disk hangs.
func (s *Service) ExportMetrics(ctx context.Context, registerer prometheus.Registerer) {
	gauge := promauto.With(registerer).NewGauge(prometheus.GaugeOpts{
		Name: "vulcan_meta_backup_timestamp_seconds",
		Help: "Time of the newest held backup, as the minimum over the shards that this node leads. 0 if one has none.",
	})
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { s.exportMirrorLag(ctx, registerer) })
	for isRunning := true; isRunning; isRunning = ctxtime.Sleep(ctx, metricsInterval) {
		gauge.Set(s.getBackupTimestamp())
	}
}

// getBackupTimestamp returns +Inf if this node leads no shard.
func (s *Service) getBackupTimestamp() float64 {
	seconds := math.Inf(1)
	for _, value := range s.machines.Range {
		m := value.(*machine)
		status := m.group.GetStatus()
		if !status.IsLeader {
			continue
		}
		backups, err := m.readBackups(status.Term)
		if err != nil {
			continue // The next leader reports the shard.
		}
		var newestNanoseconds int64
		for _, backup := range backups {
			if backup.IsConfirmed() {
				newestNanoseconds = max(newestNanoseconds, backup.TimeNanoseconds)
			}
		}
		seconds = min(seconds, time.Duration(newestNanoseconds).Seconds())
	}
	return seconds
}
