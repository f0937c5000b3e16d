package posix

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestRepeatedOpenThatLeavesTheMountDoesNotAffectTheNextOpen(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f := newFixture(t, testcluster.Start(t, testcluster.Options{MountCount: 2}))
	for round := range 5 {
		a, b := f.getPaths(fmt.Sprint(round))
		require.NoError(t, os.Mkdir(b, 0o755))
		saveFile(t, a+"/matrix", "00")
		var mappings [2][]byte
		for index := range mappings {
			logName := fmt.Sprint("/log", index)
			require.NoError(t, os.Symlink(os.DevNull, b+logName))
			if index > 0 {
				saveFile(t, a+logName, "")
			}
			mappings[index] = mapFile(t, openFile(t, a+"/matrix", os.O_RDWR), 2, unix.PROT_READ|unix.PROT_WRITE)
			mappings[index][index] = '1'
		}
		for _, mapping := range mappings {
			require.Equal(t, "11", string(mapping))
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		}
		require.Equal(t, "11", loadFile(t, b+"/matrix"))
	}
}

func TestCachedEntryDoesNotFailCallsInARenamedWorkingDirectory(t *testing.T) {
	f := startEntryCacheFixture(t)
	a, b := f.getPaths("run")
	require.NoError(t, os.Mkdir(b, 0o755))
	saveFile(t, b+"/input", "input")
	directory := int(openFile(t, a, unix.O_PATH).Fd())
	f.waitUntilPathIsCached(t, 0, a+"/input")
	time.Sleep(300 * time.Millisecond) // The kernel's timeout ends, so realpath gets a grant that it never confirms.
	runShell(t, "/", `realpath "$1"`, a)
	require.NoError(t, os.Rename(b, b+".renamed"))
	for range 20 {
		input, err := unix.Openat(directory, "input", unix.O_RDONLY, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Close(input))
		require.NoError(t, unix.Fstat(directory, new(unix.Stat_t)))
		time.Sleep(100 * time.Millisecond)
	}
}

func TestDelayedLookupReplyLeadsToNoMovedDirectory(t *testing.T) {
	requirePrograms(t, "strace")
	f := startEntryCacheFixture(t)
	parent := int(openFile(t, f.a, unix.O_PATH).Fd())
	mountProcess, err := f.GetPID(f.getMountNode(0))
	require.NoError(t, err)
	// A round proves nothing if strace attaches late or the delayed reply has no grant. The walk then
	// entered the directory before its move, as it can on a local disk.
	for round := range 8 {
		name := fmt.Sprint("run", round)
		a, b := f.getPaths(name)
		require.NoError(t, os.Mkdir(b, 0o755))
		saveFile(t, b+"/result", "archived")
		f.waitUntilPathIsCached(t, 0, a+"/result")
		for range 150 {
			statPath(t, a+"/result")
			time.Sleep(pollInterval)
		}
		// The mount builds each reply, and then waits before it writes it.
		tracer := exec.CommandContext(t.Context(), "strace", "-f", "-o", os.DevNull, "-p", fmt.Sprint(mountProcess),
			"-P", "/dev/fuse", "-e", "trace=write,writev", "-e", "inject=write,writev:delay_enter=100s")
		require.NoError(t, tracer.Start())
		time.Sleep(300 * time.Millisecond)
		var status unix.Stat_t
		results, threads := make(chan error, 1), make(chan int, 1)
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threads <- unix.Gettid()
			results <- unix.Fstatat(parent, name+"/result", &status, 0)
		}()
		callPath := fmt.Sprintf("/proc/self/task/%d/syscall", <-threads)
		require.Eventually(t, func() bool {
			call, _ := os.ReadFile(callPath)
			return len(results) > 0 || strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_NEWFSTATAT, " "))
		}, time.Minute, pollInterval, "the walk must begin before the rename")
		time.Sleep(200 * time.Millisecond)
		require.NoError(t, os.Rename(b, b+".archive"))
		saveFile(t, b+".archive/result", "a size that it never had at its old path")
		require.NoError(t, tracer.Process.Kill())
		require.Error(t, tracer.Wait())
		if err := <-results; err != nil {
			require.ErrorIs(t, err, unix.ENOENT)
			return
		}
	}
	require.Fail(t, "every delayed walk reached the moved directory")
}
