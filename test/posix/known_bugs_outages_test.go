package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const outageClientTimeout = 3 * time.Second

func TestKnownBugsOfOutages(t *testing.T) {
	runCases(t, testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 3, MountCount: 2,
		Configure: func(node localcluster.Node, file *config.File) {
			if node.Name == "mount0" {
				file.Client.Timeout.Duration = outageClientTimeout
			}
		},
	}), testTruncationOfALogEndsWithinTheTimeout, testStatfsBelowTheMountPointSucceedsInAnOutage)
}

func testTruncationOfALogEndsWithinTheTimeout(t *testing.T, f fixture) {
	a, _ := f.getPaths("log")
	saveFile(t, a, "previous")
	resumeStorage := f.pauseStorageNodes(t)
	writer := startAppender(t, a)
	result := startCall(func() error { return os.Truncate(a, 1) })
	time.Sleep(2 * outageClientTimeout)
	isBlocked := len(result) == 0
	resumeStorage()
	if err := <-result; err != nil {
		require.ErrorIs(t, err, unix.EIO)
	}
	writer.beginClose(t)
	require.NoError(t, writer.Wait())
	knownbug.ExpectFailure(t, "appends-7", isBlocked, "truncate waits for twice client.timeout")
}

func testStatfsBelowTheMountPointSucceedsInAnOutage(t *testing.T, f fixture) {
	statFileSystem(t, f.a)
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
	defer f.StartStoppedNodes()
	var err error
	// A lease answers the lookup until it expires.
	for deadline := time.Now().Add(waitTimeout); err == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		err = unix.Statfs(f.a, new(unix.Statfs_t))
	}
	statFileSystem(t, f.Mounts[0])
	expectOutcome(t, "df-below-mount-point", "success", "EIO", formatError(err))
}
