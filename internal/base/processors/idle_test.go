package processors

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyRecentIdleTimeOfAllowedCoresCounts(t *testing.T) {
	var monitor IdleMonitor
	var allowed unix.CPUSet
	allowed.Set(0)
	recordSample := func(allowedCore procfs.CPUStat) bool {
		otherCore := procfs.CPUStat{Idle: allowedCore.Idle + allowedCore.User}
		return monitor.recordSample(map[int64]procfs.CPUStat{0: allowedCore, 1: otherCore}, &allowed)
	}
	require.True(t, recordSample(procfs.CPUStat{Idle: 1000}))
	require.False(t, recordSample(procfs.CPUStat{Idle: 1001, User: 9}))
	require.True(t, recordSample(procfs.CPUStat{Idle: 1001, User: 16, Iowait: 3}))
}

func TestIdleCoresRaiseTheCountOfALoadedProcess(t *testing.T) {
	g := governor{count: minCount, maxCount: 32, hasIdleCores: func() bool { return true }}
	g.runWindow(0.3)
	require.Equal(t, minCount, g.count)
	g.runWindow(1.4)
	require.Equal(t, 6, g.count)
}
