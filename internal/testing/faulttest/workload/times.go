package workload

import (
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

const (
	// maxTimeError bounds the difference between an mtime and the recorder's clock.
	maxTimeError  = 5 * time.Second
	smallFileSize = 5000
)

// stepTimedFile rewrites a file that a worker on any mount wrote last, and checks its new mtime.
// After a failure the file is not used again, because its mtime is then unknown.
func (w *worker) stepTimedFile() {
	file, found := w.timed.take()
	if !found {
		file.object = history.Object{Class: history.ClassTimed, ID: rand.Uint64()}
	}
	w.object, file.value = file.object, newValue(smallFileSize)
	start := w.history.Now()
	if found && !w.rewriteFile(file.value) || !found && !w.createAndSaveFile(file.value, 0) {
		return
	}
	isChecked := w.record(history.Operation{Kind: history.Read, Value: file.value}, func(*history.Operation) error {
		status, err := w.stat(w.getPath(0))
		if err != nil {
			return err
		}
		previous := file.time
		file.time = status.Mtim.Nano()
		return checkModificationTime(file.time, previous, start, w.history.Now())
	})
	// Retiring a file now and then keeps its history short.
	if isChecked && rand.IntN(50) > 0 {
		w.timed.add(file)
	}
}

// checkModificationTime checks the mtime of a rewrite that ran from start to end. All are Unix nanoseconds.
func checkModificationTime(mtime, previous, start, end int64) error {
	switch {
	case mtime <= previous:
		return newCorruption("a rewrite changed mtime by %v, expected an increase", time.Duration(mtime-previous))
	case mtime < start-int64(maxTimeError):
		return newCorruption("mtime is %v before the start of the rewrite", time.Duration(start-mtime))
	case mtime > end+int64(maxTimeError):
		return newCorruption("mtime is %v after the end of the rewrite", time.Duration(mtime-end))
	}
	return nil
}

func (w *worker) rewriteFile(value uint64) (isSaved bool) {
	const flags = unix.O_WRONLY | unix.O_TRUNC
	descriptor, err := w.open(w.getPath(0), flags)
	w.recordFailure(err)
	return err == nil && w.saveVersion(descriptor, flags, value, 0)
}
