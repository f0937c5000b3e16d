package blockstore

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

func TestProbeFailsForABadDiskButNotForAFullOne(t *testing.T) {
	var syncErr error
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, probeFileName) {
			return syncErr
		}
		return nil
	})
	store, err := Open(Options{Directory: t.TempDir(), FS: errorfs.Wrap(vfs.Default, injector)})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	require.NoError(t, store.ProbeDisk())
	syncErr = syscall.EIO
	require.ErrorIs(t, store.ProbeDisk(), syscall.EIO)
	syncErr = syscall.ENOSPC
	require.NoError(t, store.ProbeDisk())
}

func TestProbeFailsForAsLongAsSegmentsCannotBeWritten(t *testing.T) {
	var syncErr error = syscall.EIO
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, segmentSuffix) {
			return syncErr
		}
		return nil
	})
	store, err := Open(Options{Directory: t.TempDir(), FS: errorfs.Wrap(vfs.Default, injector)})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	data := []byte("block")
	_, err = store.Put(block.Sum(data), data, 1, KeepCached)
	require.Error(t, err)
	require.ErrorIs(t, store.ProbeDisk(), syscall.EIO)

	syncErr = nil
	require.NoError(t, store.ProbeDisk())
	_, err = store.Put(block.Sum(data), data, 1, KeepCached)
	require.NoError(t, err)
	_, err = store.Verify(block.Sum(data))
	require.NoError(t, err)
}
