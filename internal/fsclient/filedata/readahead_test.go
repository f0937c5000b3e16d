package filedata

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// kernelReadBytes is the size of the kernel's read-ahead requests.
const kernelReadBytes = 128 << 10

// countingStore counts the fetches from large files whose blocks have arbitrary bytes.
type countingStore struct {
	*testStore
	fetchedBytes, getCount atomic.Int64
	readBytes              int64
	buffer                 [kernelReadBytes]byte
}

func newCountingStore(t *testing.T, cacheBytes int64) *countingStore {
	s := &countingStore{testStore: newTestStore(t, newFakeCluster(), 0)}
	s.cluster.pageExtentCount = namespacepb.MaxPageExtents
	s.options.Cache = blockcache.New(s, blockcache.Options{CapacityBytes: cacheBytes})
	t.Cleanup(s.options.Cache.Close)
	return s
}

func (s *countingStore) Get(_ context.Context, part block.Range) ([]byte, error) {
	s.fetchedBytes.Add(int64(part.Length))
	s.getCount.Add(1)
	return bufpool.Get(part.Length), nil
}

// addFile creates a file of distinct blocks of blockLength bytes, and returns a reader.
func (s *countingStore) addFile(inode, size uint64, blockLength uint32) *Reader {
	version := readUnderLock(s.cluster, func() *fakeVersion { return s.cluster.getFileLocked(inode).newest })
	for ; version.size < size; version.size += uint64(blockLength) {
		hash := make([]byte, block.HashSize)
		binary.LittleEndian.PutUint64(hash, version.size+inode)
		version.extents = append(version.extents,
			&namespacepb.Extent{
				Offset: version.size, Length: uint64(blockLength), Hash: hash, BlockLength: blockLength,
			})
	}
	return s.openReader(inode)
}

func (s *countingStore) readRegion(reader *Reader, start, length int64) {
	for offset := start; offset < start+length; offset += kernelReadBytes {
		borrowed, err := reader.BorrowAt(s.t.Context(), s.buffer[:], offset)
		require.NoError(s.t, err)
		s.readBytes += int64(len(borrowed.Data))
		borrowed.Release()
	}
}

func (s *countingStore) getAmplification() float64 {
	s.t.Logf("%d gets fetched %d bytes for %d bytes read", s.getCount.Load(), s.fetchedBytes.Load(), s.readBytes)
	return float64(s.fetchedBytes.Load()) / float64(s.readBytes)
}

func (s *testStore) countSharedVersions() int {
	s.sharedVersions.mu.Lock()
	defer s.sharedVersions.mu.Unlock()
	return len(s.sharedVersions.versions)
}

func TestScanIsDetectedAcrossReadersAndOutOfOrder(t *testing.T) {
	const chunkCount, batchLength = 64, 8
	for _, start := range []int64{0, chunkSize} {
		store, random := newCountingStore(t, 0), rand.New(rand.NewPCG(1, 0))
		readers := []*Reader{store.addFile(testInode, chunkCount*chunkSize, chunkSize)}
		for range 15 {
			readers = append(readers, store.openReader(testInode))
		}
		for offset := start; offset < chunkCount*chunkSize; offset += batchLength * kernelReadBytes {
			for _, index := range random.Perm(batchLength) {
				store.readRegion(readers[random.IntN(len(readers))],
					offset+int64(index)*kernelReadBytes, kernelReadBytes)
			}
		}
		require.LessOrEqual(t, store.getAmplification(), 1.0)
		require.Less(t, int(store.getCount.Load()), 2*chunkCount)
	}
}

func TestMergeOfManyFilesFetchesEachByteOnce(t *testing.T) {
	const cacheBytes = 128 << 20
	for fileCount, size := range map[uint64]int64{16: 128 << 20, 300: 16 << 20} {
		store := newCountingStore(t, cacheBytes)
		var readers []*Reader
		for inode := range fileCount {
			readers = append(readers, store.addFile(inode, uint64(size), chunkSize))
		}
		for offset := int64(0); offset < size; offset += kernelReadBytes {
			for _, reader := range readers {
				store.readRegion(reader, offset, kernelReadBytes)
			}
			require.LessOrEqual(t, store.options.Cache.GetCachedBytes(), int64(cacheBytes))
		}
		require.LessOrEqual(t, store.getAmplification(), 1.01, "%d files", fileCount)
		if fileCount == 16 {
			require.Less(t, store.getCount.Load(), store.readBytes>>20, "gets must average more than 1 MiB")
		}
	}
}

func TestRegionReadsFetchLessThanTwiceTheirBytes(t *testing.T) {
	const regionCount, regionDistance = 32, 1<<30 + 5*block.GroupSize
	for _, length := range []int64{512 << 10, 1 << 20, 3 << 20, 4 << 20, 20 << 20} {
		store := newCountingStore(t, 0)
		reader := store.addFile(testInode, (regionCount+1)*regionDistance, chunkSize)
		for index := range int64(regionCount) {
			store.readRegion(reader, (index+1)*regionDistance, length)
		}
		require.Less(t, store.getAmplification(), 2.0, "regions of %d bytes", length)
		require.Less(t, store.getCount.Load(), store.readBytes/kernelReadBytes/2, "regions of %d bytes", length)
	}
}

func TestRandomReadsOfAHugeFileFetchEachPageOfItsBlockListOnce(t *testing.T) {
	for blockLength, pageCount := range map[uint32]uint64{chunkSize: 512, chunkSize / 8: 64} {
		store, random := newCountingStore(t, 0), rand.New(rand.NewPCG(1, 0))
		size := pageCount * namespacepb.MaxPageExtents * uint64(blockLength)
		readers := []*Reader{store.addFile(testInode, size, blockLength), store.openReader(testInode)}
		for index := range 10 * pageCount {
			store.readRegion(readers[index%2], random.Int64N(int64(size)), kernelReadBytes)
		}
		require.LessOrEqual(t, store.cluster.getCounters().pageCount, int(pageCount))
		for _, reader := range readers {
			reader.Close()
		}
		require.Zero(t, store.blockLists.cachedBytes)
	}
}

func TestBlockListCacheEvictsTheLeastRecentlyUsedPageOfAnyVersion(t *testing.T) {
	var cache blockListCache
	var lists [3]blockList
	capacityBytes := 2 * new(cachedPage).getCost()
	isCached := func(index int) bool {
		found, _ := cache.findPage(&lists[index], 0)
		return found != nil
	}
	cache.addPage(&lists[0], page{end: 1}, capacityBytes)
	cache.addPage(&lists[1], page{end: 1}, capacityBytes)
	require.True(t, isCached(0))
	cache.addPage(&lists[2], page{end: 1}, capacityBytes)
	require.Equal(t, []bool{true, false, true}, []bool{isCached(0), isCached(1), isCached(2)})
}

func TestReadOfASignatureFetchesNoWholeChunk(t *testing.T) {
	const kernelFirstReadBytes = 16 << 10
	store := newCountingStore(t, 256<<20)
	reader := store.addFile(testInode, 2*chunkSize, chunkSize)
	_, err := reader.ReadAt(t.Context(), make([]byte, kernelFirstReadBytes), 0)
	require.NoError(t, err)
	require.EqualValues(t, signatureWindowBytes, store.fetchedBytes.Load())

	store.readRegion(reader, kernelFirstReadBytes, 8*kernelReadBytes)
	require.EqualValues(t, chunkSize, store.fetchedBytes.Load())
	require.EqualValues(t, 2, store.getCount.Load())
}
