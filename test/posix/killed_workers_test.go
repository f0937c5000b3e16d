package posix

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// killWorkersWithLocks kills workerCount processes that have inherited flocks on the files 0 to fileCount-1.
func killWorkersWithLocks(t *testing.T, f fixture, workerCount, fileCount int) {
	runShell(t, f.a, `python3 -c "$@"`, `
import fcntl, os, signal, sys
for index in range(int(sys.argv[2])):
    fcntl.flock(os.open(str(index), os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
workers = [os.fork() or signal.pause() for _ in range(int(sys.argv[1]))]
for worker in workers:
    os.kill(worker, signal.SIGKILL)
for worker in workers:
    os.waitpid(worker, 0)`, strconv.Itoa(workerCount), strconv.Itoa(fileCount))
}

func TestKilledWorkersWithInheritedLocksTakeBoundedCPUTime(t *testing.T) {
	f := newFixture(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}))
	killWorkersWithLocks(t, f, 18, 54)
	require.Less(t, f.readMetric(t, 0, "process_cpu_seconds_total"), 30)
}

// The duration of a listing of /dev/shm depends on the machine's other programs, so this test counts the listings.
func TestKilledWorkersDoNotListTheHolderRecordsForEachFile(t *testing.T) {
	const workerCount, fileCount = 16, 16
	f, tracePath := startRestartFixture(t, nil), t.TempDir()+"/trace"
	prefixMountCommands(t, f.Cluster,
		"strace", "-D", "-f", "--seccomp-bpf", "-e", "trace=openat", "-P", "/dev/shm", "-o", tracePath)
	startSuccessor(t, f, unix.SIGTERM)
	killWorkersWithLocks(t, f, workerCount, fileCount)
	// A lock ends after the listings for its descriptors.
	for index := range fileCount {
		file := openFile(t, f.b+"/"+strconv.Itoa(index), os.O_RDWR)
		waitUntil(t, "the lock has ended", func() bool { return tryFlock(file, unix.LOCK_EX) == nil })
	}
	listingCount := strings.Count(loadFile(t, tracePath), `"/dev/shm"`)
	require.Positive(t, listingCount)
	require.Less(t, listingCount, workerCount*fileCount)
}
