package workload

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

// versionSizes are the sizes of contended files: within a page, a verified range, a block, and beyond.
var versionSizes = []int{100, 9000, 70_000, 100, 300_000, 9000, blockSize + 5000}

// getVersionSize is the same for all versions of an object, so that overwriting one
// without truncation leaves nothing of it.
func (w *worker) getVersionSize() int {
	return versionSizes[w.object.ID%uint64(len(versionSizes))]
}

// prepareVersions gives the file a first version. From then on no write extends it, so
// unsaved bytes must stay invisible on the writer's mount too.
func (w *worker) prepareVersions() error {
	value := w.object.ID<<sizeBits | uint64(w.getVersionSize())
	temporaryPath, err := w.saveTemporaryFile(value)
	if err != nil {
		return err
	}
	var isPublished bool
	w.record(history.Operation{Kind: history.Initialize, Value: value}, func(*history.Operation) error {
		err = w.rename(temporaryPath, w.getPath(0), unix.RENAME_NOREPLACE)
		isPublished, err = err == nil, ignoreErrno(err, unix.EEXIST)
		return err
	})
	if err != nil || isPublished {
		return err
	}
	return w.unlink(temporaryPath, 0)
}

// saveTemporaryFile saves value as a new object in a random top directory. That object enters the
// history only if a write is refused, because the caller otherwise renames it.
func (w *worker) saveTemporaryFile(value uint64) (path string, err error) {
	defer func(original history.Object) { w.object = original }(w.object)
	w.object.ID = rand.Uint64()
	path, data := w.getPath(0), generateContent(value)
	descriptor, err := w.open(path, createFlags)
	if err != nil {
		return path, err
	}
	err = w.writeAt(descriptor, data, 0)
	if refusal, isRefused := errors.AsType[refusedWriteError](err); isRefused {
		w.closeAfterRefusal(descriptor, createFlags, data[:refusal.acceptedLength])
		return path, err
	}
	return path, cmp.Or(err, w.close(descriptor))
}

func (w *worker) stepVersions() {
	value := newValue(w.getVersionSize())
	switch {
	case rand.IntN(3) > 0:
		w.readVersion(func() { w.pause(rand.N(10 * time.Millisecond)) })
	case w.object.Class == history.ClassReplaced:
		w.replaceVersion(value)
	default:
		flags := unix.O_WRONLY | []int{0, unix.O_TRUNC, unix.O_TRUNC | unix.O_CREAT}[rand.IntN(3)]
		descriptor, err := w.open(w.getPath(0), flags)
		w.recordFailure(err)
		if err == nil {
			w.saveVersion(descriptor, flags, value, rand.N(5*time.Millisecond))
		}
	}
	if w.getVersionSize() > blockSize {
		w.pause(100 * time.Millisecond) // bounds the garbage
	}
}

func (w *worker) replaceVersion(value uint64) {
	temporaryPath, err := w.saveTemporaryFile(value)
	w.recordFailure(err)
	if err == nil {
		w.record(history.Operation{Kind: history.Write, Value: value}, func(*history.Operation) error {
			return w.rename(temporaryPath, w.getPath(0), 0)
		})
	}
}

// saveVersion writes a version, with a pause before its last bytes, and closes the file.
// The recorded operation starts with those bytes, and ends when fsync or close returns.
func (w *worker) saveVersion(descriptor, openFlags int, value uint64, pause time.Duration) bool {
	data := generateContent(value)
	split := len(data) - min(len(data)/2, 1000)
	err := w.writeAt(descriptor, data[:split], 0)
	w.pause(pause)
	isSaved := w.record(history.Operation{Kind: history.Write, Value: value}, func(operation *history.Operation) error {
		if err == nil {
			err = w.writeAt(descriptor, data[split:], split)
		}
		if errors.As(err, new(refusedWriteError)) {
			return err
		}
		if err != nil || rand.IntN(2) == 0 {
			return cmp.Or(err, w.close(descriptor))
		}
		err := w.timeCall(func() error { return unix.Fsync(descriptor) })
		operation.End = w.history.Now()
		return cmp.Or(err, w.close(descriptor))
	})
	if refusal, isRefused := errors.AsType[refusedWriteError](err); isRefused {
		w.closeAfterRefusal(descriptor, openFlags, data[:refusal.acceptedLength])
	}
	return isSaved
}

func (w *worker) auditVersion() {
	w.readVersion(func() {})
}

// readVersion reads the first page of the file, calls interrupt, and reads the rest, by
// pread or through a mapping.
func (w *worker) readVersion(interrupt func()) {
	w.record(history.Operation{Kind: history.Read}, func(operation *history.Operation) error {
		descriptor, err := w.open(w.getPath(0), unix.O_RDONLY)
		operation.End = w.history.Now()
		if err != nil {
			return ignoreErrno(err, unix.ENOENT)
		}
		data, err := w.readInTwoParts(descriptor, interrupt)
		if err = cmp.Or(err, w.close(descriptor)); err == nil {
			operation.Value, operation.PrefixLength, err = identifyContent(data)
		}
		return err
	})
}

func (w *worker) readInTwoParts(descriptor int, interrupt func()) ([]byte, error) {
	var status unix.Stat_t
	if err := w.timeCall(func() error { return unix.Fstat(descriptor, &status) }); err != nil || status.Size == 0 {
		return nil, err
	}
	data := make([]byte, min(status.Size, 1<<sizeBits))
	read := func(start, end int) error {
		length, err := w.readAt(descriptor, data[start:end], start)
		if err == nil && length < end-start {
			return newCorruption("the file ends at offset %d, but fstat gave size %d", start+length, status.Size)
		}
		return err
	}
	if rand.IntN(3) == 0 {
		mapping, err := unix.Mmap(descriptor, 0, len(data), unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return nil, err
		}
		defer unix.Munmap(mapping) //nolint:errcheck // It fails only for a range that is not mapped.
		read = func(start, end int) error {
			return w.timeCall(func() error { return copyFromMapping(data[start:end], mapping[start:end]) })
		}
	}
	split := min(len(data)/2, os.Getpagesize())
	if err := read(0, split); err != nil {
		return nil, err
	}
	interrupt()
	return data, read(split, len(data))
}

// copyFromMapping lets the kernel take the page faults. A fault in Go code would stop the
// other workers at the next garbage collection, and a failed one would end the process.
func copyFromMapping(destination, mapping []byte) error {
	if len(mapping) == 0 {
		return nil
	}
	local := unix.Iovec{Base: &destination[0]}
	local.SetLen(len(destination))
	remote := unix.RemoteIovec{Base: uintptr(unsafe.Pointer(&mapping[0])), Len: len(mapping)}
	length, err := unix.ProcessVMReadv(os.Getpid(), []unix.Iovec{local}, []unix.RemoteIovec{remote}, 0)
	if err == nil && length < len(mapping) {
		return unix.EFAULT
	}
	return err
}
