package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestSaveIsRefusedByLostMetadataWithALostStorageNode(t *testing.T) {
	f := startFixture(t, 3)
	writeFiles(t, f.Connect(t), "/data", 1)
	backupPath, _ := f.createBackup()
	require.NoError(t, f.KillNodes(f.Nodes))
	f.restoreOnLastNode(backupPath)
	f.RequireCommand("rm", "/data/0")
	require.NoError(t, f.KillNodes(f.Nodes))

	// No running node has learned of the restore.
	lost := f.ListNodes(localcluster.RoleMeta)[:2]
	f.startNodes(slices.Concat(lost, f.ListNodes(localcluster.RoleStorage)))
	f.setAdminAddress(lost[0])
	result := f.RunCommand("put", "--command", "printf saved", "/data/new")
	knownbug.ExpectFailure(t, "runbooks-4", result.ExitCode == 0, "a client saves into the replaced tree")
	require.Equal(t, "/data/0\n/data/new\n", f.RequireCommand("ls", "/data"))
}
