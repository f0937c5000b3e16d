package posix

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestKilledWorkersWithInheritedLocksTakeBoundedCPUTime(t *testing.T) {
	f := newFixture(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}))
	runShell(t, f.a, `python3 -c "$1"`, `
import fcntl, os, signal
for index in range(54):
    fcntl.flock(os.open(str(index), os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
workers = [os.fork() or signal.pause() for _ in range(18)]
for worker in workers:
    os.kill(worker, signal.SIGKILL)
for worker in workers:
    os.waitpid(worker, 0)`)
	require.Less(t, f.readMetric(t, 0, "process_cpu_seconds_total"), 30)
}
