package blockcache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
)

// damagedSource has no good copy of the last group of any block.
type damagedSource struct{ *fakeSource }

func (s damagedSource) Get(ctx context.Context, part block.Range) ([]byte, error) {
	time.Sleep(time.Second)
	if part.End() == part.BlockLength {
		return nil, fserr.New(fserr.Corrupt, "injected")
	}
	return s.fakeSource.Get(ctx, part)
}

func TestIntactRangeIsReadableDuringAFailingPrefetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newFakeSource(1)
		cache, intact := newTestCache(t, damagedSource{source}, 0), source.getRange(0, block.GroupSize+7, 100)
		require.True(t, cache.Prefetch(new(Stream), source.ranges[0]))
		assertRead(t, cache, source, intact)

		require.True(t, cache.Prefetch(new(Stream), source.ranges[0]))
		borrowed, err := cache.Borrow(t.Context(), Request{intact, make([]byte, intact.Length)})
		require.NoError(t, err)
		require.Equal(t, source.getBytes(intact), borrowed.Data)
		borrowed.Release()

		require.True(t, cache.Prefetch(new(Stream), source.ranges[0]))
		err = cache.Read(t.Context(), Request{source.getRange(0, testBlockLength-1, 1), make([]byte, 1)})
		fserrtest.RequireKind(t, err, fserr.Corrupt)
	})
}
