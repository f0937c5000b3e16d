package probe

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

const (
	diskProbeInterval = 2 * time.Second
	// A disk has failed after failedProbeLimit consecutive errors.
	failedProbeLimit = 2
	// A disk is hung after hungIntervalLimit intervals in which neither the probe nor
	// any other write completed. A loaded disk completes some. Intervals are counted
	// rather than timed, so that a pause of the process does not count.
	hungIntervalLimit = 5
	// Each interval contributes 1/loadSmoothing to the load.
	loadSmoothing = 3
)

// Disk is the part of a blockstore.Store that a DiskProber uses.
type Disk interface {
	ProbeDisk() error
	GetActivity() blockstore.Activity
}

// DiskCondition is the result of the probes so far.
type DiskCondition struct {
	// Fault says why the disk is unusable, or is empty.
	Fault string
	// Latency is the median duration of the latest probes.
	Latency            time.Duration
	LoadBytesPerSecond uint64
}

// DiskProber probes one disk periodically.
type DiskProber struct {
	disk      Disk
	logger    *slog.Logger
	published atomic.Pointer[DiskCondition]

	// Only Run accesses the remaining fields.
	condition                   DiskCondition
	latencies                   samples
	activity                    blockstore.Activity
	failureCount, hungIntervals int
}

type diskResult struct {
	duration time.Duration
	err      error
}

// NewDiskProber returns a prober that has not started.
func NewDiskProber(disk Disk, logger *slog.Logger) *DiskProber {
	prober := &DiskProber{disk: disk, logger: logger}
	prober.published.Store(&DiskCondition{})
	return prober
}

// GetCondition returns the latest result. It never waits for the disk.
func (p *DiskProber) GetCondition() DiskCondition { return *p.published.Load() }

// Run probes until ctx ends. At most one probe is in progress at a time.
func (p *DiskProber) Run(ctx context.Context) {
	ticks, results := time.Tick(diskProbeInterval), make(chan diskResult, 1)
	var isProbing bool
	for {
		select {
		case <-ctx.Done():
			return
		case result := <-results:
			isProbing = false
			p.recordResult(result)
		case <-ticks:
			p.recordInterval(isProbing)
			if !isProbing {
				isProbing = true
				go func() { results <- p.runProbe() }()
			}
		}
		if fault := p.condition.Fault; fault != "" && p.GetCondition().Fault == "" {
			p.logger.Error("the disk is unusable", "fault", fault)
		}
		p.published.Store(new(p.condition))
	}
}

func (p *DiskProber) runProbe() diskResult {
	startTime := time.Now()
	err := p.disk.ProbeDisk()
	return diskResult{time.Since(startTime), err}
}

func (p *DiskProber) recordResult(result diskResult) {
	p.hungIntervals = 0
	if result.err == nil {
		p.latencies.addDuration(result.duration)
		p.failureCount, p.condition.Fault, p.condition.Latency = 0, "", p.latencies.getMedian()
	} else if p.failureCount++; p.failureCount >= failedProbeLimit {
		p.condition.Fault = "its disk fails: " + result.err.Error()
	}
}

func (p *DiskProber) recordInterval(isProbing bool) {
	previous := p.activity
	p.activity = p.disk.GetActivity()
	writtenBytes := p.activity.WrittenBytes - previous.WrittenBytes
	load := (writtenBytes + p.activity.ReadBytes - previous.ReadBytes) / uint64(diskProbeInterval/time.Second)
	p.condition.LoadBytesPerSecond = ((loadSmoothing-1)*p.condition.LoadBytesPerSecond + load) / loadSmoothing

	if !isProbing || writtenBytes > 0 {
		p.hungIntervals = 0
	} else if p.hungIntervals++; p.hungIntervals >= hungIntervalLimit {
		p.condition.Fault = fmt.Sprintf("its disk has completed no write for %s", hungIntervalLimit*diskProbeInterval)
	}
}
