package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const (
	maxMirrorCount = 16
	// lagScanIntervalFactor keeps the scans of all series below 1% of a core.
	lagScanIntervalFactor = 100
)

func isMirrorUpdate(update *snapshotpb.Update) bool {
	return update.GetSetMirror() != nil || update.GetRemoveMirror() != ""
}

// applyMirrorUpdate leaves the revision and the marks of series unchanged.
func applyMirrorUpdate(
	batch *pebble.Batch, seriesKey []byte, series *snapshotpb.Series, update *snapshotpb.Update,
) (refusal any, _ error) {
	changed := update.GetSetMirror()
	location := cmp.Or(changed.GetLocation(), update.GetRemoveMirror())
	if update.LowersPushedTime {
		known := series.FindMirror(location)
		if known == nil {
			return fserr.New(fserr.NotFound, "the directory has no mirror at %s", location), nil
		}
		known.PushedTimeNs = min(known.PushedTimeNs, changed.GetPushedTimeNs())
		encoded, err := series.MarshalVT()
		return nil, errors.Join(err, batch.Set(seriesKey, encoded, nil))
	}
	if changed != nil && changed.ActiveSnapshot != "" && series.FindSnapshot(changed.ActiveSnapshot) == nil {
		return fserr.New(fserr.NotFound, "snapshot %q is deleted", changed.ActiveSnapshot), nil
	}
	if changed != nil {
		changed.PushedTimeNs = max(changed.PushedTimeNs, series.FindMirror(location).GetPushedTimeNs())
	}
	series.Mirrors = slices.DeleteFunc(series.Mirrors, func(mirror *snapshotpb.Mirror) bool {
		return mirror.Location == location
	})
	switch {
	case changed != nil && len(series.Mirrors) >= maxMirrorCount:
		return fserr.New(fserr.Invalid, "the directory has %d mirrors; remove one with 'vulcan mirror forget'",
			len(series.Mirrors)), nil
	case changed != nil:
		series.Mirrors = append(series.Mirrors, changed)
	case series.IsEmpty():
		series.Path = nil
	}
	encoded, err := series.MarshalVT()
	return nil, errors.Join(err, batch.Set(seriesKey, encoded, nil))
}

func (s *Service) exportMirrorLag(ctx context.Context, registerer prometheus.Registerer) {
	gauge := promauto.With(registerer).NewGauge(prometheus.GaugeOpts{
		Name: "vulcan_meta_mirror_lag_seconds",
		Help: "Longest time for which a mirror has lacked a newer snapshot, over the shards that this node leads.",
	})
	for isRunning := true; isRunning; {
		start := time.Now()
		gauge.Set(s.getMaxMirrorLag().Seconds())
		isRunning = ctxtime.Sleep(ctx, min(max(metricsInterval, lagScanIntervalFactor*time.Since(start)), time.Minute))
	}
}

func (s *Service) getMaxMirrorLag() (lag time.Duration) {
	for _, value := range s.machines.Range {
		m := value.(*machine)
		if status := m.group.GetStatus(); status.IsLeader {
			// After an error, the next leader reports the shard.
			_ = m.scanTable(status.Term, seriesTag, func(_, encoded []byte) (bool, error) {
				series := new(snapshotpb.Series)
				err := series.UnmarshalVT(encoded)
				for _, mirror := range series.Mirrors {
					lag = max(lag, series.GetMirrorLag(mirror, m.clock.GetTime().UnixNano()))
				}
				return true, err
			})
		}
	}
	return lag
}
