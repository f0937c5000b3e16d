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

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/handover"
	"github.com/vulcan-fs/vulcan/internal/fsclient/mountcall"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func newReplaceCommand(t *testing.T, f fixture, path string, flags ...string) *exec.Cmd {
	arguments := append([]string{"mount", "--replace", "--config", f.GetAdminConfigPath(), path}, flags...)
	return exec.Command(testcluster.BuildExecutable(t), arguments...)
}

// reloadMount replaces the first mount as the systemd unit does, and returns the process id of the successor.
func reloadMount(t *testing.T, f fixture, flags ...string) (pid int) {
	socketPath := filepath.Join(t.TempDir(), "notify")
	socket, err := net.ListenPacket("unixgram", socketPath)
	require.NoError(t, err)
	defer socket.Close()
	command := newReplaceCommand(t, f, f.Mounts[0], append(flags, "--background")...)
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+socketPath)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	message := make([]byte, 100)
	length, _, err := socket.ReadFrom(message)
	require.NoError(t, err)
	_, err = fmt.Sscanf(string(message[:length]), "READY=1\nMAINPID=%d", &pid)
	require.NoError(t, err)
	process, err := os.FindProcess(pid) // Its pidfd cannot name another process after pid is reused.
	require.NoError(t, err)
	t.Cleanup(func() {
		if process.Signal(unix.SIGINT) == nil { // It may have been replaced.
			waitUntil(t, "the successor has exited", func() bool { return hasMountExited(pid) })
		}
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

// reloadStep is a Python expression for a job, and its expected result.
type reloadStep struct{ expression, expected string }

// runJobAcrossReload runs setup in a job, calls reload, and then checks steps. The job has exited afterwards.
func runJobAcrossReload(t *testing.T, f fixture, setup string, reload func(), steps ...reloadStep) {
	var expressions []string
	for _, step := range steps {
		expressions = append(expressions, step.expression)
	}
	job := startOpeningJob(t, f, setup, append(expressions, "_exit(0)")...)
	reload()
	for _, step := range steps {
		assert.Equal(t, step.expected, runJobStep(job), step.expression)
	}
	job.resumeProgram()
}

func TestJobsContinueThroughReloads(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	first := getFirstMountPID(t, f)
	require.NoError(t, os.Mkdir(f.a+"/task", 0o755))
	saveFile(t, f.a+"/input", "reads")
	runJobAcrossReload(t, f, `
chdir("task")
output = open("output", O_RDWR | O_CREAT)
write(output, b"AAAA")
log = open("log", O_WRONLY | O_APPEND | O_CREAT)
write(log, b"first ")
fsync(log)
fcntl.flock(open("lock", O_RDWR | O_CREAT), fcntl.LOCK_EX)
listing = scandir(".")
names = [next(listing).name]
mkfifo("../pipe")
pipe = open("../pipe", O_RDWR)`, func() {
		second := reloadMount(t, f)
		reloadMount(t, f)
		waitUntil(t, "the unused second mount has exited", func() bool { return hasMountExited(second) })
		for _, path := range []string{f.a, f.b} {
			lock := openFile(t, path+"/task/lock", os.O_RDWR)
			require.ErrorIs(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
			require.NoError(t, lock.Close())
		}
	},
		reloadStep{`getcwd() == path.realpath(root) + "/task"`, "True"},
		reloadStep{`sorted(names + [entry.name for entry in listing])`, "['lock', 'log', 'output']"},
		reloadStep{`write(output, b"BBBB")`, "4"},
		reloadStep{`subprocess.call(["sh", "-c", "cat ../input $0/input > ../copy", root])`, "0"},
		reloadStep{`rename("../copy", root + "/task/result")`, "None"},
		reloadStep{`stat(root + "/task/output").st_size`, "8"},
		reloadStep{`path.samestat(fstat(output), stat(root + "/task/output"))`, "True"},
		reloadStep{`mkdir(root + "/published") or link("output", root + "/published/link")`, "None"},
		reloadStep{`rename("output", root + "/output")`, "None"},
		reloadStep{`write(output, b"CC")`, "2"},
		reloadStep{`read(open(root + "/published/link", O_RDONLY), 20).decode()`, "AAAABBBBCC"},
		reloadStep{`copy_file_range(output, open("../part", O_WRONLY | O_CREAT), 4, 2)`, "4"},
		reloadStep{`write(open(root + "/task/log", O_WRONLY | O_APPEND), b"second")`, "6"},
		reloadStep{`write(open(root + "/pipe", O_WRONLY | O_NONBLOCK), b"x") and read(pipe, 1).decode()`, "x"},
		reloadStep{`close(output)`, "None"},
	)
	waitUntil(t, "the first mount has exited", func() bool { return hasMountExited(first) })
	for name, expected := range map[string]string{
		"task/result": "readsreads", "task/log": "first second", "output": "AAAABBBBCC", "part": "AABB",
	} {
		assert.Equal(t, expected, loadFile(t, f.a+"/"+name))
		assert.Equal(t, expected, loadFile(t, f.b+"/"+name))
	}
}

func TestDatabasesContinueThroughAReload(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	var steps []reloadStep
	for _, name := range []string{"journal", "wal", "dotfile"} {
		steps = append(steps,
			reloadStep{fmt.Sprintf(`insert(connect(%[1]q)), insert(%[1]s), insert(connect(%[1]q))`, name), "(2, 3, 4)"})
	}
	runJobAcrossReload(t, f, `
import sqlite3
def connect(name):
    vfs = "unix-dotfile" if name == "dotfile" else "unix"
    connection = sqlite3.connect(f"file:{root}/{name}/db?vfs={vfs}", uri=True, isolation_level=None)
    connection.execute("pragma synchronous=off")
    return connection
def insert(connection):
    connection.execute("insert into rows values (1)")
    return connection.execute("select count(*) from rows").fetchall()[0][0]
for name in "journal", "wal", "dotfile":
    mkdir(name)
    connection = globals()[name] = connect(name)
    connection.executescript("create table rows (value); insert into rows values (1)")
wal.execute("pragma journal_mode=wal")`, func() { reloadMount(t, f) }, steps...)
}

func TestReloadKeepsASealedTreeCurrent(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	require.NoError(t, os.MkdirAll(f.a+"/tree/lib", 0o755))
	saveFile(t, f.a+"/tree/lib/old", "old")
	runVulcan := func(command string) {
		output, err := exec.Command(testcluster.BuildExecutable(t), command, f.b+"/tree").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runVulcan("seal")
	defer openFile(t, f.a+"/tree/lib/old", os.O_RDONLY).Close()
	reloadMount(t, f)
	require.Equal(t, "old", loadFile(t, f.a+"/tree/lib/old"))
	require.NoFileExists(t, f.a+"/tree/lib/new")
	runVulcan("unseal")
	require.NoError(t, os.Rename(f.b+"/tree/lib/old", f.b+"/tree/lib/new"))
	require.NoFileExists(t, f.a+"/tree/lib/old")
	require.Equal(t, "old", loadFile(t, f.a+"/tree/lib/new"))
}

func TestRenamesContinueThroughReloads(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var renamers errgroup.Group
	for index := range 4 {
		directory := fmt.Sprint(f.a, "/", index, strings.Repeat("/level", 40)) // Most of a call is then its two walks.
		require.NoError(t, os.MkdirAll(directory, 0o755))
		saveFile(t, directory+"/a", "content")
		source, destination := directory+"/a", directory+"/b"
		if index%2 == 1 {
			opened := openFile(t, directory, unix.O_PATH)
			defer opened.Close()
			destination = fmt.Sprint("/proc/self/fd/", opened.Fd(), "/b")
		}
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

func TestReplacedMountWaitsOnlyForItsFiles(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	first := getFirstMountPID(t, f)
	require.NoError(t, os.MkdirAll(f.a+"/task/inner", 0o755))
	saveFile(t, f.a+"/reference", "bases")
	saveFile(t, f.a+"/referenced", "bytes")
	earlyReader, reference := openFile(t, f.a+"/reference", os.O_RDONLY), openFile(t, f.a+"/referenced", unix.O_PATH)
	directory := openFile(t, f.a+"/task", unix.O_PATH)
	defer directory.Close()
	volume := t.TempDir()
	require.NoError(t, unix.Mount(f.a+"/task", volume, "", unix.MS_BIND, ""))
	defer func() { _ = unix.Unmount(volume, unix.MNT_DETACH) }()
	job := startOpeningJob(t, f, `chdir("task/inner")`,
		`listdir(".."), path.basename(getcwd())`, `mkdir("../created")`, "_exit(0)")
	reloadMount(t, f)

	waitForRemainingUser(t, f, "an open file")
	lateReader := openFile(t, f.a+"/reference", os.O_RDONLY)
	require.NoError(t, earlyReader.Close())
	waitUntil(t, "a file that is always open has moved to the successor", func() bool {
		nextReader := openFile(t, f.a+"/reference", os.O_RDONLY)
		require.NoError(t, lateReader.Close())
		lateReader = nextReader
		return strings.Contains(loadFile(t, f.GetLogPath(f.getMountNode(0))), `"user":"a reference`)
	})
	defer lateReader.Close()
	require.Equal(t, "bytes", loadFile(t, fmt.Sprint("/proc/self/fd/", reference.Fd())))
	require.NoError(t, reference.Close())
	waitUntil(t, "the first mount has exited", func() bool { return hasMountExited(first) })

	require.NoError(t, os.Mkdir(f.b+"/task/other", 0o755))
	require.NoError(t, os.Rename(f.b+"/task/inner", f.b+"/task/other/moved"))
	require.Equal(t, "(['moved'], 'moved')", runJobStep(job))
	require.Equal(t, "None", runJobStep(job))
	job.resumeProgram()
	saveFile(t, volume+"/other/created/file", "through the volume")
	directoryPath := fmt.Sprint("/proc/self/fd/", directory.Fd())
	require.Equal(t, "through the volume", loadFile(t, directoryPath+"/other/created/file"))
}

func TestReloadKeepsNestedMounts(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	nested, covered, replacement := f.a+"/nested", f.a+"/covered", filepath.Join(t.TempDir(), "replacement")
	require.NoError(t, os.Mkdir(nested, 0o755))
	require.NoError(t, unix.Mount("tmpfs", nested, "tmpfs", 0, ""))
	defer func() { assert.NoError(t, unix.Unmount(nested, 0)) }()
	saveFile(t, nested+"/scratch", "local")
	saveFile(t, covered, "beneath")
	saveFile(t, replacement, "on top")
	require.NoError(t, unix.Mount(replacement, covered, "", unix.MS_BIND, ""))
	defer func() { assert.NoError(t, unix.Unmount(covered, 0)) }()
	reloadMount(t, f)
	require.Equal(t, "local", loadFile(t, nested+"/scratch"))
	require.Equal(t, "on top", loadFile(t, covered))
}

func TestLockWaitContinuesThroughAReload(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	holder := openFile(t, f.b+"/lock", os.O_RDWR|os.O_CREATE)
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	var waiters [2]*exec.Cmd
	for index := range waiters {
		waiters[index] = exec.Command("flock", f.a+"/lock", "true")
		require.NoError(t, waiters[index].Start())
		waitUntil(t, "flock waits", func() bool {
			call := loadFile(t, fmt.Sprintf("/proc/%d/syscall", waiters[index].Process.Pid))
			return strings.HasPrefix(call, fmt.Sprint(unix.SYS_FLOCK, " "))
		})
	}
	reloadMount(t, f)
	require.NoError(t, waiters[0].Process.Signal(unix.SIGTERM))
	require.ErrorContains(t, waiters[0].Wait(), "terminated")
	require.NoError(t, holder.Close())
	require.NoError(t, waiters[1].Wait())
}

func TestFailedReloadLeavesTheMountRunning(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	output, err := newReplaceCommand(t, f, t.TempDir()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "it has no Vulcan mount")

	job := startOpeningJob(t, f, `output = open("output", O_RDWR | O_CREAT); write(output, b"AAAA")`,
		`stat(root + "/output").st_size`, `stat(root + "/output").st_size`, `write(output, b"BB")`, "_exit(0)")
	for flag, expected := range map[string]string{
		"--subdirectory=absent": `subdirectory "absent"`, "--read-only": "the mount flags would change",
	} {
		output, err = newReplaceCommand(t, f, f.Mounts[0], flag).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
	var status unix.Stat_t
	require.NoError(t, unix.Stat(f.a, &status))
	takeover, err := handover.BeginTakeover(status.Dev)
	require.NoError(t, err)
	require.NoError(t, unix.Close(takeover.Device))
	_, err = takeover.Pause()
	require.NoError(t, err)
	takeover.Close()
	require.Equal(t, "4", runJobStep(job), "the successor has exited during the pause")

	first, second := getFirstMountPID(t, f), reloadMount(t, f)
	require.Equal(t, "4", runJobStep(job))
	require.NoError(t, unix.Kill(second, syscall.SIGINT))
	waitUntil(t, "the mount is detached", func() bool {
		mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(f.Mounts[0]))
		return err == nil && len(mounts) == 0
	})
	require.Equal(t, "2", runJobStep(job), "a stopping successor serves the files of its predecessor")
	job.resumeProgram()
	waitUntil(t, "both processes have exited", func() bool { return hasMountExited(first) && hasMountExited(second) })
	require.Equal(t, "AAAABB", loadFile(t, f.b+"/output"))
}

func TestChosenIDsAndNamesDoNotCrashAReloadedMount(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	var status unix.Stat_t
	require.NoError(t, unix.Stat(f.a, &status))
	takeover, err := handover.BeginTakeover(status.Dev)
	require.NoError(t, err)
	require.NoError(t, unix.Close(takeover.Device))
	takeover.Close()
	first, output := takeover.Processes[0], openFile(t, f.a+"/output", os.O_WRONLY|os.O_CREATE)
	writeString(t, output, "unsaved")
	reloadMount(t, f)

	directory, id := f.a+"/late", fmt.Sprint(first.FirstID+1)
	require.NoError(t, os.Mkdir(directory, 0o755))
	require.ErrorIs(t, unix.Setxattr(directory, mountcall.WritableXattr, []byte(id), 0), unix.EINVAL)
	require.NoError(t, unix.Setxattr(directory, "user.note", []byte(mountcall.WritableXattr+"\x00"+id), 0))
	require.ErrorIs(t, unix.Access(directory+"/"+first.AliasPrefix+"1", unix.F_OK), unix.ENOENT)
	require.NoError(t, output.Close())
	require.Equal(t, "unsaved", loadFile(t, f.b+"/output"))
}

func TestReloadKeepsRootSquash(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	require.NoError(t, os.Mkdir(f.b+"/private", 0o700))
	f.Mounts = []string{t.TempDir()}
	mount := exec.Command(f.Executable, "mount", "--root-squash", "--config", f.GetAdminConfigPath(), f.Mounts[0])
	require.NoError(t, mount.Start())
	t.Cleanup(func() {
		_ = mount.Process.Signal(unix.SIGINT) // It may have been replaced.
		assert.NoError(t, mount.Wait())
	})
	waitUntil(t, "the mount can be replaced", func() bool {
		var status unix.Stat_t
		require.NoError(t, unix.Stat(f.Mounts[0], &status))
		takeover, err := handover.BeginTakeover(status.Dev)
		if err == nil {
			takeover.Close()
			require.NoError(t, unix.Close(takeover.Device))
		}
		return err == nil
	})
	reloadMount(t, f, "--root-squash")
	output, err := newReplaceCommand(t, f, f.Mounts[0], "--background").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the option RootSquash would change")
	_, err = os.ReadDir(filepath.Join(f.Mounts[0], filepath.Base(f.b), "private"))
	require.ErrorIs(t, err, unix.EACCES)
}

func TestJobOpensFilesAfterAReloadAndAStop(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	var second int
	runJobAcrossReload(t, f, `log = open("log", O_WRONLY | O_CREAT)`, func() {
		second = reloadMount(t, f)
		require.NoError(t, unix.Kill(second, unix.SIGINT))
		waitUntil(t, "the mount is detached", func() bool {
			mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(f.Mounts[0]))
			return err == nil && len(mounts) == 0
		})
	},
		reloadStep{`[close(open(f"output{index}", O_WRONLY | O_CREAT)) for index in range(20)].count(None)`, "20"},
		reloadStep{`len(listdir("."))`, "21"},
	)
	waitUntil(t, "the successor has exited", func() bool { return hasMountExited(second) })
}

func TestReloadsDivideTheMemoryLimit(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	waitForProcessCount := func(expected int) {
		waitUntil(t, fmt.Sprint("the first process has one of ", expected, " shares"), func() bool {
			parts := strings.Split(loadFile(t, f.GetLogPath(f.getMountNode(0))), `"process_count":`)
			return strings.HasPrefix(parts[len(parts)-1], fmt.Sprint(expected))
		})
	}
	defer openFile(t, f.a+"/first", os.O_WRONLY|os.O_CREATE).Close()
	reloadMount(t, f)
	second := openFile(t, f.a+"/second", os.O_WRONLY|os.O_CREATE)
	reloadMount(t, f)
	waitForProcessCount(3)
	require.NoError(t, second.Close())
	waitForProcessCount(2)
}
