package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestKnownBugsOfPaths(t *testing.T) {
	requireRoot(t)
	runCases(t, testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 2}),
		testMoveOntoItselfWithoutArgumentsKeepsTheFile,
		testRemovalThroughTwoMountsRemovesTheFile,
		testRemovalIgnoresAnUnresponsiveArgument,
		testMountThroughAnOldDescriptorAppearsBesideAWorkingDirectory,
		testDeniedLookupHidesAWorkingDirectory,
		testMountOfAnotherUserOnAFileRefusesNoWriter,
		testStatInsideAnUnsealedTreeIsCurrent,
		testMovedWorkingDirectoryHasItsNewPath,
		testExclusiveRenameBesideAMoveFindsOneName,
		testRootCannotSaveBelowAnUnmountedPath, // It ends the second mount.
	)
}

// formatError returns "success" for nil, so that expectOutcome can compare the results of a call.
func formatError(err error) string {
	var errno unix.Errno
	switch {
	case err == nil:
		return "success"
	case errors.As(err, &errno):
		return unix.ErrnoName(errno)
	}
	return err.Error()
}

func testMoveOntoItselfWithoutArgumentsKeepsTheFile(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "saved")
	require.ErrorIs(t, unix.Rename(a, b), unix.EXDEV)
	if err := unix.Unlink(b); err != nil {
		require.ErrorIs(t, err, unix.EBUSY)
	}
	_, err := os.ReadFile(a)
	expectOutcome(t, "move-through-two-mounts", "success", "ENOENT", formatError(err))
}

func testRemovalThroughTwoMountsRemovesTheFile(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "saved")
	runShell(t, "/", `rm "$1" "$2" 2>&1 | grep -E 'busy|No such file' || (( PIPESTATUS[1] == 0 ))`, a, b)
	expectOutcome(t, "removal-of-two-paths", "ENOENT", "success", formatError(unix.Access(a, unix.F_OK)))
}

func testRemovalIgnoresAnUnresponsiveArgument(t *testing.T, f fixture) {
	runShell(t, f.a, `mkdir other; touch file other/file`)
	runWhilePaused(t, f, 1, func() {
		result := startSteppedProgram(t, f.a, `
os.stat("file")
try:
    send_line(os.unlink("file"))
except OSError as error:
    send_line(error.strerror)`, f.b+"/other/file").readLine()
		expectOutcome(t, "removal-beside-slow-mount", "None", "Device or resource busy", result)
	})
}

func testMountThroughAnOldDescriptorAppearsBesideAWorkingDirectory(t *testing.T, f fixture) {
	output := runInMountNamespace(t, t.TempDir(), `
		touch marker; mkdir "$1/old"; python3 -Ic "$3" "$1" "$2"`, f.a, f.b, `
import ctypes, os, sys
MS_BIND = 4096
local, remote, source = *sys.argv[1:], os.getcwdb()
descriptor = os.open(local + "/old", os.O_RDONLY)
os.rename(remote + "/old", remote + "/new")
os.chdir(local + "/new")
assert ctypes.CDLL(None).mount(source, b"/proc/self/fd/%d" % descriptor, None, MS_BIND, None) == 0
print(os.listdir(local + "/new"), end="")`)
	expectOutcome(t, "invisible-mount", "['marker']", "[]", output)
}

func testDeniedLookupHidesAWorkingDirectory(t *testing.T, f fixture) {
	runBesideJobWithMounts(t, f, func(project string) {
		require.ErrorIs(t, otherUser.open(project+"/absent", unix.O_PATH), unix.EACCES)
		expectOutcome(t, "guessed-name", "EACCES", "ENOMEM", formatError(otherUser.open(project+"/work", unix.O_PATH)))
	})
}

// The job has the credentials of otherUser, and its capabilities apply only in a user namespace.
func testMountOfAnotherUserOnAFileRefusesNoWriter(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "saved")
	job := exec.CommandContext(t.Context(), "sh", "-c", `mount --bind /dev/null "$0" && echo && exec cat`, a)
	idMap := []syscall.SysProcIDMap{{HostID: otherUser.id, Size: 1}}
	job.Dir, job.Stderr, job.SysProcAttr = "/", os.Stderr, &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS, UidMappings: idMap, GidMappings: idMap,
		GidMappingsEnableSetgroups: true, Credential: &syscall.Credential{},
	}
	input, err := job.StdinPipe()
	require.NoError(t, err)
	output, err := job.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, job.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	expectOutcome(t, "covered-file", "success", "ENOMEM", formatError(os.WriteFile(a, []byte("new"), 0o644)))
	require.NoError(t, errors.Join(input.Close(), job.Wait()))
}

