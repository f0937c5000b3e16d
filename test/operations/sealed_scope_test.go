package operations

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScopeLimitsSealsAndTheirManifests(t *testing.T) {
	f, auditPath := startAuditedFixture(t)
	ctx, files := t.Context(), f.Connect(t)
	for _, directory := range []string{"/own/run", "/own/tool", "/other/tool"} {
		require.NoError(t, files.MkdirAll(ctx, directory, 0o755))
		require.NoError(t, files.WriteFile(ctx, directory+"/file", []byte(directory), 0o644))
	}
	f.RequireCommand("quota", "set", "/own", "--bytes", "1GiB")
	f.RequireCommand("quota", "set", "/other/tool", "--bytes", "1GiB")
	_, err := files.Seal(ctx, "/other")
	require.ErrorIs(t, err, syscall.EXDEV)
	f.RequireCommand("seal", "/own/tool")
	f.RequireCommand("seal", "/other/tool")
	f.waitUntilFileContains(auditPath, `"operation":"seal"`)

	scoped := f.connectWithScope("laptop", "--project", "/own")
	require.ErrorIs(t, scoped.Unseal(ctx, "/other/tool"), syscall.EACCES)
	_, err = scoped.Seal(ctx, "/own/run")
	require.NoError(t, err)
	require.ErrorIs(t, files.WriteFile(ctx, "/own/run/file", nil, 0o644), syscall.EPERM)

	f.remountWithScope("workstation", "--project", "/own")
	for _, directory := range []string{"/own/run", "/own/tool"} {
		contents, err := os.ReadFile(f.Mounts[0] + directory + "/file")
		require.NoError(t, err)
		require.Equal(t, directory, string(contents))
	}
	_, err = os.ReadFile(f.Mounts[0] + "/other/tool/file")
	require.ErrorIs(t, err, syscall.EACCES)
	_, err = os.ReadDir(f.Mounts[0] + "/other/tool")
	require.ErrorIs(t, err, syscall.EACCES)
}
