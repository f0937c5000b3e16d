package gc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestMarkIntervalGrowsWithTheClusterUntilThereIsGarbage(t *testing.T) {
	const fileBytes = 8 << 20
	getInterval := func(fileCount uint64, deletedCount int64) time.Duration {
		last := &controlpb.GCCycle{Shards: []*controlpb.ShardMarks{{MarkCount: fileCount}, {MarkCount: fileCount}}}
		return GetMarkInterval(last, fileCount, fileCount*fileBytes, deletedCount*fileBytes)
	}
	require.Equal(t, 150*time.Second, getInterval(1e6, 0))
	require.Equal(t, 150*time.Second, getInterval(1e6, 1000))
	require.Zero(t, getInterval(1e6, 1001))
	require.Equal(t, maxMarkInterval, getInterval(4e9, 1e6))
	require.Zero(t, getInterval(4e9, 5e6))
}
