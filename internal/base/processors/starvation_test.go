package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStarvationIsTheLargerOfStealTimeAndLateness(t *testing.T) {
	first := starvationSample{time: time.Now(), lateDuration: time.Second}
	first.stealTicks, first.totalTicks = parseCPUTicks("cpu  100 0 100 700 0 0 0 100 50 0")
	require.Zero(t, first.computePercentSince(starvationSample{}))

	second := starvationSample{time: first.time.Add(time.Second), lateDuration: 1100 * time.Millisecond}
	second.stealTicks, second.totalTicks = parseCPUTicks("cpu  120 0 110 708 0 0 0 162 70 0")
	require.EqualValues(t, 62, second.computePercentSince(first))
	second.lateDuration = 1700 * time.Millisecond
	require.EqualValues(t, 70, second.computePercentSince(first))

	_, totalTicks := parseCPUTicks(readCPULine())
	require.Positive(t, totalTicks)
}
