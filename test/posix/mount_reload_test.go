package posix

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func newReplaceCommand(t *testing.T, f fixture, path string, flags ...string) *exec.Cmd {
	arguments := append([]string{"mount", "--replace", "--config", f.GetAdminConfigPath(), path}, flags...)
	return exec.Command(testcluster.BuildExecutable(t), arguments...)
}

// reloadMount replaces the first mount as the systemd unit does, and returns the process id of the successor.
func reloadMount(t *testing.T, f fixture) (pid int) {
	socketPath := filepath.Join(t.TempDir(), "notify")
	socket, err := net.ListenPacket("unixgram", socketPath)
	require.NoError(t, err)
	defer socket.Close()
	command := newReplaceCommand(t, f, f.Mounts[0], "--background")
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+socketPath)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	message := make([]byte, 100)
	length, _, err := socket.ReadFrom(message)
	require.NoError(t, err)
	_, err = fmt.Sscanf(string(message[:length]), "READY=1\nMAINPID=%d", &pid)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = unix.Kill(pid, unix.SIGINT) // It may have been replaced.
		waitUntil(t, "the successor has exited", func() bool { return hasMountExited(pid) })
	})
	return pid
}

func hasMountExited(pid int) bool {
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	return err != nil
}

func getFirstMountPID(t *testing.T, f fixture) int {
	pid, err := f.GetPID(f.getMountNode(0))
	require.NoError(t, err)
	return pid
}

func waitForRemainingUser(t *testing.T, f fixture, user string) {
	waitUntil(t, "the replaced mount waits for "+user, func() bool {
		return strings.Contains(loadFile(t, f.GetLogPath(f.getMountNode(0))), `"user":"`+user)
	})
}

func TestJobsContinueThroughReloads(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	first := getFirstMountPID(t, f)
	require.NoError(t, os.Mkdir(f.a+"/task", 0o755))
	saveFile(t, f.a+"/input", "reads")
	var steps, expected []string
	for _, step := range [][2]string{
		{`getcwd() == path.realpath(root) + "/task"`, "True"},
		{`write(output, b"BBBB")`, "4"},
		{`subprocess.run("cat ../input $0/input > copy && mv copy result", shell=True, executable="sh") and 0`, "0"},
		{`stat(root + "/task/output")`, "Stale file handle"},
		{`write(open(root + "/task/log", O_WRONLY | O_APPEND), b"second")`, "6"},
		{`close(output)`, "None"},
		{`read(open(root + "/task/output", O_RDONLY), 10).decode()`, "AAAABBBB"},
	} {
		steps, expected = append(steps, strings.ReplaceAll(step[0], "$0", f.a)), append(expected, step[1])
	}
	job := startOpeningJob(t, f, `
chdir("task")
output = open("output", O_RDWR | O_CREAT)
write(output, b"AAAA")
log = open("log", O_WRONLY | O_APPEND | O_CREAT)
write(log, b"first ")
fsync(log)
fcntl.flock(open("lock", O_RDWR | O_CREAT), fcntl.LOCK_EX)`, append(steps, "_exit(0)")...)

	second := reloadMount(t, f)
	reloadMount(t, f)
	waitUntil(t, "the unused second mount has exited", func() bool { return hasMountExited(second) })
	for _, path := range []string{f.a, f.b} {
		lock := openFile(t, path+"/task/lock", os.O_RDWR)
		require.ErrorIs(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
		require.NoError(t, lock.Close())
	}
	for index, step := range steps {
		assert.Equal(t, expected[index], runJobStep(job), step)
	}
	require.Equal(t, "readsreads", loadFile(t, f.b+"/task/result"))
	job.resumeProgram()
	waitUntil(t, "the first mount has exited", func() bool { return hasMountExited(first) })
	require.Equal(t, "first second", loadFile(t, f.a+"/task/log"))
}

func TestRenamesByAbsolutePathContinueThroughReloads(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var renamers errgroup.Group
	for index := range 4 {
		directory := fmt.Sprint(f.a, "/", index, strings.Repeat("/level", 40)) // Most of a call is then its two walks.
		require.NoError(t, os.MkdirAll(directory, 0o755))
		source, destination := directory+"/a", directory+"/b"
		saveFile(t, source, "content")
		renamers.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; source, destination = destination, source {
				err = unix.Rename(source, destination)
			}
			return err
		})
	}
	for range 3 {
		reloadMount(t, f)
	}
	cancel()
	require.NoError(t, renamers.Wait())
}

