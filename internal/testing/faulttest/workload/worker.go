package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

const noDescriptor = -1

// worker is one sequential client of a mount.
type worker struct {
	*recorder
	mount, label string
	// root is a descriptor of the mount. All paths are relative to it, so that calls on a
	// dead mount fail instead of reaching the empty directory beneath it.
	root    int
	object  history.Object
	isAudit bool

	hasFailed   bool          // a call has failed since root was opened
	longestCall time.Duration // since the last recorded operation
}

// corruption is a result that no client wrote.
type corruption string

func (c corruption) Error() string { return string(c) }

func newCorruption(format string, arguments ...any) error {
	return corruption(fmt.Sprintf(format, arguments...))
}

func (r *recorder) newWorker(mount string) *worker {
	return &worker{recorder: r, mount: mount, label: r.host + ":" + filepath.Base(mount), root: noDescriptor}
}

func (w *worker) openRoot() error {
	if w.root != noDescriptor {
		return nil
	}
	root, err := unix.Open(w.mount, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	w.root, w.hasFailed = root, false
	if _, err = w.stat(w.getTopDirectory(0)); err != nil {
		w.closeRoot()
	}
	return err
}

func (w *worker) closeRoot() {
	if w.root != noDescriptor {
		_ = unix.Close(w.root) // An O_PATH descriptor has nothing to save.
		w.root = noDescriptor
	}
}

// pause sleeps and reports whether the load should continue.
func (w *worker) pause(duration time.Duration) bool {
	return ctxtime.Sleep(w.ctx, duration)
}

// getPath returns the path of the worker's object in one of the top directories.
func (w *worker) getPath(directoryOffset int) string {
	return fmt.Sprintf("%s/%v", w.getTopDirectory(w.object.ID+uint64(directoryOffset)), w.object)
}

// getTemporaryPath returns an unused path in a random top directory.
func (w *worker) getTemporaryPath() string {
	return fmt.Sprintf("%s/temporary-%x", w.getTopDirectory(rand.Uint64()), rand.Uint64())
}

// record runs perform as one operation, and reports whether it succeeded. perform fills
// in the result. The errnos in refusals are answers; any other is a failure.
func (w *worker) record(
	operation history.Operation, perform func(*history.Operation) error, refusals ...unix.Errno,
) bool {
	operation.Mount, operation.Object, operation.IsAudit = w.label, w.object, w.isAudit
	w.history.Begin(&operation)
	err := perform(&operation)
	errno, isErrno := errors.AsType[unix.Errno](err)
	switch {
	case err == nil:
	case !isErrno:
		operation.Corruption = err.Error()
	case slices.Contains(refusals, errno):
		operation.Refusal = unix.ErrnoName(errno)
	default:
		operation.Failure, w.hasFailed = unix.ErrnoName(errno), true
		operation.IsWriteRefused = errors.As(err, new(refusedWriteError))
		operation.End = w.history.Now() // The call that failed may have followed the End that perform set.
	}
	operation.LongestCall, w.longestCall = w.longestCall, 0
	w.history.Finish(&operation)
	return err == nil
}

// recordFailure records the error of a call that cannot have changed the object.
func (w *worker) recordFailure(err error) {
	if err == nil {
		return
	}
	w.record(history.Operation{Kind: history.Read}, func(operation *history.Operation) error {
		operation.Start -= int64(w.longestCall) // The call has already returned.
		return err
	})
}

func (w *worker) timeCall(systemCall func() error) error {
	start := time.Now()
	err := systemCall()
	w.longestCall = max(w.longestCall, time.Since(start))
	return err
}

func ignoreErrno(err error, errno unix.Errno) error {
	if errors.Is(err, errno) {
		return nil
	}
	return err
}

func (w *worker) stat(path string) (status unix.Stat_t, err error) {
	err = w.timeCall(func() error { return unix.Fstatat(w.root, path, &status, unix.AT_SYMLINK_NOFOLLOW) })
	return status, err
}

func (w *worker) makeDirectory(path string) error {
	return w.timeCall(func() error { return unix.Mkdirat(w.root, path, 0o755) })
}

func (w *worker) unlink(path string, flags int) error {
	return w.timeCall(func() error { return unix.Unlinkat(w.root, path, flags) })
}

func (w *worker) rename(oldPath, newPath string, flags uint) error {
	return w.timeCall(func() error { return unix.Renameat2(w.root, oldPath, w.root, newPath, flags) })
}

func (w *worker) open(path string, flags int) (descriptor int, err error) {
	err = w.timeCall(func() (err error) {
		descriptor, err = unix.Openat(w.root, path, flags|unix.O_CLOEXEC, 0o644)
		return err
	})
	return descriptor, err
}

func (w *worker) close(descriptor int) error {
	return w.timeCall(func() error { return unix.Close(descriptor) })
}

func (w *worker) withOpenFile(path string, flags int, use func(descriptor int) error) error {
	descriptor, err := w.open(path, flags)
	if err != nil {
		return err
	}
	err = use(descriptor)
	return cmp.Or(err, w.close(descriptor))
}

// writeAt writes all of data. With O_APPEND, Linux ignores offset.
func (w *worker) writeAt(descriptor int, data []byte, offset int) error {
	return w.timeCall(func() error {
		for written := 0; written < len(data); {
			length, err := w.pwrite(descriptor, data[written:], int64(offset+written))
			if errors.Is(err, unix.ENOSPC) {
				return refusedWriteError{acceptedLength: offset + written}
			}
			if err != nil {
				return err
			}
			written += length
		}
		return nil
	})
}

// readAt fills buffer, and returns less only at the end of the file.
func (w *worker) readAt(descriptor int, buffer []byte, offset int) (total int, err error) {
	err = w.timeCall(func() error {
		for total < len(buffer) {
			length, err := unix.Pread(descriptor, buffer[total:], int64(offset+total))
			if err != nil || length == 0 {
				return err
			}
			total += length
		}
		return nil
	})
	return total, err
}
