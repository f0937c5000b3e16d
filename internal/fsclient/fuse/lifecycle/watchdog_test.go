package lifecycle

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// AbortKilledMounts writes to any abort file that an exiting process has open.
func TestStoppedWatchdogLeavesNoAbortFileOpen(t *testing.T) {
	abortFile, err := os.Create(filepath.Join(t.TempDir(), "abort"))
	require.NoError(t, err)
	mount, stopped := &Mount{logger: slog.New(slog.DiscardHandler)}, make(chan struct{})
	defer close(stopped)
	mount.startWatchdog(func() (*os.File, error) { return abortFile, nil }, stopped)
	mount.StopWatchdog()
	require.ErrorIs(t, abortFile.Close(), os.ErrClosed)
	written, err := os.ReadFile(abortFile.Name())
	require.NoError(t, err)
	require.Empty(t, written)
}