func TestReplacedMountWaitsForEachKindOfUser(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	first := getFirstMountPID(t, f)
	require.NoError(t, os.MkdirAll(f.a+"/task/inner", 0o755))
	reference := openFile(t, f.a+"/task", unix.O_PATH)
	volume := t.TempDir()
	require.NoError(t, unix.Mount(f.a+"/task", volume, "", unix.MS_BIND, ""))
	defer func() { _ = unix.Unmount(volume, unix.MNT_DETACH) }()
	job := startOpeningJob(t, f, `chdir("task/inner")`,
		`listdir(".."), path.basename(getcwd())`, `mkdir("../created")`, "_exit(0)")
	reloadMount(t, f)

	waitForRemainingUser(t, f, "a working directory")
	require.NoError(t, os.Mkdir(f.b+"/task/other", 0o755))
	require.NoError(t, os.Rename(f.b+"/task/inner", f.b+"/task/other/moved"))
	require.Equal(t, "(['moved'], 'moved')", runJobStep(job))
	require.Equal(t, "None", runJobStep(job))
	job.resumeProgram()

	waitForRemainingUser(t, f, "the mount")
	saveFile(t, volume+"/other/created/file", "through the volume")
	require.NoError(t, unix.Unmount(volume, 0))

	waitForRemainingUser(t, f, "a reference")
	referencePath := fmt.Sprint("/proc/self/fd/", reference.Fd())
	require.Equal(t, "through the volume", loadFile(t, referencePath+"/other/created/file"))
	require.NoError(t, reference.Close())
	waitUntil(t, "the first mount has exited", func() bool { return hasMountExited(first) })
}

func TestReloadHidesNoNestedMount(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	nested := f.a + "/nested"
	require.NoError(t, os.Mkdir(nested, 0o755))
	require.NoError(t, unix.Mount("tmpfs", nested, "tmpfs", 0, ""))
	output, err := newReplaceCommand(t, f, f.Mounts[0]).CombinedOutput()
	require.NoError(t, unix.Unmount(nested, 0))
	require.Error(t, err)
	require.Contains(t, string(output), "would hide the mount at")

	require.NoError(t, unix.Mount("", f.Mounts[0], "", unix.MS_SHARED, ""))
	const enterNamespace = `
import ctypes
assert ctypes.CDLL(None).unshare(0x20000) == 0
subprocess.run("mount --make-rslave / && " + %q, shell=True, check=True)`
	container := startOpeningJob(t, f,
		fmt.Sprintf(enterNamespace, "mount -t tmpfs tmpfs nested && touch nested/scratch"), `listdir(root + "/nested")`)
	service := startOpeningJob(t, f, fmt.Sprintf(enterNamespace, "true"), `stat(root).st_dev`)
	reloadMount(t, f)
	require.Equal(t, "['scratch']", runJobStep(container))
	var status unix.Stat_t
	require.NoError(t, unix.Stat(f.a, &status))
	require.Equal(t, fmt.Sprint(status.Dev), runJobStep(service), "another namespace gets the successor")
}

func TestFailedReloadLeavesTheMountRunning(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	output, err := newReplaceCommand(t, f, t.TempDir()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "it has no Vulcan mount")

	job := startOpeningJob(t, f, `output = open("output", O_RDWR | O_CREAT); write(output, b"AAAA")`,
		`stat(root + "/output").st_size`, `stat(root + "/output").st_size`, "_exit(0)")
	output, err = newReplaceCommand(t, f, f.Mounts[0], "--subdirectory", "absent").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), `subdirectory "absent"`)
	require.Equal(t, "4", runJobStep(job))

	first, second := getFirstMountPID(t, f), reloadMount(t, f)
	require.Equal(t, "Stale file handle", runJobStep(job), "the next reload records the writer again")
	job.resumeProgram()
	waitUntil(t, "the first mount has exited", func() bool { return hasMountExited(first) })
	require.NoError(t, unix.Kill(second, syscall.SIGINT))
	waitUntil(t, "both mounts are detached", func() bool {
		mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(f.Mounts[0]))
		return err == nil && len(mounts) == 0
	})
}
