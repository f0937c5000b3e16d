package operations

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// The kernel's directories have inode numbers that the restored cluster gives to other directories.
func TestReloadIsRefusedAfterARestore(t *testing.T) {
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1}), t}
	backupPath, _ := f.createBackup()
	require.NoError(t, os.Mkdir(f.Mounts[0]+"/lost", 0o755))
	allNodes := f.Nodes
	// The mount keeps running.
	f.Nodes = append(f.ListNodes(localcluster.RoleMeta), f.ListNodes(localcluster.RoleStorage)...)
	defer func() { f.Nodes = allNodes }()
	f.restoreBackup(backupPath)

	result := f.RunCommand("mount", "--replace", "--background", f.Mounts[0])
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "the time of the last backup restore would change")
}
