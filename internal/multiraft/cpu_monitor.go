package multiraft

import (
	"runtime"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/processors"
)

const (
	cpuSampleInterval = time.Second
	// A process that uses cpuShortageShare of its processors is short of CPU. With the kernel's work for its
	// messages, they then wait noticeably for a core (journal/metadata-round-trips.md).
	cpuShortageShare = 0.2
)

// isShortOfCPU applies that share to the processors in use only if the machine is busy. Otherwise it applies to all cores.
func isShortOfCPU(usedCores float64, hasIdleCores bool) bool {
	processorCount := runtime.GOMAXPROCS(0)
	if hasIdleCores {
		processorCount = runtime.NumCPU()
	}
	return usedCores >= cpuShortageShare*float64(processorCount)
}

func (host *Host) runCPUMonitor() {
	var idle processors.IdleMonitor
	previousCPUTime := processors.GetCPUTime()
	for ctxtime.Sleep(host.ctx, cpuSampleInterval) {
		cpuTime := processors.GetCPUTime()
		isShort := isShortOfCPU((cpuTime-previousCPUTime).Seconds()/cpuSampleInterval.Seconds(), idle.SampleIdleCores())
		previousCPUTime = cpuTime
		host.executor.submit(func() {
			host.batcher.isEnabled = isShort
			host.node.SetCPUShortage(isShort)
		})
	}
}
