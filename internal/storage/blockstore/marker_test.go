package blockstore

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedMarkerSyncOfOpenIndexFailsOnlyItsStore(t *testing.T) {
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && strings.HasSuffix(operation.Path, indexDirectoryName) {
			return syscall.EIO
		}
		return nil
	})}
	// The store stays open, because Close can hang after a fatal error.
	store, err := Open(Options{
		Directory: "/store", FS: errorfs.Wrap(vfs.NewMem(), injector), SurvivesFatalErrors: true,
	})
	require.NoError(t, err)
	injector.On()
	// A format upgrade calls Marker.Move as a rotation does, but needs no manifest of 128 MiB.
	go func() { _ = store.index.db.RatchetFormatMajorVersion(pebble.FormatNewest) }()
	require.Eventually(t, func() bool { return store.ProbeDisk() != nil }, time.Minute, time.Millisecond)
	require.ErrorIs(t, store.ProbeDisk(), syscall.EIO)
}

func TestOpenReturnsAfterAFatalErrorOfTheIndex(t *testing.T) {
	failingFS := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "MANIFEST") {
			return syscall.EIO
		}
		return nil
	}))
	_, err := Open(Options{Directory: "/store", FS: failingFS, SurvivesFatalErrors: true})
	require.ErrorContains(t, err, "MANIFEST sync failed")
}
