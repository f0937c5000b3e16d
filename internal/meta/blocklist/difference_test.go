package blocklist

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestDifferencesTurnOneVersionIntoAnother(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 0)), newMemoryStore()
	versions := []modelVersion{{sources: make([]byteSource, modelSize)}}
	for range 20 {
		parent, edits := versions[len(versions)-1], makeRandomEdits(random)
		root, err := Edit(store, parent.root, edits)
		require.NoError(t, err)
		edited := modelVersion{root, overlayExtents(slices.Clone(parent.sources), edits)}
		versions = append(versions, concatenateVersions(t, store, parent, edited, random.Uint64N(modelSize)), edited)
	}
	for range 200 {
		older, newer := versions[random.IntN(len(versions))], versions[random.IntN(len(versions))]
		edits, isComplete, err := ListDifferences(store, older.root, newer.root, modelSize)
		require.NoError(t, err)
		require.True(t, isComplete)
		require.True(t, slices.Equal(newer.sources, overlayExtents(slices.Clone(older.sources), edits)))
		require.False(t, slices.ContainsFunc(edits, func(edit *namespacepb.Extent) bool {
			return older.sources[edit.Offset] == newer.sources[edit.Offset]
		}), "an edit covers unchanged bytes")
	}
}

type countingReader struct {
	PageReader
	readCount int
}

func (r *countingReader) ReadPage(id uint64) (*shardpb.Page, error) {
	r.readCount++
	return r.PageReader.ReadPage(id)
}

func TestDifferencesSkipSharedPagesAndStopAtTheLimit(t *testing.T) {
	store := newMemoryStore()
	var extents []*namespacepb.Extent
	for index := range uint64(modelSize) {
		extents = append(extents, &namespacepb.Extent{Offset: 2 * index, Length: 1, Hash: []byte("a")})
	}
	older, err := Edit(store, nil, extents)
	require.NoError(t, err)
	newer, err := Edit(store, older, []*namespacepb.Extent{{Offset: modelSize + 1, Length: 1, Hash: []byte("b")}})
	require.NoError(t, err)

	reader := &countingReader{PageReader: store}
	edits, isComplete, err := ListDifferences(reader, older, newer, 1)
	require.NoError(t, err)
	require.True(t, isComplete)
	require.Len(t, edits, 1)
	require.Less(t, reader.readCount, 10)

	_, isComplete, err = ListDifferences(store, nil, newer, modelSize)
	require.NoError(t, err)
	require.False(t, isComplete)
}
