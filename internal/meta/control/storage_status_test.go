package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestRequestedBlocksAreAProblemUnlessTheyAreHandoffs(t *testing.T) {
	f := newRackFixture(t, 4)
	formatProblems := func(handoffCount uint64) string {
		f.editReport = func(_ uint32, report *controlpb.StorageReport) {
			report.RequestedBlockCount, report.HandoffBlockCount = 100, handoffCount
		}
		f.runTicks(time.Second)
		return f.formatStorageProblems()
	}
	require.Empty(t, formatProblems(100))
	require.Contains(t, formatProblems(99), "requested 12 blocks")
}
