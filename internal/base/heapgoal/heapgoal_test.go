package heapgoal

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsMemoryWithPointers(t *testing.T) {
	require.Equal(t, 800, computePercent(0, 0))
	require.Equal(t, 100, computePercent(100<<20, 1<<20))
	require.Equal(t, 21, computePercent(1<<30, 1<<20))
	require.Equal(t, 100, computePercent(1<<30, 1<<30))
}

func TestBuffersDoNotDoubleTheHeapGoal(t *testing.T) {
	const bufferBytes = 1 << 30
	t.Setenv("GOGC", "")
	Start()
	buffer := make([]byte, bufferBytes)
	require.Eventually(t, func() bool {
		runtime.GC()
		goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(goal)
		return goal[0].Value.Uint64() < bufferBytes*3/2
	}, 20*time.Second, 10*time.Millisecond)
	runtime.KeepAlive(buffer)
}