func testStatInsideAnUnsealedTreeIsCurrent(t *testing.T, f fixture) {
	a, b := f.createSealedTree(t)
	directory := int(openFile(t, b+"/lib/deep", unix.O_PATH).Fd())
	statNames := func() string {
		var status unix.Stat_t
		absentErr := unix.Fstatat(directory, "added", &status, 0)
		err := unix.Fstatat(directory, "module", &status, 0)
		return fmt.Sprintf("added: %s, module: %s", formatError(absentErr), formatError(err))
	}
	sealedResult := statNames()
	require.Equal(t, "added: ENOENT, module: success", sealedResult)
	f.requireSealCommand(t, "unseal", a)
	require.NoError(t, os.Rename(a+"/lib/deep/module", a+"/lib/deep/added"))
	expectOutcome(t, "stat-after-unseal", "added: success, module: ENOENT", sealedResult, statNames())
}

func testMovedWorkingDirectoryHasItsNewPath(t *testing.T, f fixture) {
	runShell(t, f.a, `mkdir -p old/job new`)
	job := startSteppedProgram(t, f.a+"/old/job", `
os.rename(sys.argv[1] + "/old/job", sys.argv[1] + "/new/job")
send_line(os.getcwd())
send_line(os.readlink("/proc/self/fd/%d" % os.open("..", os.O_PATH)))`, f.b)
	expectOutcome(t, "documented-4", f.a+"/new/job", f.a+"/old/job", job.readLine())
	expectOutcome(t, "documented-4", f.a+"/new", f.a+"/old", job.readLine())
}

// The file has exactly one of its two names at any time, and otherUser may not rename it. So only EACCES and ENOENT
// are correct. Both paths end in the same two components, so the mount cannot identify the destination.
func testExclusiveRenameBesideAMoveFindsOneName(t *testing.T, f fixture) {
	runShell(t, f.a, `mkdir -p {source,destination}/run; touch source/run/file`)
	const source, destination = "/source/run/file", "/destination/run/file"
	stopMoves := repeatConcurrently(t, func() error {
		return errors.Join(os.Rename(f.b+source, f.b+destination), os.Rename(f.b+destination, f.b+source))
	})
	err := otherUser.run(func() error {
		for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); {
			err := unix.Renameat2(unix.AT_FDCWD, f.a+source, unix.AT_FDCWD, f.a+destination, unix.RENAME_NOREPLACE)
			if err != unix.EACCES && err != unix.ENOENT {
				return err
			}
		}
		return unix.ENOENT
	})
	stopMoves()
	expectOutcome(t, "rename-race", "ENOENT", "EEXIST", formatError(err))
}

func testRootCannotSaveBelowAnUnmountedPath(t *testing.T, f fixture) {
	require.NoError(t, unix.Unmount(f.Mounts[1], unix.MNT_DETACH))
	path := filepath.Join(f.Mounts[1], "output")
	require.ErrorIs(t, otherUser.open(path, os.O_WRONLY|os.O_CREATE), unix.EACCES)
	defer os.Remove(path)
	expectOutcome(t, "unmounted-path", "EPERM", "success", formatError(os.WriteFile(path, []byte("result"), 0o644)))
	require.NoFileExists(t, filepath.Join(f.Mounts[0], "output"))
}

func TestKnownBugsOfMountOptions(t *testing.T) {
	requireRoot(t)
	runCases(t, testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 3, MountCount: 2,
		Configure: func(node localcluster.Node, file *config.File) {
			file.Mount.AllowDevices = node.Role == localcluster.RoleMount
			file.Mount.ReadOnly, file.Mount.KernelPermissions = node.Name == "mount1", node.Name == "mount1"
		},
	}), testUninspectedOpenOfADeviceNeedsPermission, testAccessThroughAWritableBindOfAReadOnlyMountFails)
}

func testUninspectedOpenOfADeviceNeedsPermission(t *testing.T, f fixture) {
	a, b := f.getPaths("null")
	require.NoError(t, unix.Mknod(a, unix.S_IFCHR|0o600, int(statPath(t, os.DevNull).Rdev)))
	openUninspected := func(path string) error {
		return otherUser.run(func() error {
			descriptor, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_CLOEXEC})
			if err != nil {
				return err
			}
			return unix.Close(descriptor)
		})
	}
	require.ErrorIs(t, otherUser.open(a, os.O_RDONLY), unix.EACCES)
	require.ErrorIs(t, openUninspected(b), unix.EACCES, "with kernel_permissions")
	expectOutcome(t, "uninspected-device-open", "EACCES", "success", formatError(openUninspected(a)))
}

func testAccessThroughAWritableBindOfAReadOnlyMountFails(t *testing.T, f fixture) {
	saveFile(t, f.a+"/file", "saved")
	bound := t.TempDir()
	bindMount(t, f.b, bound)
	require.NoError(t, unix.Mount("", bound, "", unix.MS_BIND|unix.MS_REMOUNT, ""))
	require.ErrorIs(t, os.WriteFile(bound+"/file", nil, 0o644), unix.EROFS)
	err := unix.Access(bound+"/file", unix.W_OK)
	expectOutcome(t, "access-through-writable-bind", "EROFS", "success", formatError(err))
}
