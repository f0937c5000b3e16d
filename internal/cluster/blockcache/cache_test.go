package blockcache

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

const testBlockLength = 16*block.GroupSize - 5

type fakeSource struct {
	blocks       map[block.Hash][]byte
	ranges       []block.Range
	fetchedBytes atomic.Int64
	isFailing    atomic.Bool
	// gate, if not nil, delays gets until it is closed.
	gate chan struct{}
}

func newFakeSource(blockCount int) *fakeSource {
	source := &fakeSource{blocks: map[block.Hash][]byte{}}
	for seed := range blockCount {
		data := make([]byte, testBlockLength)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
		hash := block.Sum(data)
		source.blocks[hash] = data
		source.ranges = append(source.ranges, block.Range{Hash: hash, BlockLength: len(data), Length: len(data)})
	}
	return source
}

func (s *fakeSource) Get(ctx context.Context, part block.Range) ([]byte, error) {
	if s.gate != nil {
		select {
		case <-s.gate:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if err := block.CheckRange(part.Offset, part.Length, part.BlockLength); err != nil {
		return nil, err
	}
	if s.isFailing.Load() {
		return nil, fserr.New(fserr.Unavailable, "injected")
	}
	s.fetchedBytes.Add(int64(part.Length))
	return append(bufpool.Get(part.Length)[:0], s.getBytes(part)...), nil
}

func (s *fakeSource) getBytes(part block.Range) []byte {
	return s.blocks[part.Hash][part.Offset:part.End()]
}

func (s *fakeSource) getRange(blockIndex, offset, length int) block.Range {
	part := s.ranges[blockIndex]
	part.Offset, part.Length = offset, length
	return part
}

func newTestCache(t *testing.T, source Source, capacityBytes int64) *Cache {
	cache := New(source, Options{CapacityBytes: capacityBytes})
	t.Cleanup(cache.Close)
	return cache
}

func assertRead(t *testing.T, cache *Cache, source *fakeSource, part block.Range) {
	t.Helper()
	actual := make([]byte, part.Length)
	assert.NoError(t, cache.Read(t.Context(), Request{part, actual}))
	assert.True(t, bytes.Equal(source.getBytes(part), actual), "range %+v", part)
}

func TestEachByteIsFetchedOnce(t *testing.T) {
	source := newFakeSource(1)
	cache := newTestCache(t, source, 0)
	assertRead(t, cache, source, source.getRange(0, 3*block.GroupSize+10, 100))
	require.EqualValues(t, block.GroupSize, source.fetchedBytes.Load(), "a small read fetches one group")

	var readers sync.WaitGroup
	for index := range 16 {
		readers.Go(func() {
			assertRead(t, cache, source, source.getRange(0, index*50_000, 70_000))
			assertRead(t, cache, source, source.ranges[0])
		})
	}
	readers.Wait()
	require.EqualValues(t, testBlockLength, source.fetchedBytes.Load())
}

func TestConcurrentReadsAreCorrectUnderEviction(t *testing.T) {
	const capacityBytes = 2 << 20
	source := newFakeSource(8)
	cache := newTestCache(t, source, capacityBytes)
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 300 {
				offset := random.IntN(testBlockLength)
				part := source.getRange(random.IntN(8), offset, 1+random.IntN(min(testBlockLength-offset, 300_000)))
				switch random.IntN(10) {
				case 0:
					cache.Prefetch(new(Stream), part)
				case 1:
					cache.Insert(part.Hash, append(bufpool.Get(testBlockLength)[:0], source.blocks[part.Hash]...))
				default:
					assertRead(t, cache, source, part)
				}
				assert.LessOrEqual(t, cache.GetCachedBytes(), int64(capacityBytes))
			}
		})
	}
	readers.Wait()
}

func TestInsertedBlockNeedsNoFetch(t *testing.T) {
	source := newFakeSource(1)
	cache := newTestCache(t, source, 0)
	cache.Insert(source.ranges[0].Hash, slices.Clone(source.getBytes(source.ranges[0])))
	assertRead(t, cache, source, source.getRange(0, 1000, 200_000))
	require.Zero(t, source.fetchedBytes.Load())
}

func TestFailedFetchIsNotCached(t *testing.T) {
	source := newFakeSource(1)
	cache := newTestCache(t, source, 0)
	source.isFailing.Store(true)
	require.Error(t, cache.Read(t.Context(), Request{source.ranges[0], make([]byte, testBlockLength)}))
	source.isFailing.Store(false)
	assertRead(t, cache, source, source.ranges[0])
}

