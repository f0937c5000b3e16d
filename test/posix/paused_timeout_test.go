package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// The paused metadata node keeps the open in flight from before the mount's pause until after it.
func TestPauseOfAMountDoesNotCountAgainstItsTimeout(t *testing.T) {
	const timeout = 20 * time.Second
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 3, MountCount: 2,
		Configure: func(_ localcluster.Node, file *config.File) { file.Client.Timeout.Duration = timeout },
	}))
	saveFile(t, f.b+"/file", "saved")
	metaNode := f.ListNodes(localcluster.RoleMeta)[0]
	require.NoError(t, f.SignalNode(metaNode, unix.SIGSTOP))
	result := make(chan error, 1)
	go func() {
		_, err := os.ReadFile(f.a + "/file")
		result <- err
	}()
	waitUntilBlockedInMount(t, os.Getpid())
	time.Sleep(time.Second) // A part of the timeout passes before the pause, and a part after it.
	runWhilePaused(t, f, 0, func() { time.Sleep(timeout) })
	time.Sleep(time.Second)
	require.NoError(t, f.SignalNode(metaNode, unix.SIGCONT))
	require.NoError(t, <-result)
}
