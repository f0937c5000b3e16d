package processors

import (
	"bufio"
	"context"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	// stallSampleInterval is long against the Go scheduler's time slice, so that load alone adds little lateness.
	stallSampleInterval = 50 * time.Millisecond
	// stealColumnIndex is that of the steal time in the first line of /proc/stat, after the label.
	stealColumnIndex = 7
)

// StarvationMeter measures the share of time in which the process could not run, whatever its load. A hypervisor's
// short time slices show as steal time, and a CPU quota or a stop as late timers. The zero value is ready.
type StarvationMeter struct {
	lateNs atomic.Int64
	// Only TakePercent accesses previous.
	previous starvationSample
}

// starvationSample has cumulative counters.
type starvationSample struct {
	time                   time.Time
	lateDuration           time.Duration
	stealTicks, totalTicks int64
}

// RunTimer measures the lateness of a timer until ctx ends.
func (m *StarvationMeter) RunTimer(ctx context.Context) {
	for previousTime := time.Now(); ctxtime.Sleep(ctx, stallSampleInterval); {
		now := time.Now()
		m.lateNs.Add(int64(now.Sub(previousTime) - stallSampleInterval))
		previousTime = now
	}
}

// TakePercent returns the share since the previous call, or 0 for the first. Calls must not overlap.
func (m *StarvationMeter) TakePercent() uint32 {
	sample := starvationSample{time: time.Now(), lateDuration: time.Duration(m.lateNs.Load())}
	sample.stealTicks, sample.totalTicks = parseCPUTicks(readCPULine())
	percent := sample.computePercentSince(m.previous)
	m.previous = sample
	return percent
}

func (s starvationSample) computePercentSince(previous starvationSample) uint32 {
	if previous.time.IsZero() {
		return 0
	}
	latePercent := int64(100 * (s.lateDuration - previous.lateDuration) / max(s.time.Sub(previous.time), 1))
	stealPercent := 100 * (s.stealTicks - previous.stealTicks) / max(s.totalTicks-previous.totalTicks, 1)
	return uint32(min(max(latePercent, stealPercent, 0), 100))
}

// readCPULine returns the first line of /proc/stat, or "" if there is no such file.
func readCPULine() string {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return ""
	}
	defer func() { _ = file.Close() }()
	scanner := bufio.NewScanner(file)
	scanner.Scan()
	return scanner.Text()
}

// parseCPUTicks omits the columns after the steal time, which repeat a part of the earlier ones.
func parseCPUTicks(line string) (stealTicks, totalTicks int64) {
	columns := strings.Fields(strings.TrimPrefix(line, "cpu"))
	if len(columns) <= stealColumnIndex {
		return 0, 0
	}
	for _, column := range columns[:stealColumnIndex+1] {
		stealTicks, _ = strconv.ParseInt(column, 10, 64)
		totalTicks += stealTicks
	}
	return stealTicks, totalTicks
}
