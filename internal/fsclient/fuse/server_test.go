package fuse

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMissingFUSESaysWhatToInstall(t *testing.T) {
	require.ErrorContains(t, checkSupport(filepath.Join(t.TempDir(), "fuse"), true), "install the fuse3 package")

	device := t.TempDir()
	t.Setenv("PATH", t.TempDir())
	require.NoError(t, checkSupport(device, true))
	require.ErrorContains(t, checkSupport(device, false), "needs fusermount3")
}

func TestMountPointMustBeADirectory(t *testing.T) {
	require.NoError(t, checkMountPoint(t.TempDir()))
	require.ErrorContains(t, checkMountPoint("server.go"), `"server.go" is not a directory`)
	require.ErrorContains(t, checkMountPoint(filepath.Join(t.TempDir(), "absent")), "no such file")
}

func TestPanicInAHandlerIsNotRecovered(t *testing.T) {
	handlePanic := buildMountOptions(Options{Logger: slog.Default()}).PanicHandler
	require.PanicsWithValue(t, "injected", func() { handlePanic("injected") })
}
