package multiraft

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/dirsync"
	"github.com/vulcan-fs/vulcan/internal/multiraft/raftlog"
)

// highWaterSyncInterval bounds the age of the high-water mark after a power loss.
const highWaterSyncInterval = time.Second

// highWaterFile is Options.HighWaterMarkFile. Its errors do not stop the host, whose own disk works.
type highWaterFile struct {
	// file is nil if there is none.
	file *os.File
	// initial is the mark of the previous run, and startCount that of this one.
	initial    raftlog.HighWaterMark
	startCount uint64
	isDirty    atomic.Bool
	// lastError holds a string, which is empty unless the last operation failed.
	lastError atomic.Value
}

func (f *highWaterFile) open(path string) {
	if path == "" {
		return
	}
	var err error
	if f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err == nil {
		f.initial, err = raftlog.ReadHighWaterMark(f.file)
		err = errors.Join(err, dirsync.Sync(vfs.Default, filepath.Dir(path)))
	}
	f.recordResult(err)
}

func (f *highWaterFile) recordResult(err error) {
	if err != nil {
		f.lastError.Store(err.Error())
	} else {
		f.lastError.Store("")
	}
}

// raiseMark is called after the record sequence is durable, and before it is acknowledged.
func (f *highWaterFile) raiseMark(sequence uint64) {
	if f.file != nil {
		mark := raftlog.HighWaterMark{StartCount: f.startCount, Sequence: sequence}
		f.recordResult(raftlog.WriteHighWaterMark(f.file, mark))
		f.isDirty.Store(true)
	}
}

func (f *highWaterFile) syncMark() {
	if f.isDirty.Swap(false) {
		if err := f.file.Sync(); err != nil {
			f.recordResult(err)
		}
	}
}

func (f *highWaterFile) close() {
	if f.syncMark(); f.file != nil {
		f.recordResult(f.file.Close())
	}
}

func (host *Host) runHighWaterSyncs() {
	for ctxtime.Sleep(host.ctx, highWaterSyncInterval) {
		host.highWater.syncMark()
	}
}
