package lease

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadTimesExcludeTheWriter(t *testing.T) {
	var times readTimes
	times.recordRead(1, 10)
	require.Zero(t, times.getLatestExcept(1))
	times.recordRead(2, 20)
	times.recordRead(2, 30)
	times.recordRead(3, 15)
	require.EqualValues(t, 15, times.getLatestExcept(2))
	require.EqualValues(t, 30, times.getLatestExcept(1))
}
