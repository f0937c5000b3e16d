package lease_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestSlowHolderStopsDelayingMutations(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	measureRemoval := func(name string) time.Duration {
		f.client.CreateFile(root, name)
		f.leaseName(1, name)
		return f.measureMutation(&namespacepb.Remove{Directory: root, Name: []byte(name)})
	}
	for index := range 3 {
		require.Equal(t, lease.DefaultDuration, measureRemoval(fmt.Sprint(index)))
	}
	require.Zero(t, measureRemoval("restricted"))

	f.cluster.AdvanceClock(lease.RestrictionDuration)
	require.Equal(t, lease.DefaultDuration, measureRemoval("trial"))
	require.Zero(t, measureRemoval("restricted again"))
	require.NotEmpty(t, f.leaseName(2, "absent"), "another holder")
	require.Empty(t, f.leaseName(1, "absent"))
	f.cluster.AdvanceClock(lease.DefaultStablePeriod)
	f.recordWaits(1, 3, time.Second)
	require.NotEmpty(t, f.leaseName(1, "absent"), "an unchanged directory")
}

// recordWaits records count waits of the given latency for each of holderCount holders in turn.
func (f *fixture) recordWaits(holderCount uint64, count int, latency time.Duration) {
	for range count {
		for index := range holderCount {
			f.leaseName(index+1, "absent")
			f.cluster.AdvanceClock(latency)
			f.RecordRecallWait(lease.HolderID(index+1), latency)
		}
	}
}

func TestOverloadRestrictsNoHolder(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.client.CreateFile(root, "file")
	f.recordWaits(50, 4, 200*time.Millisecond)
	for index := range uint64(50) {
		require.NotEmpty(t, f.leaseName(index+1, "absent"))
	}
}

func TestBriefStallRestrictsAHolderOnlyBriefly(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.client.CreateFile(root, "module")
	f.cluster.AdvanceClock(5 * time.Second)
	f.recordWaits(1, 2, 500*time.Millisecond)
	f.recordWaits(1, 1, 30*time.Millisecond)
	require.NotEmpty(t, f.leaseName(1, "module"), "a directory that is a few seconds old")
	f.client.CreateFile(root, "output")
	require.Empty(t, f.leaseName(1, "output"))
	f.cluster.AdvanceClock(time.Second)
	require.NotEmpty(t, f.leaseName(1, "output"))
}

func TestFastAcknowledgementsEndARestriction(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.client.CreateFile(root, "file")
	f.recordWaits(1, 3, 40*time.Millisecond)
	require.Empty(t, f.leaseName(1, "file"))
	f.recordWaits(1, 3, time.Millisecond)
	require.NotEmpty(t, f.leaseName(1, "file"))
}

func TestHolderThatWaitsForItsKernelKeepsGettingLeases(t *testing.T) {
	const entryTimeout = 100 * time.Millisecond
	for _, linkLatency := range []time.Duration{time.Millisecond, entryTimeout} {
		f := newFixture(t, version.NewestFormat)
		f.client.CreateFile(root, "file")
		f.leaseName(1, "file")
		// The first late wait leaves several recalls, which the holder then acknowledges in turn.
		f.measureMutation(&namespacepb.Remove{Directory: root, Name: []byte("file")})
		cursor := f.PollRecalls(1, nil).Cursor
		for sequence := range uint64(2) {
			f.cluster.AdvanceClock(entryTimeout + linkLatency)
			cursor.Sequence, cursor.KernelWaitNs = sequence+1, cursor.KernelWaitNs+int64(entryTimeout)
			f.PollRecalls(1, cursor)
			f.RecordRecallWait(1, entryTimeout+linkLatency)
		}
		require.Equal(t, linkLatency < entryTimeout, len(f.leaseName(1, "absent")) > 0)
	}
}
