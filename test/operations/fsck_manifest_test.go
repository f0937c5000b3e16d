package operations

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/tools/fsck"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestFsckNamesSealedTreeWithLostManifest(t *testing.T) {
	f := startFixture(t, 3)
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
	f.RequireCommand("unseal", "/sealed")
	f.RequireCommand("seal", "/sealed")
	f.RequireCommand("fsck")
}
