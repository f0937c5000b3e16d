package blockcache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrefetchedBlockIsProtectedUntilItsStreamNoLongerNeedsIt(t *testing.T) {
	for name, test := range map[string]struct {
		act         func(*testing.T, *Cache, *fakeSource, *Stream)
		isProtected bool
	}{
		"unread": {func(*testing.T, *Cache, *fakeSource, *Stream) {}, true},
		"partly read": {func(t *testing.T, cache *Cache, source *fakeSource, _ *Stream) {
			assertRead(t, cache, source, source.getRange(0, 0, 100))
		}, true},
		"read": {func(t *testing.T, cache *Cache, source *fakeSource, _ *Stream) {
			assertRead(t, cache, source, source.ranges[0])
		}, false},
		"passed": {func(t *testing.T, cache *Cache, source *fakeSource, _ *Stream) {
			assertRead(t, cache, source, source.getRange(1, 0, 100))
		}, false},
		"ended": {func(_ *testing.T, cache *Cache, _ *fakeSource, stream *Stream) { cache.EndStream(stream) }, false},
		"idle": {func(_ *testing.T, cache *Cache, _ *fakeSource, _ *Stream) {
			cache.endIdleStreamsLocked(time.Now().Add(streamIdleTimeout))
		}, false},
		"above the capacity": {func(t *testing.T, cache *Cache, _ *fakeSource, _ *Stream) {
			cache.SetCapacity(t.Context(), 1)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			source, stream := newFakeSource(12), new(Stream)
			cache := newTestCache(t, source, 6*testBlockLength)
			require.True(t, cache.Prefetch(stream, source.ranges[0]))
			require.True(t, cache.Prefetch(stream, source.ranges[1]))
			cache.fetches.Wait()
			test.act(t, cache, source, stream)
			for _, other := range source.ranges[2:] {
				assertRead(t, cache, source, other)
			}
			fetchedBytes := source.fetchedBytes.Load()
			assertRead(t, cache, source, source.ranges[0])
			require.Equal(t, test.isProtected, source.fetchedBytes.Load() == fetchedBytes)
		})
	}
}
