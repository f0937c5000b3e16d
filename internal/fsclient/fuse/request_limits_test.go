package fuse

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

func TestRequestSizeFallsBeforeRequestCount(t *testing.T) {
	require.Equal(t, requestLimits{256 << 10, 1152 << 20, 36864}, chooseRequestLimits(3<<30))
	require.Equal(t, requestLimits{128 << 10, 384 << 20, 12288}, chooseRequestLimits(1<<30))
	require.Equal(t, requestLimits{32 << 10, 96 << 20, 3072}, chooseRequestLimits(1))
	unlimited := chooseRequestLimits(memorybudget.Unlimited)
	require.Equal(t, maxRequestBytes, unlimited.requestBytes)
	require.Equal(t, maxBackgroundRequests, unlimited.backgroundCount)
}

func TestNodeCountFollowsTheBudget(t *testing.T) {
	require.Equal(t, 43_690, chooseMaxNodeCount(1<<30))
	require.Equal(t, maxNodeCount, chooseMaxNodeCount(memorybudget.Unlimited))
}

func TestStalledReadAheadIsRefusedButItsRepetitionIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newReadAheadLimiter(maxRequestBytes)
		admitRead := func(index uint64, size, flags uint32) func() {
			input := &fuse.ReadIn{Offset: index * maxRequestBytes, Size: size, ReadFlags: flags}
			return limiter.admitRead(input, func() {})
		}
		time.AfterFunc(readAheadStallTime/2, admitRead(0, maxRequestBytes, 0))
		require.NotNil(t, admitRead(1, maxRequestBytes, 0), "it waits for the first")
		require.Nil(t, admitRead(2, maxRequestBytes, 0))
		require.NotNil(t, admitRead(2, maxRequestBytes/2, 0), "one folio of the refused range")
		require.NotNil(t, admitRead(3, uint32(os.Getpagesize()), 0), "one page")
		require.NotNil(t, admitRead(4, maxRequestBytes, fuse.READ_LOCKOWNER), "a direct read")
	})
}

func TestRequestBuffersFollowALimitThatIsSetAfterTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := chooseRequestLimits(memorybudget.Unlimited)
		d := &dispatcher{fs: new(fileSystem), readAhead: newReadAheadLimiter(limits.getReadAheadBytes())}
		d.fs.gate.limits = limits
		d.fs.gate.bufferCount.Store(384)
		require.True(t, d.fs.gate.isOpen())
		go d.followBudget(t.Context(), func() (memorybudget.Budget, error) { return 1 << 30, nil })
		time.Sleep(2 * time.Second)
		require.False(t, d.fs.gate.isOpen())
		require.False(t, d.readAhead.freeBytes.TryAcquire(128<<20+1))
	})
}
