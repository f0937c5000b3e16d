// Package processors adapts GOMAXPROCS to the load of a process that handles many small messages.
//
// Whenever a goroutine becomes runnable and a processor is idle, the Go runtime wakes a thread, which usually finds
// nothing to do. With few spare processors, the running threads take that work instead (journal/metadata-cpu.md).
package processors

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	sampleInterval = 50 * time.Millisecond
	// minCount leaves a processor for calls while one is in a sync and one in a compaction.
	minCount = 3
	// The count doubles after a sample above maxUtilization, or with more than maxQueueLength runnable goroutines per
	// processor. The queue also shows processors that are blocked in system calls or wait for a core.
	maxUtilization = 0.85
	maxQueueLength = 16
	// It falls to what gives targetUtilization after windowSampleCount samples without such a reason.
	targetUtilization = 0.65
	windowSampleCount = 20
)

// GetCPUTime returns the user and system time of this process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// AdaptCount keeps GOMAXPROCS at or below its present value until ctx ends, and then restores it.
func AdaptCount(ctx context.Context) {
	g := governor{maxCount: runtime.GOMAXPROCS(0), count: runtime.GOMAXPROCS(0)}
	defer runtime.GOMAXPROCS(g.maxCount)
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for start, startCPUTime := time.Now(), GetCPUTime(); ctxtime.Sleep(ctx, sampleInterval); {
		now, cpuTime := time.Now(), GetCPUTime()
		metrics.Read(runnable)
		g.recordSample((cpuTime-startCPUTime).Seconds()/now.Sub(start).Seconds(), int(runnable[0].Value.Uint64()))
		runtime.GOMAXPROCS(g.count) // It stops the world only for a new value.
		start, startCPUTime = now, cpuTime
	}
}

type governor struct {
	count, maxCount int
	// The window has the samples since the last decision.
	windowLength    int
	windowUsedCores float64
}

func (g *governor) recordSample(usedCores float64, runnableCount int) {
	g.windowLength++
	g.windowUsedCores += usedCores
	switch {
	case usedCores > maxUtilization*float64(g.count) || runnableCount > maxQueueLength*g.count:
		g.count = min(2*g.count, g.maxCount)
	case g.windowLength == windowSampleCount:
		neededCount := int(math.Ceil(g.windowUsedCores / windowSampleCount / targetUtilization))
		g.count = min(max(neededCount, minCount), g.maxCount)
	default:
		return
	}
	g.windowLength, g.windowUsedCores = 0, 0
}
