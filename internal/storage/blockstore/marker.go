package blockstore

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// MoveMarker durably sets marker to value.
func MoveMarker(marker *atomicfs.Marker, value string) (err error) {
	defer recoverSyncFailure(&err)
	return marker.Move(value)
}

// recoverSyncFailure must be deferred. Marker.Move, which pebble.Open calls too, panics if
// the sync of its directory fails. That would stop the node's other disks.
func recoverSyncFailure(result *error) {
	failure := recover()
	if err, isError := failure.(error); isError && errors.As(err, new(syscall.Errno)) {
		*result = err
	} else if failure != nil {
		panic(failure)
	}
}
