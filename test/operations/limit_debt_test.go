package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestShortCommandsObeyTheCapOnBytes(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 1})
	source := filepath.Join(t.TempDir(), "source")
	require.NoError(t, os.WriteFile(source, make([]byte, 1<<20), 0o644))
	cluster.RequireCommand("limit", "set", "--user", fmt.Sprint(os.Geteuid()), "--bytes", "256KiB")
	for _, arguments := range [][]string{{"put", source, "/file"}, {"get", "/file", source + ".copy"}} {
		startTime := time.Now()
		cluster.RequireCommand(arguments...)
		require.Greater(t, time.Since(startTime), 3*time.Second, arguments)
	}
}

func TestCapOnBytesDoesNotDelayTheExitOfAKilledMapper(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 1})
	const size = 32 << 20 // At the cap, its writeback would take 512 s.
	job := exec.Command("python3", "-c", `import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(file, int(sys.argv[2]))
mapping = mmap.mmap(file, 0)
mapping[:] = b"a" * len(mapping)
print(flush=True)
sys.stdin.readline()
mapping[:] = b"b" * len(mapping)
os.kill(os.getpid(), 9)`, filepath.Join(cluster.Mounts[0], "mapped"), fmt.Sprint(size))
	input, err := job.StdinPipe()
	require.NoError(t, err)
	output, err := job.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, job.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	uid := fmt.Sprint(os.Geteuid())
	cluster.RequireCommand("limit", "set", "--user", uid, "--bytes", "64KiB")
	require.Eventually(t, func() bool {
		startTime := time.Now()
		for range 2 {
			if os.WriteFile(filepath.Join(cluster.Mounts[0], "probe"), make([]byte, 128<<10), 0o644) != nil {
				return false
			}
		}
		return time.Since(startTime) > time.Second
	}, time.Minute, time.Millisecond, "the cap does not delay writes")
	require.NoError(t, input.Close())
	exited := make(chan error, 1)
	go func() { exited <- job.Wait() }()
	time.Sleep(3 * time.Second)
	knownbug.ExpectFailure(t, "history-3", len(exited) == 0, "a killed process waits for the cap")
	cluster.RequireCommand("limit", "remove", "--user", uid)
	require.ErrorContains(t, <-exited, syscall.SIGKILL.String())
}
