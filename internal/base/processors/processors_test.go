package processors

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWindow offers a load of offeredCores for one window.
func (g *governor) runWindow(offeredCores float64) {
	for range windowSampleCount {
		g.recordSample(min(offeredCores, float64(g.count)), 0)
	}
}

func TestCountFollowsTheLoad(t *testing.T) {
	g := governor{count: 32, maxCount: 32}
	for offeredCores, expectedCount := range map[float64]int{0: minCount, 1.5: minCount, 6: 10, 100: 32} {
		for range 3 {
			g.runWindow(offeredCores)
		}
		require.Equal(t, expectedCount, g.count, "%v cores", offeredCores)
	}
}

func TestQueueRaisesTheCountWithoutCPUTime(t *testing.T) {
	g := governor{count: minCount, maxCount: 32}
	for range 4 {
		g.recordSample(0, 1000)
	}
	require.Equal(t, 32, g.count)
}

func TestCountStaysBelowASmallMaximum(t *testing.T) {
	g := governor{count: 2, maxCount: 2}
	g.runWindow(0)
	require.Equal(t, 2, g.count)
}

func TestProcessGetsItsProcessorsBackUnderLoad(t *testing.T) {
	const maxCount = 8
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(maxCount))
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	waitForCount := func(count int) {
		require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == count }, time.Minute, sampleInterval)
	}
	tasks.Go(func() { AdaptCount(ctx) })
	waitForCount(minCount)
	for range 2 * maxQueueLength * maxCount {
		tasks.Go(func() {
			for ctx.Err() == nil {
				runtime.Gosched()
			}
		})
	}
	waitForCount(maxCount)
}
