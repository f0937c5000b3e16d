package diskset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/probe"
)

// disk is an open block store. A disk that returns to service gets a new value.
type disk struct {
	slot   *slot
	store  *blockstore.Store
	prober *probe.DiskProber
	// identity is the content of the marker files when the disk was opened.
	identity Identity
	// instance is that of the directory when the store was opened, and nil before.
	instance atomic.Pointer[directoryInstance]
	// attachment ends when the disk is detached.
	attachment    context.Context
	endAttachment context.CancelFunc

	usageRefresh, directoryCheck singleflight.Group
	lastUsage                    atomic.Pointer[blockstore.Usage]
}

// detach releases the callers that wait for the disk, and closes it in the background.
func (disk *disk) detach() {
	disk.endAttachment()
	go func() {
		err := disk.store.Close()
		disk.slot.logger.Info("closed the disk", "error", err)
	}()
}

// fenceFileSystem returns a view of fileSystem that refuses all calls with a path once the disk
// is detached. The paths may then lead to its replacement, which a late call must not modify. It also
// refuses them while they lead to another store, whose files have the same names.
func (disk *disk) fenceFileSystem(fileSystem vfs.FS) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind >= errorfs.OpFileClose { // The remaining kinds are calls on open files.
			return nil
		}
		if operation.Kind == errorfs.OpGetDiskUsage { // It precedes each put, and uses no file.
			return disk.attachment.Err()
		}
		if current, isReplaced := disk.readReplacement(); isReplaced && current.hasStore {
			return errDirectoryReplaced
		}
		return disk.attachment.Err()
	}))
}

// callDisk returns the result of operation, or an error once target is detached. operation
// may then still be running, so it must not use memory that the caller will modify.
func callDisk[Value any](target *disk, operation func(*disk) (Value, error)) (Value, error) {
	if !target.slot.set.hasSeveralDisks() {
		return operation(target)
	}
	var value Value
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		value, err = operation(target)
	}()
	select {
	case <-done:
	case <-target.attachment.Done():
	}
	if target.attachment.Err() != nil {
		return *new(Value), fserr.New(fserr.Unavailable, "the disk of %q has failed", target.slot.directory)
	}
	return value, err
}

// callEach applies callDisk to disks in parallel. It returns all values and the first error.
func callEach[Value any](disks []*disk, operation func(*disk) (Value, error)) ([]Value, error) {
	values, failures := make([]Value, len(disks)), make([]error, len(disks))
	var calls sync.WaitGroup
	for index := 1; index < len(disks); index++ {
		calls.Go(func() { values[index], failures[index] = callDisk(disks[index], operation) })
	}
	values[0], failures[0] = callDisk(disks[0], operation)
	calls.Wait()
	return values, cmp.Or(failures...)
}

// hasSeveralDisks reports whether a disk of the set can ever be detached.
func (set *Set) hasSeveralDisks() bool { return len(set.options.Directories) > 1 }

// inodeLockFS locks files by inode. Pebble's locks go by path within a process, so a failed
// disk that never closes would lock out its replacement, and two paths could open one store.
type inodeLockFS struct{ vfs.FS }

func (inodeLockFS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		err = fmt.Errorf("lock %q, which another node or data directory may be using: %w", path, err)
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (wrapper inodeLockFS) Unwrap() vfs.FS { return wrapper.FS }
