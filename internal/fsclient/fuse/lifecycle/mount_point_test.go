package lifecycle

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/placeholder"
)

func addDeadMount(t *testing.T, path string) {
	device, err := os.OpenFile(fuseDevice, os.O_RDWR, 0)
	require.NoError(t, err)
	defer device.Close()
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", device.Fd())
	require.NoError(t, unix.Mount(FileSystemName, path, "fuse."+FileSystemName, 0, options), "this test needs root")
}

func TestOldKernelKeepsOneDeadMountUntilDetach(t *testing.T) {
	path := t.TempDir()
	addDeadMount(t, path)
	addDeadMount(t, path)
	const unknownFlag = 1 << 30
	replaceWithReadOnlyMount(t, path, unknownFlag)
	require.NoError(t, detachTopMount(path))
	require.Equal(t, 1, countVulcanMounts(path))
	addDeadMount(t, path)
	require.NoError(t, Detach(path))
	require.Zero(t, countVulcanMounts(path))
}

// replaceWithReadOnlyMount requires that the new mount, which is dead too, is the top one.
func replaceWithReadOnlyMount(t *testing.T, path string, beneathFlag int) {
	device, err := mountAsRoot(RootOptions{Path: path, Flags: []string{"ro", "noexec"}}, beneathFlag)
	require.NoError(t, err)
	require.NoError(t, unix.Close(device))
	mount, err := FindContainingMount(path)
	require.NoError(t, err)
	require.Equal(t, []string{"vulcan", "fuse.vulcan", "ro,nosuid,nodev,noexec,relatime", "rw,"},
		[]string{mount.Source, mount.FSType, mount.Options, mount.VFSOptions[:3]})
}

func TestReplacementHasTheRequestedFlags(t *testing.T) {
	path := t.TempDir()
	addDeadMount(t, path)
	replaceWithReadOnlyMount(t, path, moveMountBeneath)
	require.NoError(t, Detach(path))
}

func mountFileSystemWithFile(path string) error {
	if err := unix.Mount("tmpfs", path, "tmpfs", 0, ""); err != nil {
		return err
	}
	return os.WriteFile(path+"/file", nil, 0o644)
}

// mountAsRoot undoes no mount call, so a failure leaves the same mounts as a kill.
func TestInterruptedReplacementLeavesOnlyTheDeadMount(t *testing.T) {
	path, temporaryDirectory := t.TempDir(), t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	addDeadMount(t, path)
	_, err := mountNewDevice(RootOptions{}, func(flags int, parameters []string) error {
		const unknownFlag = 1 << 30
		return mountBeneath(path, flags, parameters, unknownFlag)
	})
	require.ErrorIs(t, err, unix.EINVAL)
	require.True(t, isDeadMount(path))
	require.NoError(t, detachTopMount(path))
	for _, directory := range []string{path, temporaryDirectory} {
		require.NoError(t, os.Remove(directory), "the directory must be empty and no mount point")
	}
}

func TestMountOnBareDirectoryReportsFilesSavedWhileItWasUncovered(t *testing.T) {
	path := t.TempDir()
	addDeadMount(t, path)
	hiddenNames, err := mountOnBareDirectory(path, func() error {
		require.NoError(t, os.WriteFile(path+"/output", nil, 0o644))
		return mountFileSystemWithFile(path)
	})
	require.NoError(t, cmp.Or(err, Detach(path)))
	require.Equal(t, []string{"output"}, hiddenNames)
}

// createUserDirectory leaves the test's thread like fusermount3: with the real id of the directory's
// owner, which access(2) checks, and root's effective id.
func createUserDirectory(t *testing.T) string {
	const userID = 65534
	path := t.TempDir()
	require.NoError(t, cmp.Or(os.Chown(path, userID, userID), os.Chmod(filepath.Dir(path), 0o755)))
	runtime.LockOSThread()
	t.Cleanup(runtime.UnlockOSThread)
	setRealUserID := func(id uintptr) {
		_, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, id, 0, 0)
		require.Zero(t, errno)
	}
	setRealUserID(userID)
	t.Cleanup(func() { setRealUserID(0) })
	return path
}

func TestBareDirectoryOfAUserIsWritableOnlyWhileMounting(t *testing.T) {
	path := createUserDirectory(t)
	_, err := mountOnBareDirectory(path, func() error { addDeadMount(t, path); return nil })
	require.NoError(t, err)
	require.NoError(t, detachDeadMounts(path))
	require.ErrorIs(t, unix.Access(path, unix.W_OK), unix.EACCES, "a successor has uncovered the directory")

	addDeadMount(t, path)
	_, err = mountOnBareDirectory(path, func() error { return cmp.Or(unix.Access(path, unix.W_OK), error(unix.EINTR)) })
	require.ErrorIs(t, err, unix.EINTR)
	require.ErrorIs(t, unix.Access(path, unix.W_OK), unix.EACCES, "a successor has failed")
}

func TestUnmountedDirectoryRefusesLocalSaves(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, cmp.Or(os.Chmod(filepath.Dir(path), 0o755), os.Chmod(path, 0o777)))
	mount, err := PrepareMount(path, slog.Default())
	require.NoError(t, err)
	attachAndDetach := func() {
		require.NoError(t, mount.Attach(func(string) error { addDeadMount(t, path); return nil }))
		require.NoError(t, Detach(path))
	}
	attachAndDetach()
	require.False(t, canUserSave(path))

	require.NoError(t, mount.MakeDirectoryImmutable())
	defer func() { require.NoError(t, exec.Command("chattr", "-i", path).Run()) }()
	attachAndDetach()
	require.ErrorIs(t, os.WriteFile(path+"/output", nil, 0o644), unix.EPERM)
}

func TestDirectoryWithThePlaceholderModeCanBeMounted(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.Chmod(path, os.ModeSticky))
	require.NoError(t, placeholder.Remove(path))
}

func TestMissingFUSESaysWhatToInstall(t *testing.T) {
	require.ErrorContains(t, checkSupport(filepath.Join(t.TempDir(), "fuse"), true), "install the fuse3 package")

	device := t.TempDir()
	t.Setenv("PATH", t.TempDir())
	require.NoError(t, checkSupport(device, true))
	require.ErrorContains(t, checkSupport(device, false), "needs fusermount3")
}

func TestMountPointMustBeADirectory(t *testing.T) {
	require.NoError(t, checkMountPoint(t.TempDir()))
	require.ErrorContains(t, checkMountPoint("mount.go"), `"mount.go" is not a directory`)
	require.ErrorContains(t, checkMountPoint(filepath.Join(t.TempDir(), "absent")), "no such file")
}
