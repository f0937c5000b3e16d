package posix

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func startClusterWithShortSessions(t *testing.T) fixture {
	return newFixture(t, testcluster.Start(t, testcluster.Options{
		StorageCount: 3, MountCount: 2,
		Configure: func(_ localcluster.Node, file *config.File) { file.Meta.SessionTimeout.Duration = 4 * time.Second },
	}))
}

// startRecordProgram runs firstPart with name open as descriptor. The program then waits before secondPart.
func startRecordProgram(t *testing.T, directory, name, firstPart, secondPart string) *steppedProgram {
	program := startSteppedProgram(t, directory, `
descriptor = os.open(sys.argv[1], os.O_RDWR)
def set_lock(operation, offset):
    fcntl.lockf(descriptor, operation, 1, offset)
exec(sys.argv[2])
send_line("ready")
wait_for_resume()
try:
    exec(sys.argv[3])
    os.close(descriptor)
    send_line("saved")
except OSError as error:
    send_line(error.strerror)
`, name, firstPart, secondPart)
	program.requireLine("ready")
	return program
}

func TestLostLockAffectsOnlyItsHolder(t *testing.T) {
	f := startClusterWithShortSessions(t)
	saveFile(t, f.b+"/released", "00")
	released := startRecordProgram(t, f.a, "released",
		`[set_lock(operation, offset) for operation in (fcntl.LOCK_EX, fcntl.LOCK_UN) for offset in (0, 1)]`,
		`os.write(descriptor, b"2"); os.mkdir("output")`)
	bystanders, holders := make(map[string]*steppedProgram), make(map[string]*steppedProgram)
	for _, name := range []string{"after the holder's failure", "before the holder's failure"} {
		saveFile(t, f.b+"/"+name, "00")
		bystanders[name] = startRecordProgram(t, f.a, name, `set_lock(fcntl.LOCK_SH, 1); set_lock(fcntl.LOCK_UN, 1)`,
			`fcntl.lockf(descriptor, fcntl.LOCK_EX); send_line(os.read(descriptor, 1)); os.write(descriptor, b"2")`)
		holders[name] = startRecordProgram(t, f.a, name,
			`set_lock(fcntl.LOCK_EX, 0); os.write(descriptor, b"X")`, `os.fsync(descriptor)`)
	}
	saveFile(t, f.b+"/lock.mdb", "\xde\xc0\xef\xbe")
	startRecordProgram(t, f.a, "lock.mdb", `set_lock(fcntl.LOCK_SH, 0)`, "")
	for _, content := range []string{"first", "second"} {
		saveFile(t, f.b+"/data", content)
	}
	restore := fmt.Sprintf(`send_line(subprocess.run([%q, "restore", "--revision", "%d.1", "data"], env={}, stdout=2)`+
		`.returncode == 0)`, f.Executable, statPath(t, f.b+"/data").Ino)
	restorer := startSteppedProgram(t, f.a, `
fcntl.flock(os.open("data.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
while os.read(0, 1):
    `+restore)
	require.Equal(t, "True", runJobStep(restorer))
	runWhilePaused(t, f, 0, func() {
		for name := range holders {
			saveLockedRecord(t, openFile(t, f.b+"/"+name, os.O_RDWR), "11", 0)
		}
	})
	saveFile(t, f.a+"/new session", "")

	t.Run("a process has released each of its locks", func(t *testing.T) {
		released.resumeProgram()
		require.Equal(t, "saved", released.readLine())
		require.Equal(t, "20", loadFile(t, f.b+"/released"))
	})
	t.Run("a database has a user from before the expiry", func(t *testing.T) {
		lock := openFile(t, f.a+"/lock.mdb", os.O_RDWR)
		require.ErrorIs(t, setRangeLock(lock, unix.F_SETLK, unix.F_RDLCK, 0, 1), unix.ENOLCK)
	})
	t.Run("a holder runs a command through its mount", func(t *testing.T) {
		saveFile(t, f.b+"/data", "next holder")
		require.Equal(t, "False", runJobStep(restorer))
		require.Equal(t, "next holder", loadFile(t, f.b+"/data"))
	})
	for name, holder := range holders {
		t.Run("a bystander locks "+name, func(t *testing.T) {
			resumeHolder := sync.OnceValue(func() string {
				holder.resumeProgram()
				return holder.readLine()
			})
			if strings.HasPrefix(name, "after") {
				resumeHolder()
			}
			bystanders[name].resumeProgram()
			require.Equal(t, "b'1'", bystanders[name].readLine())
			require.Equal(t, "saved", bystanders[name].readLine())
			require.Equal(t, "Input/output error", resumeHolder())
			require.Equal(t, "12", loadFile(t, f.b+"/"+name))
		})
	}
}

func TestKillEndsALockCallDuringAnOutage(t *testing.T) {
	f := newFixture(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}))
	callers := make(map[string]*steppedProgram)
	for _, call := range []string{"flock", "lockf"} {
		saveFile(t, f.a+"/"+call, "")
		callers[call] = startRecordProgram(t, f.a, call, "", "fcntl."+call+"(descriptor, fcntl.LOCK_EX)")
	}
	signalMetaNodes := func(signal syscall.Signal) {
		for _, node := range f.ListNodes(localcluster.RoleMeta) {
			require.NoError(t, f.SignalNode(node, signal))
		}
	}
	signalMetaNodes(syscall.SIGSTOP)
	defer signalMetaNodes(syscall.SIGCONT)
	for call, number := range map[string]int{"flock": unix.SYS_FLOCK, "lockf": unix.SYS_FCNTL} {
		process := callers[call].command.Process
		callers[call].resumeProgram()
		waitUntil(t, call+" is blocked", func() bool {
			return strings.HasPrefix(loadFile(t, fmt.Sprintf("/proc/%d/syscall", process.Pid)), fmt.Sprint(number, " "))
		})
		callers[call].requireNoLine()
		require.NoError(t, process.Kill())
		require.Eventually(t, func() bool {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Pid))
			return strings.Contains(string(status), "(zombie)")
		}, waitTimeout/2, pollInterval, "the caller of %s has not exited", call)
	}
	signalMetaNodes(syscall.SIGCONT)
	waitUntil(t, "the killed callers have no lock", func() bool {
		first, second := openFile(t, f.a+"/flock", os.O_RDWR), openFile(t, f.a+"/lockf", os.O_RDWR)
		return errors.Join(tryFlock(first, unix.LOCK_EX), setRangeLock(second, unix.F_SETLK, unix.F_WRLCK, 0, 0),
			first.Close(), second.Close()) == nil
	})
}
