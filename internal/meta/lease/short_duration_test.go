package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/fsclient/leasecache"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
)

// newCaches returns clients without leases.
func (f *fixture) newCaches(firstHolder uint64, count int) (caches []*leasecache.Cache) {
	for holder := range uint64(count) {
		caches = append(caches, leasecache.NewCache(leasecache.Options{
			HolderID: firstHolder + holder, ReadClock: f.cluster.ReadMonotonicClock,
			GetShard:         func(ids.Slot) ids.GroupID { return 1 },
			RequestExtension: func(ids.GroupID) {}, ObserveExtension: func(ids.GroupID, time.Duration, bool) {},
		}))
	}
	return caches
}

// extendTogether makes one call per cache. whilePending runs before the leader serves them.
func (f *fixture) extendTogether(caches []*leasecache.Cache, whilePending func()) {
	var finishCalls []func()
	for _, cache := range caches {
		callStart, request := cache.BeginExtension(1)
		finishCalls = append(finishCalls, func() {
			update, err := f.Extend(request)
			require.NoError(f, err)
			cache.FinishCall(callStart, update)
		})
	}
	whilePending()
	for _, finishCall := range finishCalls {
		finishCall()
	}
}

// reportLatency makes each cache measure latency and report it.
func (f *fixture) reportLatency(caches []*leasecache.Cache, latency time.Duration) {
	f.extendTogether(caches, func() { f.cluster.AdvanceClock(latency) })
	f.extendTogether(caches, func() {})
}

func TestLeasesOutlastTheRepliesOfAnOverloadedShard(t *testing.T) {
	for name, test := range map[string]struct {
		slowCount, fastCount int
		latency, expected    time.Duration
	}{
		"fast replies":    {lease.ManyHolders, 0, 200 * time.Millisecond, time.Second},
		"slow replies":    {lease.ManyHolders, 0, 600 * time.Millisecond, 3 * time.Second},
		"upper limit":     {lease.ManyHolders, 0, time.Minute, lease.MaxDuration},
		"few clients":     {lease.ManyHolders - 1, 0, time.Minute, time.Second},
		"a slow minority": {lease.ManyHolders, lease.ManyHolders + 1, time.Minute, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, version.NewestFormat)
			f.reportLatency(f.newCaches(1000, test.slowCount), test.latency)
			f.reportLatency(f.newCaches(2000, test.fastCount), 0)
			require.NoError(t, f.RunMaintenance(t.Context()))
			require.Equal(t, test.expected, f.extendLeases(1))
			f.startTerm()
			require.Equal(t, test.expected, f.measureMutation(newCreate("file")), "the successor's wait")
		})
	}
}

func TestElectionDoesNotLengthenLeases(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	caches := f.newCaches(1000, lease.ManyHolders)
	f.extendTogether(caches, func() {})
	f.extendTogether(caches, func() {
		f.cluster.AdvanceClock(2 * time.Second)
		f.startTerm()
	})
	f.extendTogether(caches, func() {})
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.Equal(t, lease.DefaultDuration, f.extendLeases(1))
}

func TestN5LoggedDurationCoversEveryLeaseAfterOverload(t *testing.T) {
	for _, isInherited := range []bool{false, true} {
		f := newFixture(t, version.NewestFormat)
		f.reportLatency(f.newCaches(1000, lease.ManyHolders), time.Minute)
		require.NoError(t, f.RunMaintenance(t.Context()))
		expiry := f.cluster.ReadMonotonicClock() + f.extendLeases(1)
		if isInherited {
			f.startTerm()
			f.reportLatency(f.newCaches(2000, lease.ManyHolders), 300*time.Millisecond)
		}
		getLoggedDuration := func() time.Duration {
			return time.Duration(f.cluster.Shards[0].Machine.GetShardRecord().LeaseDurationNs)
		}
		for range 80 {
			require.NoError(t, f.RunMaintenance(t.Context()))
			require.GreaterOrEqual(t, f.cluster.ReadMonotonicClock()+getLoggedDuration(), expiry)
			f.cluster.AdvanceClock(100 * time.Millisecond)
		}
		require.Equal(t, lease.DefaultDuration, getLoggedDuration())
		require.Equal(t, lease.DefaultDuration, f.extendLeases(1))
	}
}
