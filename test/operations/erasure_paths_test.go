package operations

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func startErasureFixture(t *testing.T) *erasureFixture {
	base := startFixture(t, 3)
	return newErasureFixture(mirrorFixture{fixture: base, files: base.Connect(t)})
}

func TestEraseLeavesFilesThatNeverHadThePath(t *testing.T) {
	f, ctx := startErasureFixture(t), t.Context()
	require.NoError(t, f.files.Mkdir(ctx, "/incoming", 0o755))
	require.NoError(t, f.files.WriteFile(ctx, "/incoming/moved", []byte("moved"), 0o644))
	require.NoError(t, f.files.Rename(ctx, "/incoming", "/run41"))
	require.NoError(t, f.files.Mkdir(ctx, "/incoming", 0o755))
	for _, path := range []string{"/run41/live", "/run41/deleted", "/incoming/live", "/incoming/deleted"} {
		require.NoError(t, f.files.WriteFile(ctx, path, []byte(path), 0o644))
	}
	f.createSnapshot("/run41", "later")
	require.NoError(t, f.files.Remove(ctx, "/run41/deleted"))

	require.Len(t, f.runErase(0, "/incoming/live", "/incoming/deleted", "--receipt", f.receiptPath).Files, 2)
	_, err := f.files.Restore(ctx, "/run41/deleted", client.RestoreOptions{})
	require.NoError(t, err)
	for _, path := range []string{"/run41/live", "/run41/deleted"} {
		require.Equal(t, path, f.RequireCommand("cat", path))
	}
	f.RequireCommand("snapshot", "delete", "/run41", "later")
	f.erasedPath = "/incoming/moved"
	require.Equal(t, []string{"name /run41/moved"}, f.listHolders())
	f.erasedPath = "/run41/live"
	require.Empty(t, f.listHolders())
}

func TestEraseAttestsNoPathThatMatchedNothing(t *testing.T) {
	f, ctx := startErasureFixture(t), t.Context()
	for _, path := range []string{f.erasedPath, "/misspelt", "/open"} {
		f.writeRevision(path, 1000)
	}
	openFile, err := f.files.Open(ctx, "/open")
	require.NoError(t, err)
	defer openFile.Close()
	require.NoError(t, f.files.Remove(ctx, "/open"))
	f.collectGarbage("--retention", "0s")
	f.collectGarbage("--retention", "0s")
	receipt := f.runErase(exitUnhealthy, f.erasedPath, "/misspelt\r", "/open", "--receipt", f.receiptPath)
	require.Equal(t, []string{"/misspelt\r", "/open"}, listProblems(receipt))
	require.Len(t, receipt.Files, 1)
	require.Equal(t, listProblems(receipt), listProblems(f.runErase(exitUnhealthy, "--resume", f.receiptPath)))
}

func TestRepeatedEraseKnowsTheBlocksOfRemovedHolders(t *testing.T) {
	f, ctx := startErasureFixture(t), t.Context()
	f.writeRevision(f.erasedPath, 10_000)
	f.RequireCommand("clone", f.erasedPath, "/copy")
	f.createSnapshot("/runs", "monday")
	require.NoError(t, f.files.Remove(ctx, f.erasedPath))
	f.collectGarbage("--retention", "0s")
	f.collectGarbage("--retention", "0s")
	require.Empty(t, f.runErase(1, f.erasedPath, "--receipt", f.receiptPath).Files)
	f.RequireCommand("snapshot", "delete", "/runs", "monday")
	require.Len(t, f.runErase(1, f.erasedPath, "--receipt", f.receiptPath).Holders, 1)
	require.NoError(t, f.files.Remove(ctx, "/copy"))

	require.True(t, f.runErase(0, f.erasedPath, "--receipt", f.receiptPath).IsComplete)
	_, err := f.files.Restore(ctx, "/copy", client.RestoreOptions{})
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Empty(t, f.findCanaries())
	remaining, err := filepath.Glob(filepath.Dir(f.receiptPath) + "/*")
	require.NoError(t, err)
	require.Equal(t, []string{f.receiptPath}, remaining)
}
