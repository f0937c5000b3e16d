package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const transferDuration = lease.DefaultDuration / 4

func TestN5PlannedTransferLeavesNoLongLease(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	commit := &namespacepb.Commit{Inode: f.startLongLeases()}
	start := f.cluster.ReadMonotonicClock()
	for !f.PrepareTransfer() {
		require.NoError(t, f.RunMaintenance(t.Context()))
		f.cluster.AdvanceClock(time.Second)
	}
	require.Equal(t, longDuration+time.Second, f.cluster.ReadMonotonicClock()-start)
	f.startTerm()
	require.Equal(t, transferDuration+350*time.Millisecond, f.measureMutation(commit))
}

// extendLeases returns the duration of the holder's short leases.
func (f *fixture) extendLeases(holder uint64) time.Duration {
	update, err := f.Extend(&leasepb.ExtendRequest{Lease: &namespacepb.LeaseRequest{Holder: holder}})
	require.NoError(f, err)
	return time.Duration(update.DurationNs)
}

func TestN5TransferWaitsForFullLengthLeases(t *testing.T) {
	for _, isInherited := range []bool{false, true} {
		f := newFixture(t, version.NewestFormat)
		expiry := f.cluster.ReadMonotonicClock() + f.extendLeases(1)
		if isInherited {
			f.startTerm()
		}
		require.False(t, f.PrepareTransfer())
		require.NoError(t, f.RunMaintenance(t.Context()))
		require.True(t, f.PrepareTransfer())
		require.Equal(t, expiry, f.cluster.ReadMonotonicClock())
		require.Equal(t, transferDuration, f.extendLeases(1))
		f.startTerm()
		require.Equal(t, transferDuration, f.measureMutation(newCreate("file")))
		require.Equal(t, lease.DefaultDuration, f.extendLeases(1))
	}
}

func TestN5TransferToAnOlderReleaseKeepsTheLeaseDuration(t *testing.T) {
	f := newFixture(t, version.Format5)
	f.PrepareTransfer()
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.True(t, f.PrepareTransfer())
	require.Equal(t, lease.DefaultDuration, f.extendLeases(1))
	f.startTerm()
	require.Equal(t, lease.DefaultDuration, f.measureMutation(newCreate("file")))
}

func TestN5AbandonedTransferRestoresTheLoggedDuration(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.PrepareTransfer()
	require.NoError(t, f.RunMaintenance(t.Context()))
	f.cluster.AdvanceClock(time.Minute)
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.Equal(t, lease.DefaultDuration, f.extendLeases(1))
	f.startTerm()
	require.Equal(t, lease.DefaultDuration, f.measureMutation(newCreate("file")))
}

func TestAppendWaitsForReadersWhoseShortenedLeasesHaveExpired(t *testing.T) {
	const readerMaintenanceInterval = 250 * time.Millisecond
	for _, isTransferred := range []bool{false, true} {
		f := newFixture(t, version.NewestFormat)
		file := f.client.CreateFile(root, "file")
		f.PrepareTransfer()
		require.NoError(t, f.RunMaintenance(t.Context()))
		_, err := f.GetInode(f.cluster.Shards[0].NewReader(),
			&namespacepb.GetInodeRequest{Inode: file, Lease: &namespacepb.LeaseRequest{Holder: 1, ReadTimeNs: 1}})
		require.NoError(t, err)
		if isTransferred {
			f.startTerm()
		}
		f.cluster.AdvanceClock(transferDuration)
		commit := &namespacepb.Commit{Inode: file, Mode: namespacepb.CommitMode_COMMIT_MODE_APPEND, Size: 1}
		assert.Greater(t, f.measureMutation(commit), readerMaintenanceInterval, "isTransferred=%t", isTransferred)
	}
}
