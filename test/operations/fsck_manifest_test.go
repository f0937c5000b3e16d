package operations

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFsckNamesSealedTreeWithLostManifest(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/sealed", 3)
	require.NoError(t, files.Close())
	f.RequireCommand("seal", "/sealed")
	f.RequireCommand("fsck")
	path, id := f.createBackup()
	f.RequireCommand("unseal", "/sealed")
	f.RequireCommand("backup", "release", id)
	deletedCount := 0
	f.waitUntil("GC has deleted the manifest", func() bool {
		deletedCount += f.collectGarbage()
		return deletedCount == 3
	})
	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()

	result := f.RunCommand("fsck")
	require.Equal(t, exitUnhealthy, result.ExitCode, "%+v", result)
	require.Regexp(t, `lost +/sealed.*in the manifest of the sealed tree`, result.Stdout)
	f.RequireCommand("unseal", "/sealed")
	f.RequireCommand("seal", "/sealed")
	f.requireHealthy()
}
