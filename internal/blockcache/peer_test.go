package blockcache

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/block"
)

// hotSource reports every get of a part as hot, before the get returns.
type hotSource struct {
	cache    *Cache
	data     []byte
	getCount atomic.Int32
}

func (s *hotSource) Get(_ context.Context, part block.Range) ([]byte, error) {
	s.getCount.Add(1)
	if part.Length < part.BlockLength {
		s.cache.Promote(block.Range{Hash: part.Hash, BlockLength: part.BlockLength, Length: part.BlockLength})
	}
	return slices.Clone(s.data[part.Offset:part.End()]), nil
}

func TestHotBlockIsFetchedWholeAfterTwoParts(t *testing.T) {
	source := &hotSource{data: make([]byte, 16*block.GroupSize)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(source.data)
	source.cache = New(source, Options{})
	defer source.cache.Close()
	whole := block.Range{Hash: block.Sum(source.data), BlockLength: len(source.data), Length: len(source.data)}
	for _, group := range rand.Perm(16) {
		part := whole
		part.Offset, part.Length = group*block.GroupSize, block.GroupSize
		destination := make([]byte, part.Length)
		require.NoError(t, source.cache.Read(t.Context(), Request{Range: part, Destination: destination}))
		require.Equal(t, source.data[part.Offset:part.End()], destination)
	}
	require.EqualValues(t, 3, source.getCount.Load())
	served := source.cache.acquireFragment(whole)
	require.NotNil(t, served, "peers can read the block")
	served.release()
}
