package operations

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestRevocationSurvivesAnImmediateKillAndRestore(t *testing.T) {
	f := startFixture(t, 3)
	configPath := f.joinClient("stolen")
	backupPath, _ := f.createBackup()
	f.RequireCommand("certificate", "revoke", "stolen", "--yes")
	require.NoError(t, f.KillNodes(f.Nodes))
	f.restoreBackup(backupPath)
	f.waitUntil("the client is refused", func() bool {
		return strings.Contains(f.RunCommand("ls", "/", "--config", configPath).Stderr, "is revoked")
	})
}

func TestMetadataNodeThatIsRemovedBeforeItsFirstReplicaStaysRemoved(t *testing.T) {
	f := startFixture(t, 3)
	added, err := f.Grow(localcluster.Spec{Meta: localcluster.Tier{Count: 4}, Storage: localcluster.Tier{Count: 3}})
	require.NoError(t, err)
	f.startNodes(added)
	name := added[0].Name
	f.waitUntil("the node is drained", func() bool {
		return f.RunCommand("node", "drain", name, "--wait").ExitCode == 0
	})
	f.RequireCommand("node", "remove", name)
	isRefused := func() bool {
		require.NotContains(t, f.listNodes(), name)
		log, err := os.ReadFile(f.GetLogPath(added[0]))
		return err == nil && strings.Contains(string(log), "was removed")
	}
	f.waitUntil("the node's heartbeat is refused", isRefused)
	require.NoError(t, f.KillNodes(added))
	require.NoError(t, os.Truncate(f.GetLogPath(added[0]), 0))
	f.startNodes(added)
	f.waitUntil("its heartbeat is refused after a restart", isRefused)
}

func TestRevocationSurvivesTheLossOfTheControlLeader(t *testing.T) {
	f := startSmallFixture(t)
	configPath := f.joinClient("stolen")
	backupPath, _ := f.createBackup()
	storageNodes := f.ListNodes(localcluster.RoleStorage)
	require.NoError(t, f.KillNodes(storageNodes))
	result := f.RunCommand("certificate", "revoke", "stolen", "--yes")
	require.Equal(t, 1, result.ExitCode, "%+v", result)
	require.Contains(t, result.Stderr, "is revoked, but only 1 of 2 required servers have stored that")
	require.Contains(t, f.RunCommand("ls", "/", "--config", configPath).Stderr, "is revoked")

	f.startNodes(storageNodes[:1])
	f.waitUntil("the revocation succeeds", func() bool {
		return f.RunCommand("certificate", "revoke", "stolen", "--yes").ExitCode == 0
	})
	require.NoError(t, f.KillNodes(f.Nodes))
	require.NoError(t, os.Remove(f.getRevocationsPath("meta0")))
	f.restoreBackup(backupPath)
	f.requireHealthy()
	require.Contains(t, f.RunCommand("ls", "/", "--config", configPath).Stderr, "is revoked")
}
