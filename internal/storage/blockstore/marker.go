package blockstore

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// MoveMarker durably sets marker to value.
func MoveMarker(marker *atomicfs.Marker, value string) (err error) {
	defer recoverSyncFailure(&err)
	return marker.Move(value)
}

// recoverSyncFailure converts a panic with an errno into *result, and must be deferred. Marker.Move, which
// pebble.Open calls too, panics if the sync of its directory fails. That would stop the node's other disks.
func recoverSyncFailure(result *error) {
	failure := recover()
	if err, isError := failure.(error); isError && errors.As(err, new(syscall.Errno)) {
		*result = err
	} else if failure != nil {
		panic(failure)
	}
}

// directorySyncFS passes the failed sync of a directory to onFatalError while isEnabled is set.
// An open database rotates its manifest in a goroutine of Pebble, where nothing can recover
// the panic of Marker.Move.
type directorySyncFS struct {
	vfs.FS
	// onFatalError must not return.
	onFatalError func(error)
	isEnabled    atomic.Bool
}

func (wrapper *directorySyncFS) OpenDir(path string) (vfs.File, error) {
	file, err := wrapper.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return directorySyncFile{file, wrapper, path}, nil
}

func (wrapper *directorySyncFS) Unwrap() vfs.FS { return wrapper.FS }

type directorySyncFile struct {
	vfs.File
	fileSystem *directorySyncFS
	path       string
}

func (directory directorySyncFile) Sync() error {
	err := directory.File.Sync()
	if err != nil && directory.fileSystem.isEnabled.Load() {
		directory.fileSystem.onFatalError(fmt.Errorf("sync directory %q: %w", directory.path, err))
	}
	return err
}
