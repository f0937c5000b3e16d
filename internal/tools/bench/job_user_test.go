package bench

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test is not parallel, because Options.User changes the credentials of the process.
func TestUserOwnsTheFilesOfItsRun(t *testing.T) {
	mount := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(mount), 0o755))
	options := Options{Mounts: []string{mount}, JobCount: 4, User: "nobody", KeepFiles: true}
	report, err := Run(t.Context(), "hotdir", options)
	if os.Geteuid() != 0 {
		require.ErrorContains(t, err, "requires a start as root")
		return
	}
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.Zero(t, os.Getuid())
	account, err := findJobUser("nobody")
	require.NoError(t, err)
	fileCount := 0
	require.NoError(t, filepath.Walk(mount, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && filepath.Base(filepath.Dir(path)) != messageDirectoryName {
			fileCount++
			require.EqualValues(t, account.uid, info.Sys().(*syscall.Stat_t).Uid, path)
		}
		return err
	}))
	require.GreaterOrEqual(t, fileCount, options.JobCount)
}

func TestUnknownUserIsRefused(t *testing.T) {
	_, err := Run(t.Context(), "hotdir", Options{Mounts: []string{t.TempDir()}, User: "no-such-user"})
	require.ErrorContains(t, err, "unknown user no-such-user")
}
