package operations

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/fsck"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestSealedTreeWithLostManifestIsReadableAndReported(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 1, Configure: configureNode}), t}
	files, ctx := f.Connect(t), t.Context()
	require.NoError(t, errors.Join(
		files.Mkdir(ctx, "/sealed", 0o755), files.WriteFile(ctx, "/sealed/empty", nil, 0o644), files.Close()))
	f.RequireCommand("seal", "/sealed")
	f.RequireCommand("fsck")

	f.destroyNodes(f.ListNodes(localcluster.RoleStorage))
	f.StartStoppedNodes()
	result := f.RunCommand("fsck", "--json")
	require.Equal(t, exitUnhealthy, result.ExitCode)
	problems := decodeOutput[fsck.Report](t, result.Stdout).Problems
	require.Len(t, problems, 1)
	require.Equal(t, "/sealed", problems[0].Path)
	require.Equal(t, fsck.KindLost, problems[0].Kind)
	require.Contains(t, problems[0].Description, "in the manifest of the sealed tree")
	require.FileExists(t, f.Mounts[0]+"/sealed/empty")
	entries, err := os.ReadDir(f.Mounts[0] + "/sealed")
	require.NoError(t, err)
	require.Len(t, entries, 1)

	f.RequireCommand("unseal", "/sealed")
	f.RequireCommand("seal", "/sealed")
	f.RequireCommand("fsck")
}
