package processors

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// minIdleShare is the share of idle time from which a woken thread usually finds a free core.
const minIdleShare = 0.2

// IdleMonitor tells whether the cores that this process may use have time to spare. Saving CPU time at the cost of
// latency pays only if they have not. The zero value is ready.
type IdleMonitor struct {
	previous coreTimes
}

// coreTimes has sums of seconds over several cores.
type coreTimes struct {
	idle, total float64
}

// SampleIdleCores reports whether those cores were idle for minIdleShare of the time since the previous call.
// It reports false if /proc/stat is unreadable.
func (m *IdleMonitor) SampleIdleCores() bool {
	var allowed unix.CPUSet
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return false
	}
	statistics, err := fileSystem.Stat()
	return err == nil && m.recordSample(statistics.CPU, &allowed)
}

func (m *IdleMonitor) recordSample(cores map[int64]procfs.CPUStat, allowed *unix.CPUSet) (hasIdleCores bool) {
	var current coreTimes
	for index, core := range cores {
		if allowed.IsSet(int(index)) {
			current.idle += core.Idle + core.Iowait
			current.total += core.Idle + core.Iowait + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ +
				core.Steal
		}
	}
	previous := m.previous
	m.previous = current
	return current.idle-previous.idle > minIdleShare*(current.total-previous.total)
}
