package entrycache

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

const (
	testThread   Thread = 7
	testLease           = time.Second
	testRounding        = 8 * time.Millisecond
)

var testKey = leasepb.MakeEntryKey(1, "software")

// fixture runs on the fake time of synctest.
type fixture struct {
	*Cache
	entry Entry
	// suspendedTime advances the lease clock only.
	suspendedTime atomic.Int64
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f, start := new(fixture), time.Now()
		f.Cache = New(Clocks{
			ReadLeaseClock: func() time.Duration { return time.Since(start) + time.Duration(f.suspendedTime.Load()) },
			KernelRounding: testRounding,
		})
		test(t, f)
	})
}

// useEntry looks the entry up throughout duration, and returns the last LookupStart.
func (f *fixture) useEntry(duration time.Duration) (lookupStart LookupStart, isEligible bool) {
	f.BeginLookup(&f.entry, testThread)
	for range minLookupCount {
		time.Sleep(duration / minLookupCount)
		lookupStart, isEligible = f.BeginLookup(&f.entry, testThread)
	}
	return lookupStart, isEligible
}

func (f *fixture) grantMaxTimeout(t *testing.T) {
	lookupStart, _ := f.useEntry(timeoutDivisor * maxTimeout)
	require.Equal(t, maxTimeout, f.Grant(lookupStart, testKey, testLease))
}

func (f *fixture) isOverdue() bool {
	return f.IsOverdue(&f.entry, f.clocks.ReadLeaseClock)
}

func (f *fixture) measureRelease(key leasepb.Key) float64 {
	start := time.Now()
	f.Release(key)
	return float64(time.Since(start))
}

func TestTimeoutIsAFractionOfConstantUse(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, isEligible := f.useEntry(minLookupCount * time.Millisecond)
		require.False(t, isEligible, "a short burst")
		_, isEligible = f.useEntry(minLookupCount * 2 * maxLookupGap)
		require.False(t, isEligible, "rare lookups")
		lookupStart, isEligible := f.useEntry(400 * time.Millisecond)
		require.True(t, isEligible)
		require.Zero(t, f.Grant(lookupStart, testKey, leaseMargin), "the lease is about to expire")
		require.Equal(t, 50*time.Millisecond, f.Grant(lookupStart, testKey, testLease))
	})
}

func TestReleaseWaitsForTheKernelsTimeout(t *testing.T) {
	for _, key := range []leasepb.Key{testKey, {Inode: testKey.Inode}, {}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			const replyDelay = 30 * time.Millisecond
			f.grantMaxTimeout(t)
			time.AfterFunc(replyDelay, func() { f.Confirm(testThread) })
			require.Zero(t, f.measureRelease(leasepb.MakeEntryKey(testKey.Inode, "sibling")))
			require.InDelta(t, float64(replyDelay+maxTimeout+testRounding),
				f.measureRelease(key), float64(pollInterval))
			time.Sleep(testLease)
			require.False(t, f.isOverdue())
		})
	}
}

func TestReleaseDuringLookupPreventsTheGrant(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lookupStart, _ := f.useEntry(time.Second)
		f.Release(testKey)
		require.Zero(t, f.Grant(lookupStart, testKey, testLease))
	})
}

// The daemon stops between granting a timeout and writing the reply.
func TestTimeoutThatAPauseStretchesIsOverdue(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.grantMaxTimeout(t)
		require.False(t, f.isOverdue())
		time.Sleep(time.Hour)
		f.Sweep()
		require.True(t, f.isOverdue(), "before the thread's next request")
		f.Confirm(testThread)
		time.Sleep(maxTimeout + queueMargin)
		require.True(t, f.isOverdue(), "while requests that used the entry can arrive")
		time.Sleep(2 * testRounding)
		require.False(t, f.isOverdue())
	})
}

func TestTimeoutThatASuspendStretchesIsOverdue(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.grantMaxTimeout(t)
		f.Confirm(testThread)
		f.suspendedTime.Store(int64(time.Hour))
		require.True(t, f.isOverdue())
		time.Sleep(maxTimeout + 2*testRounding)
		require.False(t, f.isOverdue())
	})
}

func TestUnconfirmedGrantDelaysReleaseOnlyUntilTheLeaseExpires(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.grantMaxTimeout(t)
		require.InDelta(t, float64(testLease), f.measureRelease(testKey), float64(pollInterval))
		require.True(t, f.isOverdue())
		for range maxUnconfirmedSweeps + 2 {
			time.Sleep(2 * time.Second)
			f.Sweep()
		}
		require.Empty(t, f.mu.byParent)
		require.Empty(t, f.mu.unconfirmed)
	})
}

func TestOwnRenameEndsTheGrantWithOneRetry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.grantMaxTimeout(t)
		f.Confirm(testThread)
		require.True(t, f.NeedsRetry(&f.entry, testThread))
		_, isEligible := f.BeginLookup(&f.entry, testThread)
		require.False(t, isEligible)
		require.False(t, f.NeedsRetry(&f.entry, testThread))
		require.Zero(t, f.measureRelease(testKey))
	})
}
