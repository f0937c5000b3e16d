package posix

import (
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestMountPoint(t *testing.T) {
	requireRoot(t)
	runCases(t, startCluster(t),
		testRestartNeverUncoversTheMountPoint,
		testSecondMountAtOnePathIsRefused,
		testMountInItsOwnPIDNamespaceHonoursGroups,
		testWritableMountForAnotherPIDNamespaceIsRefused,
		testWriterFromAnotherPIDNamespaceIsRefused,
	)
}

func testRestartNeverUncoversTheMountPoint(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "saved")
	handle, _, handleErr := unix.NameToHandleAt(unix.AT_FDCWD, a, 0)
	var absentCount atomic.Int64
	var isStopped atomic.Bool
	var job sync.WaitGroup
	defer job.Wait()
	defer isStopped.Store(true)
	job.Go(func() {
		for !isStopped.Load() {
			if _, err := os.Stat(a); errors.Is(err, os.ErrNotExist) {
				absentCount.Add(1)
			}
		}
	})
	for _, signal := range slices.Repeat([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}, 3) {
		restartMount(t, f, f.getMountNode(0), signal)
	}
	require.Zero(t, absentCount.Load())
	require.Equal(t, "saved", loadFile(t, a))

	// Only kernels before Linux 6.9 issue file handles.
	if handleErr != nil {
		require.ErrorIs(t, handleErr, unix.ENOTSUP)
		return
	}
	_, err := unix.OpenByHandleAt(int(openFile(t, f.a, os.O_RDONLY).Fd()), handle, unix.O_RDONLY)
	require.ErrorIs(t, err, unix.ESTALE)
}

// restartMount leaves the dead mount to the new process, as systemd does.
func restartMount(t *testing.T, f fixture, node localcluster.Node, signal syscall.Signal) {
	require.NoError(t, f.SignalNode(node, signal))
	waitUntil(t, "the mount process has exited", func() bool {
		pid, err := f.GetPID(node)
		require.NoError(t, err)
		return pid == 0
	})
	require.NoError(t, f.StartNode(node))
	waitUntil(t, "the mount serves", func() bool { return unix.Access(f.a, unix.F_OK) == nil })
}

func testSecondMountAtOnePathIsRefused(t *testing.T, f fixture) {
	require.Contains(t, runShell(t, "/", `! timeout 60 "$1" mount --config "$2" "$3" 2>&1`,
		testcluster.BuildExecutable(t), f.GetAdminConfigPath(), f.Mounts[0]), "already has a running Vulcan mount")
}
