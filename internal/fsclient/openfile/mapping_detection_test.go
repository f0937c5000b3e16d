package openfile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitForAMapping(t *testing.T) {
	const interval = 10 * time.Millisecond
	for name, c := range map[string]struct {
		updateSample func(*openerSample)
		expected     time.Duration
	}{
		"sleeping":             {func(*openerSample) {}, openerTimeout},
		"sleeping after a use": {func(s *openerSample) { s.hasOtherUse = true }, openerIdleTimeout},
		"using other files":    {func(s *openerSample) { s.hasOtherUse, s.WaitsForIO = true, true }, openerTimeout},
		"computing":            {func(s *openerSample) { s.IsRunnable = true; s.CPUTime += interval }, openerTimeout},
		"waiting for a CPU":    {func(s *openerSample) { s.hasOtherUse, s.IsRunnable = true, true }, admissionTimeout},
		"writing": {
			func(s *openerSample) { s.IsRunnable = true; s.requestCount += maxOpenerRequestCount / 2 }, 2 * interval,
		},
	} {
		var wait mappingWait
		start := time.Now()
		for sample := (openerSample{time: start}); !wait.isOver && sample.time.Sub(start) <= admissionTimeout; {
			c.updateSample(&sample)
			wait.addSample(sample)
			sample.time = sample.time.Add(interval)
		}
		require.InDelta(t, c.expected, wait.sampleTime.Sub(start), float64(interval), name)
	}
}
