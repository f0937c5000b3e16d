package blockstore

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// sharedDisk is the disk load of a local cluster: six stores, and three logs
// that stand for the metadata nodes.
type sharedDisk struct {
	b      *testing.B
	stores [6]*Store
	// Each log answers a request, a channel, after its next sync.
	logs                             [3]chan chan struct{}
	commitTime, smallTime, otherTime averageTime
}

type averageTime struct{ nanoseconds, count atomic.Int64 }

func (average *averageTime) addSample(startTime time.Time) {
	average.nanoseconds.Add(int64(time.Since(startTime)))
	average.count.Add(1)
}

func (average *averageTime) getMilliseconds() float64 {
	return float64(average.nanoseconds.Load()) / float64(average.count.Load()) / 1e6
}

// BenchmarkSharedDisk runs the puts and commits of b.N jobs of the pipeline
// wave, 128 at a time, without the network and the file system.
func BenchmarkSharedDisk(b *testing.B) {
	const concurrency, thinkTime = 128, 25 * time.Millisecond
	disk := openSharedDisk(b)
	random := rand.New(rand.NewPCG(1, 2))
	inputSizes := make(chan int, b.N)
	for range b.N {
		inputSizes <- 16 + int(min(128<<10*math.Exp(1.9*random.NormFloat64()), 16<<20))
	}
	close(inputSizes)
	b.ResetTimer()
	var workers sync.WaitGroup
	for range concurrency {
		workers.Go(func() {
			buffer := make([]byte, block.MaxSize)
			for input := range inputSizes {
				for _, fileSize := range []int{2048, 200, input / 2, input / 2, 200, input * 7 / 10, 4096, 200, 8} {
					disk.commitEntry()
					for ; fileSize >= 8; fileSize -= block.MaxSize {
						disk.putBlock(buffer[:min(fileSize, block.MaxSize)])
					}
					disk.commitEntry()
					time.Sleep(thinkTime)
				}
			}
		})
	}
	workers.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
	b.ReportMetric(disk.commitTime.getMilliseconds(), "ms/commit")
	b.ReportMetric(disk.smallTime.getMilliseconds(), "ms/small")
	b.ReportMetric(disk.otherTime.getMilliseconds(), "ms/other")
}

func openSharedDisk(b *testing.B) *sharedDisk {
	disk := &sharedDisk{b: b}
	for index := range disk.stores {
		store, err := Open(Options{Directory: b.TempDir()})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, store.Close()) })
		disk.stores[index] = store
	}
	for index := range disk.logs {
		file, err := os.Create(filepath.Join(b.TempDir(), "log"))
		require.NoError(b, err)
		disk.logs[index] = make(chan chan struct{}, 1024)
		var log sync.WaitGroup
		log.Go(func() { disk.runLog(file, disk.logs[index]) })
		b.Cleanup(func() {
			close(disk.logs[index])
			log.Wait()
			require.NoError(b, file.Close())
		})
	}
	return disk
}

func (disk *sharedDisk) runLog(file *os.File, requests chan chan struct{}) {
	for first := range requests {
		waiters := []chan struct{}{first}
		for len(requests) > 0 {
			waiters = append(waiters, <-requests)
		}
		_, err := file.WriteAt(zeros[:pageSize], 0)
		assert.NoError(disk.b, err)
		assert.NoError(disk.b, unix.Fdatasync(int(file.Fd())))
		for _, waiter := range waiters {
			waiter <- struct{}{}
		}
	}
}

// commitEntry waits for a majority of the logs.
func (disk *sharedDisk) commitEntry() {
	defer disk.commitTime.addSample(time.Now())
	synced := make(chan struct{}, len(disk.logs))
	for _, requests := range disk.logs {
		requests <- synced
	}
	<-synced
	<-synced
}

// putBlock makes data unique and stores it on three random stores.
func (disk *sharedDisk) putBlock(data []byte) {
	binary.LittleEndian.PutUint64(data, rand.Uint64())
	hash, average := block.Sum(data), &disk.otherTime
	if len(data) <= pageSize {
		average = &disk.smallTime
	}
	defer average.addSample(time.Now())
	var puts sync.WaitGroup
	for rank, index := range rand.Perm(len(disk.stores))[:placement.CopyCount] {
		puts.Go(func() {
			_, err := disk.stores[index].Put(hash, data, 1, rank == 0)
			assert.NoError(disk.b, err)
		})
	}
	puts.Wait()
}
