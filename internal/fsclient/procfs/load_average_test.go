package procfs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadAverageHasTheRunnableCountAndTheLastID(t *testing.T) {
	runnableCount, lastID := parseLoadAverage([]byte("0.20 10.18 0.12 7/180 11206\n"))
	require.Equal(t, 7, runnableCount)
	require.Equal(t, ThreadID(11206), lastID)

	runnableCount, lastID = parseLoadAverage(nil)
	require.Zero(t, runnableCount)
	require.Zero(t, lastID)
}
