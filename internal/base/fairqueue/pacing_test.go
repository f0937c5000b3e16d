package fairqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALongQueueBesideAnotherFlowIsPaced(t *testing.T) {
	for name, test := range map[string]struct {
		clientCount, callerCount int
		hasLightFlow             bool
		weight, expectedShare    float64
	}{
		"long queue":    {1, 4096, true, 1, 0.25},
		"weight":        {1, 4096, true, 2, 0.5},
		"alone":         {1, 4096, false, 1, 1},
		"short queues":  {64, 4096, true, 1, 1},
		"one short one": {1, pacedWaiterCount, true, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startServer(t, time.Millisecond, &Weights{Users: map[User]float64{1: test.weight}})
				s.window.options.PacedCostPerSecond = int64(time.Second / unitTime / 4)
				heavy := s.startLoad(1, test.clientCount, test.callerCount, 1)
				s.callers.Go(func() {
					for test.hasLightFlow && s.ctx.Err() == nil {
						s.runCall(Flow{User: 2}, 1)
						time.Sleep(100 * time.Millisecond)
					}
				})
				require.InDelta(t, test.expectedShare, measureShares(heavy)[0], 0.05)
			})
		})
	}
}
