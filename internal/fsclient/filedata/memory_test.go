package filedata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

func TestBudgetShrinksTheCacheAndTheBuffersOfIdleWriters(t *testing.T) {
	const configuredBytes, writerCount = 96 << 20, 32
	store, data := newTestStore(t, newFakeCluster(), configuredBytes), makeData(1, chunkSize/2)
	store.options.WriteBufferBytes, store.buffers = configuredBytes, newBufferBudget(configuredBytes)
	var writers []*Writer
	for inode := range uint64(writerCount) {
		writers = append(writers, store.openWriter(inode))
		store.write(writers[inode], data, 0)
	}
	require.EqualValues(t, writerCount*len(data), store.buffers.allocatedBytes.Load())

	store.ApplyBudget(t.Context(), 256<<20)
	require.EqualValues(t, configuredBytes/2, store.options.Cache.GetCapacityBytes())
	require.LessOrEqual(t, store.buffers.allocatedBytes.Load(), int64(configuredBytes/2))
	for inode, writer := range writers {
		store.save(writer)
		store.requireSaved(uint64(inode), data)
	}

	store.ApplyBudget(t.Context(), memorybudget.Unlimited)
	require.EqualValues(t, configuredBytes, store.options.Cache.GetCapacityBytes())
	require.True(t, store.buffers.capacity.TryAcquire(configuredBytes))
}

func TestRequestBuffersDisplaceCachedBlocks(t *testing.T) {
	const cacheBytes = 4 * chunkSize
	store := newTestStore(t, newFakeCluster(), cacheBytes)
	store.replaceFile(testInode, makeData(1, 3*chunkSize))
	store.AddRequestBytes(chunkSize)
	require.Greater(t, store.options.Cache.GetCachedBytes(), int64(3*chunkSize))
	store.AddRequestBytes(2 * chunkSize)
	require.LessOrEqual(t, store.options.Cache.GetCachedBytes(), int64(2*chunkSize))
	store.AddRequestBytes(-3 * chunkSize)
	require.EqualValues(t, cacheBytes, store.options.Cache.GetCapacityBytes())
}