func TestCancelledReaderDoesNotFailTheSharedFetch(t *testing.T) {
	source := newFakeSource(1)
	source.gate = make(chan struct{})
	cache := newTestCache(t, source, 0)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, cache.Read(ctx, Request{source.ranges[0], make([]byte, testBlockLength)}), context.Canceled)
	close(source.gate)
	assertRead(t, cache, source, source.ranges[0])
	require.EqualValues(t, testBlockLength, source.fetchedBytes.Load())
}

func TestPrefetchIsBoundedAndCloseEndsIt(t *testing.T) {
	source := newFakeSource(3)
	source.gate = make(chan struct{})
	cache := New(source, Options{CapacityBytes: 3 * testBlockLength})
	require.True(t, cache.Prefetch(new(Stream), source.ranges[0]))
	require.True(t, cache.Prefetch(new(Stream), source.ranges[1]))
	require.False(t, cache.Prefetch(new(Stream), source.ranges[2]))
	cache.Close()
	require.Error(t, cache.Read(t.Context(), Request{source.ranges[2], make([]byte, testBlockLength)}))
}

func openTestDisk(t *testing.T, source Source, directory string, capacityBytes int64) *Disk {
	disk, err := OpenDisk(source, DiskOptions{
		Directory: directory, CapacityBytes: capacityBytes, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { disk.Close() })
	return disk
}

// requireDiskGet checks the bytes of part, and returns how many came from the source.
func requireDiskGet(t *testing.T, disk *Disk, source *fakeSource, part block.Range) int {
	t.Helper()
	before := source.fetchedBytes.Load()
	data, err := disk.Get(t.Context(), part)
	require.NoError(t, err)
	require.True(t, bytes.Equal(source.getBytes(part), data))
	return int(source.fetchedBytes.Load() - before)
}

func TestDiskCacheSurvivesARestartAndHoldsOnlyWholeBlocks(t *testing.T) {
	source, directory := newFakeSource(2), t.TempDir()
	disk := openTestDisk(t, source, directory, 0)
	requireDiskGet(t, disk, source, source.ranges[0])
	requireDiskGet(t, disk, source, source.getRange(1, 0, block.GroupSize))
	successor := openTestDisk(t, source, directory, 0)
	for range 2 {
		require.NotZero(t, requireDiskGet(t, successor, source, source.ranges[1]), "the directory is locked")
	}
	require.NoError(t, disk.Close())
	require.NotZero(t, requireDiskGet(t, disk, source, source.ranges[0]), "the cache is closed")

	disk = successor
	require.Eventually(t, disk.isLocked.Load, time.Minute, time.Millisecond)
	require.Zero(t, requireDiskGet(t, disk, source, source.ranges[0]))
	require.Zero(t, requireDiskGet(t, disk, source, source.getRange(0, block.GroupSize, block.GroupSize)))
	require.Equal(t, testBlockLength, requireDiskGet(t, disk, source, source.ranges[1]))
}

func TestB2DamagedCacheFileIsAMiss(t *testing.T) {
	flipBit := func(index int) func([]byte) []byte {
		return func(file []byte) []byte {
			file[index] ^= 1
			return file
		}
	}
	for name, damage := range map[string]func([]byte) []byte{
		"data bit":  flipBit(10),
		"tree bit":  flipBit(testBlockLength + 9),
		"truncated": func(file []byte) []byte { return file[:1000] },
	} {
		t.Run(name, func(t *testing.T) {
			source := newFakeSource(1)
			disk := openTestDisk(t, source, t.TempDir(), 0)
			requireDiskGet(t, disk, source, source.ranges[0])
			path := disk.getPath(source.ranges[0].Hash)
			file, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, damage(file), 0o600))
			require.Equal(t, block.GroupSize, requireDiskGet(t, disk, source, source.getRange(0, 0, block.GroupSize)))
			require.NoFileExists(t, path)
		})
	}
}

func TestDiskCacheEvictsTheLeastRecentlyUsedBlock(t *testing.T) {
	source := newFakeSource(3)
	disk := openTestDisk(t, source, t.TempDir(), 5*testBlockLength/2)
	for _, index := range []int{0, 1, 0, 2} {
		requireDiskGet(t, disk, source, source.ranges[index])
	}
	require.FileExists(t, disk.getPath(source.ranges[0].Hash))
	require.NoFileExists(t, disk.getPath(source.ranges[1].Hash))
}

func TestBorrowedBytesOutliveEviction(t *testing.T) {
	source := newFakeSource(4)
	cache := newTestCache(t, source, 1)
	part := source.getRange(0, 100, 500_000)
	borrowed, err := cache.Borrow(t.Context(), Request{Range: part})
	require.NoError(t, err)
	defer borrowed.Release()
	for index := range source.ranges {
		assertRead(t, cache, source, source.getRange(index, 100, 500_000))
	}
	require.True(t, bytes.Equal(source.getBytes(part), borrowed.Data))
}
