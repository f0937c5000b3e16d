package fuse

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func addDeadMount(t *testing.T, path string) {
	device, err := os.OpenFile(fuseDevice, os.O_RDWR, 0)
	require.NoError(t, err)
	defer device.Close()
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device.Fd())
	require.NoError(t, unix.Mount(fileSystemName, path, "fuse."+fileSystemName, 0, options), "this test needs root")
}

func TestOldKernelKeepsOneDeadMountUntilDetach(t *testing.T) {
	path, stagingPath := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(stagingPath+"/file", nil, 0o644))
	addDeadMount(t, path)
	addDeadMount(t, path)
	require.NoError(t, replaceDeadMount(path, stagingPath, func(_, _ string) error { return unix.EINVAL }))
	require.FileExists(t, path+"/file")
	require.NoError(t, detachTopMount(path))
	require.Equal(t, 1, countVulcanMounts(path))
	addDeadMount(t, path)
	require.NoError(t, Detach(path))
	require.Zero(t, countVulcanMounts(path))
}
