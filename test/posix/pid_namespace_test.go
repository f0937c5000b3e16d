package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

const mountOwnProcScript = "mount --make-private /proc; mount -t proc proc /proc"

// buildContainedMount returns a command that runs setupScript in new PID and mount namespaces, and then
// mounts the fixture's directory.
func buildContainedMount(t *testing.T, f fixture, setupScript string, arguments ...string) *exec.Cmd {
	mount := exec.Command("sh", "-ec", setupScript+`; exec "$@"`, "sh", testcluster.BuildExecutable(t),
		"mount", "--config", f.GetAdminConfigPath(), "--subdirectory", f.getNamespacePath(""))
	mount.Args = append(mount.Args, arguments...)
	mount.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNS}
	return mount
}

// createMountPoint returns a bind-mounted directory whose propagation is "shared" or "private".
func createMountPoint(t *testing.T, propagation string) string {
	path := t.TempDir()
	runShell(t, path, `chmod 755 ..; mount --bind --make-"$1" "$0" "$0"`, propagation)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) })
	return path
}

func testWritableMountForAnotherPIDNamespaceIsRefused(t *testing.T, f fixture) {
	for expected, mount := range map[string]*exec.Cmd{
		"hostPID: true":       buildContainedMount(t, f, mountOwnProcScript, createMountPoint(t, "shared")),
		"/proc does not show": buildContainedMount(t, f, "true", createMountPoint(t, "private")),
	} {
		var stderr strings.Builder
		mount.Stderr = &stderr
		require.NoError(t, mount.Start())
		stopTimer := time.AfterFunc(waitTimeout, func() { _ = mount.Process.Signal(syscall.SIGINT) })
		require.Error(t, mount.Wait())
		stopTimer.Stop()
		require.Contains(t, stderr.String(), expected)
	}
}

func testWriterFromAnotherPIDNamespaceIsRefused(t *testing.T, f fixture) {
	saveFile(t, f.a+"/file", "saved")
	path := createMountPoint(t, "private")
	mount := buildContainedMount(t, f, mountOwnProcScript, path)
	require.NoError(t, mount.Start())
	defer func() { require.NoError(t, errors.Join(mount.Process.Signal(syscall.SIGINT), mount.Wait())) }()
	path = fmt.Sprintf("/proc/%d/root%s", mount.Process.Pid, path)
	waitUntil(t, "the mount serves", func() bool { return unix.Access(path+"/file", unix.F_OK) == nil })

	for name, flags := range map[string]int{"/file": os.O_RDWR | os.O_TRUNC, "/new": os.O_WRONLY | os.O_CREATE} {
		_, err := os.OpenFile(path+name, flags, 0o644)
		require.ErrorIs(t, err, unix.EPERM)
	}
	require.Equal(t, "saved", loadFile(t, path+"/file"))
	require.NoFileExists(t, f.a+"/new")
}

// The mount runs as in a Kubernetes mount pod, and this process is outside of it.
func testMountInItsOwnPIDNamespaceHonoursGroups(t *testing.T, f fixture) {
	requirePrograms(t, "setfacl")
	path := createMountPoint(t, "shared")
	mount := buildContainedMount(t, f, mountOwnProcScript, "--read-only", path)
	require.NoError(t, mount.Start())
	defer func() {
		require.NoError(t, mount.Process.Signal(syscall.SIGINT))
		require.NoError(t, mount.Wait())
		require.ErrorIs(t, unix.Access(path+"/cohort", unix.F_OK), unix.ENOENT, "SIGINT must unmount")
	}()
	runShell(t, f.a, `
		install -g 5000 -m 640 /dev/null granted; install -g 5000 -m 604 /dev/null denied
		mkdir -m 700 cohort; setfacl -m g:5000:rwx cohort; install -m 644 /dev/null cohort/file`)
	waitUntil(t, "the mount serves", func() bool { return unix.Access(path+"/cohort", unix.F_OK) == nil })

	require.NoError(t, member.open(path+"/granted", os.O_RDONLY))
	require.ErrorIs(t, otherUser.open(path+"/granted", os.O_RDONLY), unix.EACCES)
	require.ErrorIs(t, member.open(path+"/denied", os.O_RDONLY), unix.EACCES)
	require.NoError(t, otherUser.open(path+"/denied", os.O_RDONLY))
	require.ErrorIs(t, otherUser.open(path+"/cohort/file", os.O_RDONLY), unix.EACCES)
	require.NoError(t, member.open(path+"/cohort/file", os.O_RDONLY))
	runShell(t, f.a, "setfacl -m g:5000:-,u:1003:rwx cohort")
	require.ErrorIs(t, member.open(path+"/cohort/file", os.O_RDONLY), unix.EACCES)
	checkReadersSharePages(t, f, path)
}

func checkReadersSharePages(t *testing.T, f fixture, directory string) {
	path := directory + "/reference"
	saveFile(t, f.a+"/reference", "saved")
	reader, residency := openFile(t, path, os.O_RDONLY), make([]byte, 1)
	require.Equal(t, "saved", readWholeFile(t, reader))
	secondReader := openFile(t, path, os.O_RDONLY)
	mapping := mapFile(t, secondReader, 1, unix.PROT_READ)
	defer func() { require.NoError(t, errors.Join(unix.Munmap(mapping), reader.Close(), secondReader.Close())) }()
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	require.EqualValues(t, 1, residency[0]&1, "the second reader must find the page cached")

	saveFile(t, f.a+"/reference", "other")
	require.Equal(t, "other", loadFile(t, path))
	require.Equal(t, "s", string(mapping))
}
