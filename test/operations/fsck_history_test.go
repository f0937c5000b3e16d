package operations

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/tools/fsck"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestFsckFindsLostBlocksOfHistory(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/data", 2)
	require.NoError(t, errors.Join(
		files.WriteFile(t.Context(), "/data/0", nil, 0o644), files.Remove(t.Context(), "/data/1"), files.Close()))
	require.EqualValues(t, 2, decodeOutput[fsck.Report](t, f.RequireCommand("fsck", "--json")).BlockCount)

	f.destroyNodes(f.ListNodes(localcluster.RoleStorage))
	f.StartStoppedNodes()
	result := f.RunCommand("fsck", "--json")
	require.Equal(t, exitUnhealthy, result.ExitCode)
	problems := decodeOutput[fsck.Report](t, result.Stdout).Problems
	require.Len(t, problems, 2)
	require.Contains(t, []string{problems[0].Path, problems[1].Path}, "/data/0")
	for _, problem := range problems {
		require.Equal(t, fsck.KindLost, problem.Kind)
		require.True(t, problem.IsHistory)
	}
	f.collectGarbage("--retention", "0s")
	f.RequireCommand("fsck")
}
