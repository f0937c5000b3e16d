// Package linkprobe measures the links from a client or a metadata node to the metadata nodes, and reports
// the results to them. Package control decides which node is faulty.
package linkprobe

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// probeBytes go to the node and back. They fill a jumbo frame.
	probeBytes = 12 << 10
	// ProbeTimeout is the time after which a probe fails.
	ProbeTimeout = 1500 * time.Millisecond
	// A rate limiter passes an occasional probe at full speed, which would hide it. So one probe in probesPerBurst
	// sends burstBytes, and a link stays suspect for throttledRetention after a probe that took throttledLatency.
	probesPerBurst     = 8
	burstBytes         = 4 * probeBytes
	throttledLatency   = 50 * time.Millisecond
	throttledRetention = 10 * time.Second
)

var probePayload [burstBytes]byte

// ServeProbes makes server answer probes.
func ServeProbes(server *rpc.Server) {
	controlpb.ProbeLink.Handle(server, func(
		context.Context, *controlpb.ProbeLinkRequest, []byte,
	) (*controlpb.ProbeLinkResponse, []byte, error) {
		return &controlpb.ProbeLinkResponse{}, append(bufpool.Get(probeBytes)[:0], probePayload[:probeBytes]...), nil
	})
}

// schedule says how closely a link is watched.
type schedule struct {
	// suspectInterval replaces interval after a probe that failed or was slow. Load delays
	// some probes and a bad link all, so more samples tell the two apart.
	interval, suspectInterval time.Duration
	// window is the time that a report covers.
	window time.Duration
}

var (
	fullObserverSchedule = schedule{time.Second, 250 * time.Millisecond, 2500 * time.Millisecond}
	backgroundSchedule   = schedule{8 * time.Second, 2 * time.Second, 10 * time.Second}
)

// target is a node to probe.
type target struct {
	nodeID    uint32
	address   string
	isStorage bool
	schedule
}

// link holds the latest probes of one target.
type link struct {
	target
	startTime time.Time
	pool      *rpc.Pool
	// Only RunProbe accesses probeCount.
	probeCount int

	// mu guards the remaining fields.
	mu        sync.Mutex
	successes []success
	hasFailed bool
	losses    LossWindow
	// throttledTime is the end of the latest probe that took throttledLatency.
	throttledTime time.Time
}

type success struct {
	endTime time.Time
	latency time.Duration
}

// RunProbe implements Prober.
func (l *link) RunProbe(ctx context.Context) (interval time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	payload := probePayload[:probeBytes]
	if l.probeCount++; l.probeCount%probesPerBurst == 0 {
		payload = probePayload[:]
	}
	startTime := time.Now()
	_, echoed, err := controlpb.ProbeLink.Call(ctx, l.pool, l.address, new(controlpb.ProbeLinkRequest), payload)
	bufpool.Put(echoed)
	return l.recordProbe(time.Now(), time.Since(startTime), err, l.pool.TakeLinkStatistics(l.address))
}

// recordProbe returns the interval until the next probe.
func (l *link) recordProbe(
	now time.Time, latency time.Duration, err error, statistics rpc.LinkStatistics,
) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.losses.AddStatistics(now, statistics)
	if l.hasFailed = err != nil; err == nil {
		l.successes = append(l.successes, success{now, latency})
	}
	if latency >= throttledLatency {
		l.throttledTime = now
	}
	if err != nil || latency >= controlpb.MinSlowLinkLatency || now.Sub(l.throttledTime) < throttledRetention {
		return l.suspectInterval
	}
	return l.interval
}

// buildReport returns nil during the first window, and after a pause of this process.
func (l *link) buildReport(now time.Time) *controlpb.LinkReport {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.successes = slices.DeleteFunc(l.successes, func(s success) bool { return now.Sub(s.endTime) > l.window })
	if now.Sub(l.startTime) < l.window || len(l.successes) == 0 && !l.hasFailed {
		return nil
	}
	report := &controlpb.LinkReport{NodeId: l.nodeID, HasFailed: len(l.successes) == 0, Segments: l.losses.SumCounts()}
	for index, s := range l.successes {
		if index == 0 || int64(s.latency) < report.MinLatencyNanoseconds {
			report.MinLatencyNanoseconds = int64(s.latency)
		}
		report.MeanLatencyNanoseconds += int64(s.latency) / int64(len(l.successes))
	}
	return report
}
