package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestN5PlannedTransferLeavesNoLongLease(t *testing.T) {
	require.True(t, newFixture(t, version.NewestFormat).PrepareTransfer())
	f := newFixture(t, version.NewestFormat)
	commit := &namespacepb.Commit{Inode: f.startLongLeases()}
	start := f.cluster.ReadMonotonicClock()
	for !f.PrepareTransfer() {
		require.NoError(t, f.RunMaintenance(t.Context()))
		f.cluster.AdvanceClock(time.Second)
	}
	require.Equal(t, longDuration+time.Second, f.cluster.ReadMonotonicClock()-start)
	f.startTerm()
	require.Equal(t, lease.DefaultDuration, f.measureMutation(commit))
}
