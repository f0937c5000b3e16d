package blockstore

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

const (
	seekTime               = 12 * time.Millisecond
	hardDiskBytesPerSecond = 220e6
)

// hardDisk delays the writes to segments as one first-in first-out hard disk would.
type hardDisk struct {
	vfs.FS
	writeCount atomic.Int64

	mu       sync.Mutex
	idleTime time.Time
	lastFile *hardDiskFile
}

// enqueueRequest returns when a request completes. A nil file stands for a random position.
func (disk *hardDisk) enqueueRequest(file *hardDiskFile, byteCount int) time.Time {
	disk.mu.Lock()
	defer disk.mu.Unlock()
	duration := time.Duration(float64(byteCount) / hardDiskBytesPerSecond * float64(time.Second))
	if file == nil || file != disk.lastFile {
		duration += seekTime
	}
	disk.lastFile, disk.idleTime = file, time.Now().Add(max(time.Until(disk.idleTime), 0)+duration)
	return disk.idleTime
}

func (disk *hardDisk) waitForWrite(file *hardDiskFile, byteCount int) {
	disk.writeCount.Add(1)
	time.Sleep(time.Until(disk.enqueueRequest(file, byteCount)))
}

func (disk *hardDisk) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := disk.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.HasSuffix(name, segmentSuffix) {
		return file, err
	}
	return &hardDiskFile{File: file, disk: disk}, nil
}

type hardDiskFile struct {
	vfs.File
	disk       *hardDisk
	dirtyBytes int
}

func (file *hardDiskFile) WriteAt(data []byte, offset int64) (int, error) {
	if flags, _ := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0); flags&unix.O_DIRECT != 0 {
		file.disk.waitForWrite(file, len(data))
	} else {
		file.dirtyBytes += len(data)
	}
	return file.File.WriteAt(data, offset)
}

func (file *hardDiskFile) SyncData() error {
	if file.dirtyBytes > 0 {
		file.disk.waitForWrite(file, file.dirtyBytes)
		file.dirtyBytes = 0
	}
	file.disk.waitForWrite(nil, pageSize) // The file system commits the new size to its journal.
	return nil
}

// BenchmarkHardDisk measures 12 concurrent puts of whole blocks, a third of them cached,
// on a modelled hard disk that also serves whole blocks at a fixed rate.
func BenchmarkHardDisk(b *testing.B) {
	for _, readMegabytesPerSecond := range []int{29, 117} {
		b.Run(fmt.Sprintf("reads=%dMB/s", readMegabytesPerSecond), func(b *testing.B) {
			disk := &hardDisk{FS: vfs.Default}
			store, err := Open(Options{Directory: b.TempDir(), FS: disk})
			require.NoError(b, err)
			defer store.Close()
			ctx, stopReads := context.WithCancel(b.Context())
			defer stopReads()
			go func() {
				for ctxtime.Sleep(ctx, time.Duration(block.MaxSize/readMegabytesPerSecond)*time.Microsecond) {
					disk.enqueueRequest(nil, block.MaxSize)
				}
			}()
			b.SetBytes(block.MaxSize)
			b.ResetTimer()
			runWorkers(12, b.N, block.MaxSize, func(number int, data []byte) { putData(b, store, data, number%3 == 0) })
			b.StopTimer()
			b.ReportMetric(float64(disk.writeCount.Load())/float64(b.N), "writes/op")
		})
	}
}

func TestWholeBlockTakesOneWriteAndOneJournalCommit(t *testing.T) {
	disk := &hardDisk{FS: vfs.Default}
	store := openStore(t, Options{Directory: t.TempDir(), FS: disk})
	blocks := storagetest.MakeBlocks(8, block.MaxSize)
	store.putBlocks(1, blocks...)
	require.EqualValues(t, 2*len(blocks), disk.writeCount.Load())
	store.requireBlocks(1, blocks...)
}
