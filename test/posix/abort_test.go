package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// The mounts trace their requests, which also tests the READ path of that setting.
func TestAbortedMountExitsDespiteABlockedLock(t *testing.T) {
	requireRoot(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 3, MountCount: 2,
		Configure: func(_ localcluster.Node, file *config.File) { file.Mount.TraceRequests = true },
	})
	f := newFixture(t, cluster)
	a, b := f.getPaths("file")
	saveFile(t, a, "content")
	require.Equal(t, "content", loadFile(t, b))
	require.NoError(t, unix.Flock(int(openFile(t, a, os.O_RDONLY).Fd()), unix.LOCK_EX))
	waiter, lockResult := openFile(t, b, os.O_RDONLY), make(chan error)
	connectionDirectory := mountConnectionDirectory(t, f.b)
	const metric = `vulcan_client_metadata_call_seconds_count{kind="mutation"}`
	initialCount := f.readMetric(t, 1, metric)
	go func() { lockResult <- unix.Flock(int(waiter.Fd()), unix.LOCK_EX) }()
	waitUntil(t, "the lock was refused once", func() bool { return f.readMetric(t, 1, metric) > initialCount })

	require.NoError(t, os.WriteFile(connectionDirectory+"/abort", []byte("1"), 0))
	require.ErrorIs(t, <-lockResult, unix.ECONNABORTED)
	waitUntil(t, "the mount has exited", func() bool {
		pid, err := cluster.GetPID(f.getMountNode(1))
		return err == nil && pid == 0
	})
}
