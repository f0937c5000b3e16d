package blockstore

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

var largeStoreBlockCount = flag.Int("block-count", 500_000, "number of blocks in BenchmarkLargeStore")

// runWorkers calls work for each number below count, from workerCount
// goroutines that each own a block of length bytes.
func runWorkers(workerCount, count, length int, work func(number int, data []byte)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			data := storagetest.MakeBlock(0, length).Data
			for number := int(next.Add(1)) - 1; number < count; number = int(next.Add(1)) - 1 {
				binary.LittleEndian.PutUint64(data, uint64(number))
				work(number, data)
			}
		})
	}
	workers.Wait()
}

func putData(b *testing.B, store *Store, data []byte, hint CacheHint) {
	_, err := store.Put(block.Sum(data), data, 1, hint)
	assert.NoError(b, err)
}

// BenchmarkPut compares puts, which include the client's hashing, with the
// disk's roofline: each writer appends to a file of its own and syncs it.
func BenchmarkPut(b *testing.B) {
	for _, length := range []int{4 << 10, 64 << 10, 512 << 10, block.MaxSize} {
		for _, writerCount := range []int{1, 32} {
			name := fmt.Sprintf("bytes=%d/writers=%d", length, writerCount)
			for _, hint := range []CacheHint{KeepCached, BypassCache} {
				b.Run(fmt.Sprintf("%s/cached=%t", name, hint), func(b *testing.B) {
					store, err := Open(Options{Directory: b.TempDir()})
					require.NoError(b, err)
					b.SetBytes(int64(length))
					b.ResetTimer()
					runWorkers(writerCount, b.N, length, func(_ int, data []byte) { putData(b, store, data, hint) })
					b.StopTimer()
					require.NoError(b, store.Close())
				})
			}
			b.Run(name+"/disk", func(b *testing.B) {
				files := make(chan *os.File, writerCount)
				for range writerCount {
					file, err := os.CreateTemp(b.TempDir(), "")
					require.NoError(b, err)
					defer file.Close()
					files <- file
				}
				b.SetBytes(int64(length))
				b.ResetTimer()
				runWorkers(writerCount, b.N, length, func(_ int, data []byte) {
					file := <-files
					_, err := file.Write(data)
					assert.NoError(b, err)
					assert.NoError(b, file.Sync())
					files <- file
				})
				b.StopTimer()
			})
		}
	}
}

func BenchmarkRead(b *testing.B) {
	store, err := Open(Options{Directory: b.TempDir()})
	require.NoError(b, err)
	defer store.Close()
	blocks := storagetest.MakeBlocks(32, block.MaxSize)
	for _, written := range blocks {
		putData(b, store, written.Data, KeepCached)
	}
	for _, length := range []int{block.GroupSize, block.MaxSize} {
		b.Run(fmt.Sprintf("bytes=%d", length), func(b *testing.B) {
			b.SetBytes(int64(length))
			for b.Loop() {
				payload, err := store.Read(b.Context(), blocks[rand.IntN(len(blocks))].Hash,
					rand.IntN(block.MaxSize/length)*length, length)
				require.NoError(b, err)
				bufpool.Put(payload)
			}
		})
	}
}

// BenchmarkLargeStore loads -block-count small blocks once and reports the
// costs that grow with the number of blocks.
func BenchmarkLargeStore(b *testing.B) {
	const length = 100
	blockCount, options := *largeStoreBlockCount, Options{Directory: b.TempDir()}
	measure := func(name string, step func()) {
		startTime := time.Now()
		step()
		b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	}
	var store *Store
	open := func() {
		var err error
		store, err = Open(options)
		require.NoError(b, err)
	}
	open()
	measure("load", func() {
		runWorkers(256, blockCount, length, func(_ int, data []byte) { putData(b, store, data, KeepCached) })
	})
	require.NoError(b, store.Close())
	b.ReportMetric(float64(sumFileBytes(b, store.getIndexPath()))/float64(blockCount), "index-B/block")
	measure("restart", open)
	b.ReportMetric(getHeapMiB(), "idle-MiB")
	measure("read-1M", func() {
		runWorkers(8, 1_000_000, length, func(_ int, data []byte) {
			binary.LittleEndian.PutUint64(data, uint64(rand.IntN(blockCount)))
			payload, err := store.Read(b.Context(), block.Sum(data), 0, 0)
			assert.NoError(b, err)
			bufpool.Put(payload)
		})
	})
	b.ReportMetric(getHeapMiB(), "warm-MiB")
	require.NoError(b, store.Close())
	require.NoError(b, os.RemoveAll(store.getIndexPath()))
	measure("rebuild", open)
	measure("scan", func() { deleteEvery(b, store, blockCount+1) })
	measure("delete-10%", func() { deleteEvery(b, store, 10) })
	measure("compact", func() { require.NoError(b, store.Compact(b.Context(), 0, skipPacing)) })
	require.NoError(b, store.Close())
}

// deleteEvery lists all blocks and deletes one in each period.
func deleteEvery(b *testing.B, store *Store, period int) {
	var position int
	for page, err := range store.ListPages(0, placement.GroupCount-1, 256) {
		require.NoError(b, err)
		var hashes []block.Hash
		for _, info := range page {
			if position++; position%period == 0 {
				hashes = append(hashes, info.Hash)
			}
		}
		_, err = store.Delete(hashes, func(Info) bool { return true })
		require.NoError(b, err)
	}
}

func getHeapMiB() float64 {
	runtime.GC() // A second collection empties the pools.
	debug.FreeOSMemory()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapInuse) / (1 << 20)
}

func sumFileBytes(b *testing.B, directory string) (total int64) {
	require.NoError(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Size()
		}
		return err
	}))
	return total
}
