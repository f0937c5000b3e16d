package memorybudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessesShareTheLimitEqually(t *testing.T) {
	require.True(t, ShareCgroupLimit(4))
	require.EqualValues(t, 256<<20, computeShare(1<<30))
	require.True(t, ShareCgroupLimit(1))
	require.EqualValues(t, 1<<30, computeShare(1<<30))
}
