package leasecache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// newFakeLeaseClock returns a function that advances the two clocks, and returns the advance of the lease clock.
func newFakeLeaseClock() func(bootStep, wallStep time.Duration) time.Duration {
	bootTime, wallTime := time.Second, 1000*time.Hour
	clock := &leaseClock{
		readBootClock: func() time.Duration { return bootTime },
		readWallClock: func() time.Duration { return wallTime },
	}
	return func(bootStep, wallStep time.Duration) time.Duration {
		start := clock.readTime()
		bootTime, wallTime = bootTime+bootStep, wallTime+wallStep
		return clock.readTime() - start
	}
}

func TestLeaseClockFollowsTheFasterClock(t *testing.T) {
	advanceClocks := newFakeLeaseClock()
	require.Equal(t, time.Second, advanceClocks(time.Second, time.Second))
	require.Equal(t, time.Minute, advanceClocks(0, time.Minute))
	require.Equal(t, time.Minute, advanceClocks(time.Minute, 0))
	require.Equal(t, time.Second, advanceClocks(time.Second, -time.Hour))
	require.Equal(t, time.Minute, advanceClocks(0, time.Minute), "after a backward step of the wall clock")
}

// isStaleAfterPause leases an absent name, and creates it while the client's boot clock stands still.
func isStaleAfterPause(t *testing.T, correctsWallClock bool) bool {
	writer := namespacetest.NewCluster(t, 1, 1).NewClient()
	shard := writer.Shards[0]
	shard.LeaseDuration = time.Second
	shard.ChangeLeader()
	require.NoError(t, shard.Leases.RunMaintenance(t.Context()))
	writer.AdvanceClock(time.Minute)

	var wallTime time.Duration
	clock := &leaseClock{
		readBootClock: func() time.Duration { return time.Second },
		readWallClock: func() time.Duration { return wallTime },
	}
	f := newFixture()
	f.Cache = NewCache(f.options)
	f.options.ReadClock = clock.readTime
	callStart := f.BeginLookup(ids.RootInode, "name")
	response, err := shard.Leases.Lookup(shard.NewReader(), &namespacepb.LookupRequest{
		Directory: namespacetest.Root, Name: []byte("name"), Lease: callStart.Request,
	})
	require.NoError(t, err)
	f.FinishCall(callStart, response.Lease)
	require.True(t, f.isLeased("name"))

	pauseStart := writer.ReadMonotonicClock()
	if writer.CreateFile(namespacetest.Root, "name"); correctsWallClock {
		wallTime += writer.ReadMonotonicClock() - pauseStart
	}
	return f.isLeased("name")
}

func TestLeasesExpireWhileTheBootClockStandsStill(t *testing.T) {
	require.False(t, isStaleAfterPause(t, true))
}

func TestLeasesExpireWhileBothClocksStandStill(t *testing.T) {
	knownbug.ExpectFailure(t, "D2", isStaleAfterPause(t, false), "a lookup misses a file from during the pause")
}
