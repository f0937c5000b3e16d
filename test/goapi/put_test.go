package goapi

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func TestFailedPutLeavesNoEmptyFile(t *testing.T) {
	const limitBytes = 1 << 20
	f, source := newFixture(t), t.TempDir()+"/source"
	f.writeText("project/existing", "")
	require.NoError(t, f.SetQuota(t.Context(), f.getPath("project"), client.QuotaAmount{Bytes: limitBytes}))
	require.NoError(t, os.WriteFile(source, make([]byte, 2*limitBytes), 0o644))
	for _, name := range []string{"project/new", "project/existing"} {
		f.requireFailure("quota", "put", source, f.getPath(name))
	}
	require.ErrorIs(t, getError(f.Stat(t.Context(), f.getPath("project/new"))), fs.ErrNotExist)
	f.requireText("project/existing", "")
}
