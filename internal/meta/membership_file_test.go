package meta

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyStartBeneathAnUnmountedDiskIsRefused(t *testing.T) {
	formerMountPoint, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	options := Options{DataDirectory: filepath.Join(formerMountPoint, "meta")}
	_, err = checkMountPoint(options, formerMountPoint)
	require.ErrorContains(t, err, "is not mounted")

	current, err := checkMountPoint(options, "")
	require.NoError(t, err, "a first start")
	_, err = checkMountPoint(options, current)
	require.NoError(t, err, "a replaced disk")

	require.NoError(t, os.Mkdir(getRaftDirectory(options), 0o700))
	_, err = checkMountPoint(options, formerMountPoint)
	require.NoError(t, err, "data that was moved to another file system")
}
