package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadMeterFollowsTheRequestRate(t *testing.T) {
	var meter loadMeter
	start := time.Now()
	require.False(t, meter.recordReading(1_000_000, start))
	require.True(t, meter.recordReading(1_001_000, start.Add(time.Second)))
	require.True(t, meter.recordReading(1_001_000, start.Add(time.Second+time.Millisecond)))
	require.False(t, meter.recordReading(1_001_010, start.Add(2*time.Second)))
}
