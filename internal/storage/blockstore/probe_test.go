package blockstore

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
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
