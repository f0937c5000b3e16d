package placement_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

func TestShardCountFollowsThePlannedFileCount(t *testing.T) {
	for fileCount, expected := range map[uint64]int{
		0: 12, 64_000_000: 16, 64_000_001: 32, 400_000_000: 128, 4_000_000_000: 256, math.MaxUint64: 256,
	} {
		require.Equal(t, expected, placement.PlanShardCount(fileCount, 3), "%d files", fileCount)
	}
}
