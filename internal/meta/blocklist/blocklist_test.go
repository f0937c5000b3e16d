package blocklist

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

type memoryStore struct {
	pages      map[uint64]*shardpb.Page
	references map[uint64]int
	lastID     uint64
	writeCount int
}

func newMemoryStore() *memoryStore {
	return &memoryStore{pages: make(map[uint64]*shardpb.Page), references: make(map[uint64]int)}
}

func (s *memoryStore) ReadPage(id uint64) (*shardpb.Page, error) {
	if s.pages[id] == nil {
		return nil, fmt.Errorf("page %d does not exist", id)
	}
	return s.pages[id], nil
}

func (s *memoryStore) CreatePage(page *shardpb.Page) (uint64, error) {
	s.lastID++
	s.pages[s.lastID] = page
	return s.lastID, s.AddReference(s.lastID)
}

func (s *memoryStore) AddReference(id uint64) error {
	s.writeCount++
	s.references[id]++
	_, err := s.ReadPage(id)
	return err
}

func (s *memoryStore) DropReference(id uint64) (*shardpb.Page, error) {
	page, err := s.ReadPage(id)
	if s.references[id]--; s.references[id] > 0 {
		return nil, err
	}
	delete(s.pages, id)
	return page, err
}

const modelSize = 20_000

// byteSource is where one byte of a file comes from. The zero value is a hole.
type byteSource struct {
	hash        string
	blockOffset uint32
}

type modelVersion struct {
	root    *shardpb.Page
	sources []byteSource
}

func overlayExtents(sources []byteSource, extents []*namespacepb.Extent) []byteSource {
	for _, extent := range extents {
		for index := range extent.Length {
			source := byteSource{}
			if len(extent.Hash) > 0 {
				source = byteSource{string(extent.Hash), extent.BlockOffset + uint32(index)}
			}
			sources[extent.Offset+index] = source
		}
	}
	return sources
}

func makeRandomEdits(random *rand.Rand) (edits []*namespacepb.Extent) {
	scale := []uint64{3, 3, 40, 4000}[random.IntN(4)]
	for offset, count := random.Uint64N(modelSize), random.IntN(3000); offset < modelSize && len(edits) < count; {
		edit := &namespacepb.Extent{Offset: offset, Length: min(1+random.Uint64N(scale), modelSize-offset)}
		if random.IntN(5) > 0 {
			edit.Hash = fmt.Append(nil, random.Uint32())
		}
		edits = append(edits, edit)
		offset = edit.GetEndOffset() + random.Uint64N(scale)
	}
	return edits
}

func requireVersion(t *testing.T, store *memoryStore, version modelVersion, limit int) {
	var all []*namespacepb.Extent
	var offset, allocatedBytes uint64
	for hasMore := true; hasMore; {
		extents, more, err := Read(store, version.root, offset, limit)
		require.NoError(t, err)
		require.True(t, len(extents) == limit || (!more && len(extents) < limit))
		for _, extent := range extents {
			require.True(t, extent.Offset >= offset && extent.Length > 0)
			offset, allocatedBytes = extent.GetEndOffset(), allocatedBytes+extent.Length
		}
		all, hasMore = append(all, extents...), more
	}
	require.True(t, slices.Equal(version.sources, overlayExtents(make([]byteSource, modelSize), all)))
	require.Equal(t, allocatedBytes, CountAllocatedBytes(version.root))
}

// concatenateVersions returns the first shift bytes of first, followed by the start of second.
func concatenateVersions(t *testing.T, store *memoryStore, first, second modelVersion, shift uint64) modelVersion {
	head, err := Edit(store, first.root, []*namespacepb.Extent{{Offset: shift, Length: modelSize}})
	require.NoError(t, err)
	tail, err := Edit(store, second.root, []*namespacepb.Extent{{Offset: modelSize - shift, Length: modelSize}})
	require.NoError(t, err)
	root, err := Concatenate(store, head, tail, shift)
	require.NoError(t, err)
	require.NoError(t, Release(store, head))
	require.NoError(t, Release(store, tail))
	return modelVersion{root, slices.Concat(first.sources[:shift], second.sources[:modelSize-shift])}
}

func TestVersionsMatchModelAndReleaseAllPages(t *testing.T) {
	for seed := range uint64(4) {
		random, store := rand.New(rand.NewPCG(seed, 0)), newMemoryStore()
		versions := []modelVersion{{sources: make([]byteSource, modelSize)}}
		for range 80 {
			parent, edits := versions[len(versions)-1-random.IntN(min(len(versions), 2))], makeRandomEdits(random)
			root, err := Edit(store, parent.root, edits)
			require.NoError(t, err)
			versions = append(versions, modelVersion{root, overlayExtents(slices.Clone(parent.sources), edits)})
			if random.IntN(4) == 0 {
				versions = append(versions,
					concatenateVersions(t, store, parent, versions[len(versions)-1], random.Uint64N(modelSize)))
			}
			if index := random.IntN(len(versions)); len(versions) > 5 {
				require.NoError(t, Release(store, versions[index].root))
				versions = slices.Delete(versions, index, index+1)
			}
			requireVersion(t, store, versions[len(versions)-1], 1+random.IntN(200))
			requireVersion(t, store, versions[0], 1000)
		}
		for _, version := range versions {
			require.NoError(t, Release(store, version.root))
		}
		require.Empty(t, store.pages)
	}
}

func TestEditCostIsLogarithmic(t *testing.T) {
	const extentCount, extentsPerEdit, maxDepth = 40_000, 8, 3
	for _, isBackwards := range []bool{false, true} {
		store := newMemoryStore()
		var root *shardpb.Page
		for start := uint64(0); start < extentCount; start += extentsPerEdit {
			var edits []*namespacepb.Extent
			for offset := range uint64(extentsPerEdit) {
				if isBackwards {
					offset += extentCount - 2*start
				}
				edits = append(edits, &namespacepb.Extent{Offset: start + offset, Length: 1, Hash: []byte("block")})
			}
			store.writeCount = 0
			next, err := Edit(store, root, edits)
			require.NoError(t, err)
			require.LessOrEqual(t, store.writeCount, maxDepth*maxChildren)
			require.NoError(t, Release(store, root))
			root = next
		}
		require.LessOrEqual(t, len(store.pages), 3*extentCount/maxLeafExtents)

		truncated, err := Edit(store, root, []*namespacepb.Extent{{Offset: 20, Length: math.MaxUint32}})
		require.NoError(t, err)
		require.Empty(t, truncated.Children)
		require.NoError(t, Release(store, root))
		require.Empty(t, store.pages)
	}
}

func TestAdjacentSlicesOfOneBlockAreJoined(t *testing.T) {
	hash := []byte("block")
	root, err := Edit(newMemoryStore(), nil, []*namespacepb.Extent{
		{Offset: 0, Length: 3, Hash: hash}, {Offset: 3, Length: 2, Hash: hash, BlockOffset: 3},
		{Offset: 5, Length: 5, Hash: hash},
	})
	require.NoError(t, err)
	require.Len(t, root.Extents, 2)
	require.EqualValues(t, 5, root.Extents[0].Length)
}
