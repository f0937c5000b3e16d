package posix

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestTerminatedMountExitsAfterLastCloseDespiteAnotherNamespace(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	a, b := f.getPaths("file")
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	require.NoError(t, holder.Start())
	defer func() {
		require.NoError(t, holder.Process.Kill())
		require.Error(t, holder.Wait())
	}()
	writer := openFile(t, a, os.O_WRONLY|os.O_CREATE)

	require.NoError(t, f.SignalNode(f.getMountNode(0), syscall.SIGTERM))
	waitUntil(t, "the mount refuses new paths", func() bool {
		_, err := os.Stat(f.a)
		return errors.Is(err, syscall.ENOTCONN)
	})
	waitUntil(t, "the mount has decided not to exit", func() bool {
		return strings.Contains(loadFile(t, f.GetLogPath(f.getMountNode(0))), "waits until its open files are closed")
	})
	require.NoError(t, f.SignalNode(f.getMountNode(0), syscall.SIGTERM)) // systemd repeats it after its timeout.
	successor := exec.Command(testcluster.BuildExecutable(t), "mount", "--config", f.GetAdminConfigPath(), f.Mounts[0])
	require.NoError(t, successor.Start())
	defer func() { require.NoError(t, errors.Join(successor.Process.Signal(syscall.SIGINT), successor.Wait())) }()
	waitUntil(t, "the successor serves", func() bool { return syscall.Access(f.a, syscall.F_OK) == nil })
	writeString(t, writer, "written after SIGTERM")
	require.NoError(t, writer.Close())
	waitUntil(t, "the mount process has exited", func() bool {
		pid, err := f.GetPID(f.getMountNode(0))
		require.NoError(t, err)
		return pid == 0
	})
	require.Equal(t, "written after SIGTERM", loadFile(t, b))
}
