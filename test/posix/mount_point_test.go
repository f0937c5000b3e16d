package posix

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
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

// The mount runs as in a Kubernetes mount pod, and this process is outside of it.
func testMountInItsOwnPIDNamespaceHonoursGroups(t *testing.T, f fixture) {
	requirePrograms(t, "setfacl")
	path := t.TempDir()
	runShell(t, path, `chmod 755 ..; mount --bind --make-shared "$0" "$0"`)
	defer func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	mount := exec.Command("sh", "-ec", `mount --make-private /proc; mount -t proc proc /proc; exec "$@"`, "sh",
		testcluster.BuildExecutable(t), "mount", "--config", f.GetAdminConfigPath(),
		"--subdirectory", f.getNamespacePath(""), path)
	mount.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNS}
	require.NoError(t, mount.Start())
	defer func() {
		require.NoError(t, mount.Process.Signal(syscall.SIGINT))
		require.NoError(t, mount.Wait())
		require.ErrorIs(t, unix.Access(path+"/cohort", unix.F_OK), unix.ENOENT, "SIGINT must unmount")
	}()
	runShell(t, f.a, `
		install -g 5000 -m 640 /dev/null granted; install -g 5000 -m 604 /dev/null denied
		mkdir -m 700 cohort; setfacl -m g:5000:rwx cohort`)
	waitUntil(t, "the mount serves", func() bool { return unix.Access(path+"/cohort", unix.F_OK) == nil })

	require.NoError(t, member.open(path+"/granted", os.O_RDONLY))
	require.ErrorIs(t, otherUser.open(path+"/granted", os.O_RDONLY), unix.EACCES)
	require.ErrorIs(t, member.open(path+"/denied", os.O_RDONLY), unix.EACCES)
	require.NoError(t, otherUser.open(path+"/denied", os.O_RDONLY))
	require.ErrorIs(t, otherUser.open(path+"/cohort/new", os.O_WRONLY|os.O_CREATE), unix.EACCES)
	require.NoError(t, member.open(path+"/cohort/new", os.O_WRONLY|os.O_CREATE))
	runShell(t, f.a, "setfacl -m g:5000:-,u:1003:rwx cohort")
	require.ErrorIs(t, member.open(path+"/cohort/new", os.O_RDONLY), unix.EACCES)
	checkReadersSharePagesUntilAWrite(t, f, path)
	checkUnsharedMappingFailsItsSave(t, f, path)
}

func checkUnsharedMappingFailsItsSave(t *testing.T, f fixture, directory string) {
	saveFile(t, f.a+"/matrix", "..")
	files := []*os.File{openFile(t, directory+"/matrix", os.O_RDWR), openFile(t, directory+"/matrix", os.O_RDWR)}
	var mappings [][]byte
	for index, file := range files {
		mappings = append(mappings, mapFile(t, file, len(files), unix.PROT_READ|unix.PROT_WRITE))
		mappings[index][index] = 'x'
	}
	var results []error
	for index, mapping := range mappings {
		results = append(results,
			errors.Join(unix.Msync(mapping, unix.MS_SYNC), unix.Munmap(mapping), files[index].Close()))
	}
	require.NoError(t, results[0])
	require.ErrorIs(t, results[1], unix.EIO)
	require.Equal(t, "x.", loadFile(t, f.b+"/matrix"))
}

func checkReadersSharePagesUntilAWrite(t *testing.T, f fixture, directory string) {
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

	const writerCount, appendCount = 8, 20
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for range appendCount {
				file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
				if assert.NoError(t, err) {
					_, err = file.WriteString("x")
					assert.NoError(t, errors.Join(err, file.Close()))
				}
			}
		})
	}
	writers.Wait()
	require.Equal(t, "saved"+strings.Repeat("x", writerCount*appendCount), loadFile(t, f.b+"/reference"))
	saveFile(t, path, "other")
	require.Equal(t, "other", loadFile(t, path))
	require.Equal(t, "s", string(mapping))
}
