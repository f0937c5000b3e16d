package operations

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// startWithUnfinishedTrialRestore runs a refused restore on meta2, which is then an empty cluster with its own id.
func startWithUnfinishedTrialRestore(t *testing.T) fixture {
	f := startFixture(t, 3)
	backupPath, _ := f.createBackup()
	nodes := f.ListNodes(localcluster.RoleMeta)
	require.NoError(t, f.KillNodes(nodes))
	f.destroyNodes(nodes[2:])
	for _, path := range []string{f.GetAdminConfigPath(), f.GetConfigPath(nodes[2])} {
		f.editConfig(path, func(file *config.File) {
			file.MetaAddresses, file.Meta.ShardCount = []string{nodes[2].Address}, 1
		})
	}
	f.startNodes(nodes[2:])
	require.Contains(t, f.RunCommand("backup", "restore", backupPath).Stderr, "shard")
	f.startNodes(nodes[:2])
	f.setAdminAddress(nodes[0])
	return f
}

func TestUnfinishedTrialRestoreTakesNoStorageNode(t *testing.T) {
	f := startWithUnfinishedTrialRestore(t)
	for range 2 {
		f.restartStorageNodesInTurn()
	}
}

func TestStorageNodeBesideAnUnfinishedTrialRestoreWaitsForPausedMetadataNodes(t *testing.T) {
	f := startWithUnfinishedTrialRestore(t)
	storage := f.getNode("storage0")
	signalNodes := func(signal syscall.Signal) {
		for _, node := range f.ListNodes(localcluster.RoleMeta)[:2] {
			require.NoError(t, f.SignalNode(node, signal))
		}
	}
	require.NoError(t, f.KillNodes(storage))
	registrationCount := f.countRegistrations(storage[0])
	signalNodes(syscall.SIGSTOP)
	f.startNodes(storage)
	time.Sleep(3 * time.Second)
	signalNodes(syscall.SIGCONT)
	var isRefused bool
	f.waitUntil("the node registers, waits or is refused", func() bool {
		log, err := os.ReadFile(f.GetLogPath(storage[0]))
		require.NoError(t, err)
		isRefused = strings.Contains(string(log), "belongs to cluster")
		return isRefused || strings.Contains(string(log), "serve different restores") ||
			f.countRegistrations(storage[0]) > registrationCount
	})
	require.False(t, isRefused, "the storage node binds to the trial restore and exits")
}
