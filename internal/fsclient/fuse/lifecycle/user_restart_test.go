package lifecycle

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/placeholder"
)

// Only root may be able to open /dev/fuse. So an unprivileged child process runs the restart,
// and the test makes the privileged calls of fusermount3 for it.

const (
	restartProgram = "restart-as-user"
	restartUserID  = 65534
	// unmountScript receives "-u -z PATH", and passes PATH through the child's pipes.
	unmountScript = "#!/bin/sh\necho \"unmount $3\" >&4; read -r line <&3\n"
)

func init() {
	if os.Args[0] != restartProgram {
		return
	}
	path := os.Args[1]
	err := placeholder.Remove(path)
	if err == nil {
		_, err = mountWithPlaceholder(path, func(mountPoint string) error {
			fmt.Fprintln(os.NewFile(4, "requests"), "mount", mountPoint)
			_, err := os.NewFile(3, "replies").Read(make([]byte, 1))
			return err
		})
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// restartAsUser replaces the mount at path with a tmpfs. It calls beforeMount with the child
// process while that waits for the mount, and mounts only if the result is true.
func restartAsUser(t *testing.T, path string, beforeMount func(*os.Process) bool) error {
	programDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(programDirectory, fusermountProgram), []byte(unmountScript), 0o755))
	child := exec.CommandContext(t.Context(), "/proc/self/exe", path)
	child.Args[0], child.Env, child.Stderr = restartProgram, []string{"PATH=" + programDirectory}, t.Output()
	child.SysProcAttr = newUserAttributes()
	replies, inputErr := child.StdinPipe()
	requests, outputErr := child.StdoutPipe()
	require.NoError(t, cmp.Or(inputErr, outputErr))
	child.ExtraFiles = []*os.File{child.Stdin.(*os.File), child.Stdout.(*os.File)}
	require.NoError(t, child.Start())
	for lines := bufio.NewScanner(requests); lines.Scan(); {
		switch operation, mountPoint, _ := strings.Cut(lines.Text(), " "); {
		case operation == "unmount":
			require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH))
		case beforeMount(child.Process):
			require.NoError(t, runAsUser(`cd "$0" && test -w .`, mountPoint), "fusermount3 requires this")
			require.NoError(t, mountFileSystemWithFile(mountPoint))
		default:
			require.NoError(t, replies.Close())
			return child.Wait()
		}
		_, err := io.WriteString(replies, "\n")
		require.NoError(t, err)
	}
	return child.Wait()
}

func newUserAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: restartUserID, Gid: restartUserID}}
}

func runAsUser(script, path string) error {
	shell := exec.Command("/bin/sh", "-c", script, path)
	shell.SysProcAttr = newUserAttributes()
	return shell.Run()
}

func canUserSave(path string) bool {
	return runAsUser(`mkdir -p "$0" && echo saved > "$0/output"`, path) == nil
}

// createDeadUserMount returns a mount point that the user owns, like its parent.
func createDeadUserMount(t *testing.T) string {
	parent := t.TempDir()
	path := parent + "/mount"
	require.NoError(t, cmp.Or(os.Chmod(filepath.Dir(parent), 0o755), os.Mkdir(path, 0o550),
		os.Chown(parent, restartUserID, restartUserID), os.Chown(path, restartUserID, restartUserID)))
	addDeadMount(t, path)
	t.Cleanup(func() { require.NoError(t, Detach(path)) })
	return path
}

func requireCompletedRestart(t *testing.T, path string) {
	require.FileExists(t, path+"/file")
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestRestartOfAUserMountRefusesLocalSaves(t *testing.T) {
	path, link := createDeadUserMount(t), t.TempDir()+"/link"
	require.NoError(t, os.Symlink(path, link))
	require.NoError(t, restartAsUser(t, link, func(*os.Process) bool {
		require.False(t, canUserSave(path))
		return true
	}))
	requireCompletedRestart(t, path)
}

func TestRestartOfAUserMountSucceedsAfterAKilledOne(t *testing.T) {
	path := createDeadUserMount(t)
	require.ErrorContains(t, restartAsUser(t, path, func(child *os.Process) bool {
		require.NoError(t, child.Kill())
		return false
	}), "killed")
	require.False(t, canUserSave(path))
	require.NoError(t, restartAsUser(t, path, func(*os.Process) bool {
		require.False(t, canUserSave(path))
		return true
	}))
	requireCompletedRestart(t, path)
}

func TestFailedRestartOfAUserMountRestoresTheDirectory(t *testing.T) {
	path := createDeadUserMount(t)
	require.Error(t, restartAsUser(t, path, func(*os.Process) bool { return false }))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.ModeDir|0o550, info.Mode())
	require.NoError(t, restartAsUser(t, path, func(*os.Process) bool {
		require.False(t, canUserSave(path))
		return true
	}))
	requireCompletedRestart(t, path)
}

func TestRestartOfAUserMountInAReadOnlyParent(t *testing.T) {
	path := createDeadUserMount(t)
	require.NoError(t, os.Chmod(filepath.Dir(path), 0o555))
	require.Error(t, restartAsUser(t, path, func(*os.Process) bool { return true }))
	require.True(t, isDeadMount(path))
	require.False(t, canUserSave(path))

	require.NoError(t, Detach(path))
	require.NoError(t, restartAsUser(t, path, func(*os.Process) bool { return true }))
	requireCompletedRestart(t, path)
}
