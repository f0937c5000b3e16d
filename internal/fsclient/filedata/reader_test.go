package filedata

import (
	"context"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

// openColdFile saves data, and opens it in another store.
func openColdFile(t *testing.T, data []byte) (*testStore, *Reader) {
	cluster := newFakeCluster()
	newTestStore(t, cluster, 1).replaceFile(testInode, data)
	store := newTestStore(t, cluster, 0)
	return store, store.openReader(testInode)
}

func TestSequentialReadFetchesEachBlockOnceAndAhead(t *testing.T) {
	const chunkCount, readBytes = 8, 128 << 10
	data := makeData(1, chunkCount*chunkSize)
	store, reader := openColdFile(t, data)
	for offset := 0; offset < len(data); offset += 2 * readBytes {
		// Pairs of reads arrive out of order, except for the first.
		first, second := offset+readBytes, offset
		if offset < sequentialBytes {
			first, second = second, first
		}
		store.requireRange(reader, data, first, readBytes)
		store.requireRange(reader, data, second, readBytes)
		if offset == chunkSize {
			require.Eventually(t, func() bool {
				return store.cluster.getCounters().getCount == chunkCount
			}, waitTimeout, pollPeriod)
		}
	}
	require.Equal(t, chunkCount, store.cluster.getCounters().getCount)
	require.Equal(t, len(data), store.cluster.getCounters().fetchedBytes)
}

func TestRandomReadsFetchAtMostTwiceTheirBytes(t *testing.T) {
	const readCount = 64
	data, random := makeData(1, 8*chunkSize), rand.New(rand.NewPCG(1, 0))
	store, reader := openColdFile(t, data)
	for range readCount {
		store.requireRange(reader, data, 1+random.IntN(len(data)-1), block.GroupSize)
	}
	require.LessOrEqual(t, store.cluster.getCounters().fetchedBytes, 2*readCount*block.GroupSize)
}

func TestWritesSeedTheCache(t *testing.T) {
	store, data := newTestStore(t, newFakeCluster(), 0), makeData(1, chunkSize+100)
	store.replaceFile(testInode, data)
	store.requireSaved(testInode, data)
	require.Zero(t, store.cluster.getCounters().getCount)
}

func TestMissingBlockIsAnErrorNotAShortRead(t *testing.T) {
	store, reader := openColdFile(t, []byte("data"))
	clear(store.cluster.blocks)
	_, err := reader.ReadAt(t.Context(), make([]byte, 4), 0)
	require.Error(t, err)
}

func TestSeekFindsHolesAndUnsavedData(t *testing.T) {
	const farOffset, size = 1 << 44, 1<<44 + 100
	store := newTestStore(t, newFakeCluster(), 1)
	writer := store.openWriter(testInode)
	store.write(writer, makeData(1, 30), 10)
	store.save(writer)
	require.NoError(t, writer.PunchHole(t.Context(), 20, 5))
	store.write(writer, makeData(2, 10), 40)
	store.write(writer, []byte("x"), farOffset)
	require.NoError(t, writer.Truncate(t.Context(), size))

	requireSeeks := func(seek func(
		context.Context, int64,
	) (int64, error), expectedOffsets map[int64]int64, failingOffset int64) {
		for offset, expected := range expectedOffsets {
			actual, err := seek(t.Context(), offset)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "from offset %d", offset)
		}
		_, err := seek(t.Context(), failingOffset)
		require.ErrorIs(t, err, syscall.ENXIO)
	}
	dataOffsets := map[int64]int64{0: 10, 15: 15, 20: 25, 50: farOffset}
	holeOffsets := map[int64]int64{0: 0, 10: 20, 25: 50, farOffset: farOffset + 1, size - 1: size - 1}
	requireSeeks(writer.SeekData, dataOffsets, farOffset+1)
	requireSeeks(writer.SeekHole, holeOffsets, size)
	store.save(writer)
	reader := store.openReader(testInode)
	requireSeeks(reader.SeekData, dataOffsets, farOffset+1)
	requireSeeks(reader.SeekHole, holeOffsets, size)
}
