package multiraft

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
)

const (
	retryDelay           = 100 * time.Millisecond
	compactionRetryDelay = time.Second
	// compactionCategory is the category of the files that Pebble's compactions create.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// retryingFS waits while space or descriptors are exhausted. Both conditions end by
// themselves or with an operator's help, but Pebble treats them as fatal in a write
// of its manifest. A node that waits is stalled, as if its disk hung.
//
// A sync is never repeated, because a failed one may have dropped the dirty pages.
type retryingFS struct {
	vfs.FS
	host *Host
}

// retryExhausted repeats an operation that may be repeated after ENOSPC or EMFILE.
func retryExhausted[Result any](host *Host, operation func() (Result, error)) (Result, error) {
	for {
		result, err := operation()
		isFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
		if !isFull && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return result, err
		}
		nextStep := "raise the limit on open files"
		if isFull {
			if host.releaseReserve() {
				continue
			}
			nextStep = "enlarge the disk, or delete files on it that are outside the data directory"
		}
		if !host.isRunning.Load() || !ctxtime.Sleep(host.ctx, retryDelay) {
			return result, fmt.Errorf("%w: %w; %s", statestore.ErrAbandoned, err, nextStep)
		}
		host.options.Logger.Warn("a file operation waits; "+nextStep, "error", err)
	}
}

func (f retryingFS) openForWriting(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := retryExhausted(f.host, open)
	if err != nil {
		return nil, err
	}
	return retryingFile{file, f.host}, nil
}

func (f retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	create := func() (vfs.File, error) { return f.FS.Create(name, category) }
	if category != compactionCategory {
		return f.openForWriting(create)
	}
	// A compaction that waited would keep its partial output, and so the space that a
	// flush needs. It fails instead, and Pebble starts it again immediately.
	usage, err := f.GetDiskUsage(f.host.options.Directory)
	if err == nil && usage.AvailBytes < uint64(f.host.options.LogRetentionBytes/2) {
		ctxtime.Sleep(f.host.ctx, compactionRetryDelay)
		return nil, &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	return retryExhausted(f.host, create)
}

func (f retryingFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f retryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := retryExhausted(f.host, func() (vfs.File, error) { return f.FS.Open(name, options...) })
	if err != nil {
		return nil, err
	}
	return readCheckingFile{file, f.host}, nil
}

func (f retryingFS) OpenDir(name string) (vfs.File, error) {
	return retryExhausted(f.host, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f retryingFS) Unwrap() vfs.FS { return f.FS }

type retryingFile struct {
	vfs.File
	host *Host
}

func (f retryingFile) Write(data []byte) (int, error) {
	writtenCount := 0
	return retryExhausted(f.host, func() (int, error) {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return writtenCount, err
	})
}

func (f retryingFile) WriteAt(data []byte, offset int64) (int, error) {
	return retryExhausted(f.host, func() (int, error) { return f.File.WriteAt(data, offset) })
}
