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

func (host *Host) runCPUMonitor() {
	previousCPUTime := processors.GetCPUTime()
	for ctxtime.Sleep(host.ctx, cpuSampleInterval) {
		cpuTime := processors.GetCPUTime()
		share := (cpuTime - previousCPUTime).Seconds() / cpuSampleInterval.Seconds() / float64(runtime.GOMAXPROCS(0))
		previousCPUTime = cpuTime
		host.executor.submit(func() {
			host.batcher.isEnabled = share >= cpuShortageShare
			host.node.SetCPUShortage(host.batcher.isEnabled)
		})
	}
}
