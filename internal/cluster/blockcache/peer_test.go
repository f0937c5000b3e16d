package blockcache

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

// hotSource refuses every get of a part after the first.
type hotSource struct {
	data                     []byte
	partCount, wholeGetCount atomic.Int32
}

func (s *hotSource) Get(ctx context.Context, part block.Range) ([]byte, error) {
	if part == part.GetWhole() {
		s.wholeGetCount.Add(1)
	} else if s.partCount.Add(1) > 1 && block.AcceptsRedirect(ctx) {
		return nil, block.ErrHot
	}
	return slices.Clone(s.data[part.Offset:part.End()]), nil
}

func TestConcurrentReadsOfAHotBlockFetchItWholeOnce(t *testing.T) {
	source := &hotSource{data: make([]byte, 16*block.GroupSize)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(source.data)
	cache := New(source, Options{})
	defer cache.Close()
	whole := block.Range{Hash: block.Sum(source.data), BlockLength: len(source.data), Length: len(source.data)}
	var readers sync.WaitGroup
	for group := range 16 {
		readers.Go(func() {
			part := whole
			part.Offset, part.Length = group*block.GroupSize, block.GroupSize
			destination := make([]byte, part.Length)
			assert.NoError(t, cache.Read(t.Context(), Request{Range: part, Destination: destination}))
			assert.Equal(t, source.data[part.Offset:part.End()], destination)
		})
	}
	readers.Wait()
	require.EqualValues(t, 1, source.wholeGetCount.Load())
	served := cache.acquireFragment(whole)
	require.NotNil(t, served, "peers can read the block")
	served.release()
}

func TestHotDataLargerThanTheCacheIsFetchedInParts(t *testing.T) {
	const blockCount, cachedBlockCount = 200, 4
	source := &hotSource{data: make([]byte, 16*block.GroupSize)}
	cache := newTestCache(t, source, int64(cachedBlockCount*len(source.data)))
	for index := range byte(blockCount) {
		part := block.Range{Hash: block.Hash{index}, BlockLength: len(source.data), Length: block.GroupSize}
		require.NoError(t, cache.Read(t.Context(), Request{Range: part, Destination: make([]byte, part.Length)}))
	}
	require.GreaterOrEqual(t, int(source.wholeGetCount.Load()), 2*cachedBlockCount)
	require.LessOrEqual(t, int(source.wholeGetCount.Load()), 3*cachedBlockCount)
}
