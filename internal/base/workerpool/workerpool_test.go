package workerpool

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedTasksDelayNoOtherAndLeaveBoundedIdleWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pool
		for _, taskCount := range []int{3, 2, 2 * maxIdleWorkerCount} {
			var started sync.WaitGroup
			started.Add(taskCount)
			for range taskCount {
				p.startTask(func() {
					started.Done()
					started.Wait()
				})
			}
			synctest.Wait()
			require.Len(t, p.idle, min(max(taskCount, 3), maxIdleWorkerCount))
		}
		for _, tasks := range p.idle {
			tasks <- runtime.Goexit
		}
	})
}
