package operations

import (
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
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
	checkRemovedHolders(t, 1)
}

func TestEraseKnowsTheBlocksOfHoldersThatDryRunListed(t *testing.T) {
	checkRemovedHolders(t, 0, "--dry-run")
}

// checkRemovedHolders runs erase with flags before it removes each holder.
func checkRemovedHolders(t *testing.T, expectedExitCode int, flags ...string) {
	f, ctx := startErasureFixture(t), t.Context()
	f.writeRevision(f.erasedPath, 10_000)
	f.RequireCommand("clone", f.erasedPath, "/copy")
	f.createSnapshot("/runs", "monday")
	require.NoError(t, f.files.Remove(ctx, f.erasedPath))
	f.collectGarbage("--retention", "0s")
	f.collectGarbage("--retention", "0s")
	arguments := append([]string{f.erasedPath, "--receipt", f.receiptPath}, flags...)
	require.Empty(t, f.runErase(expectedExitCode, arguments...).Files)
	f.RequireCommand("snapshot", "delete", "/runs", "monday")
	require.Len(t, f.runErase(expectedExitCode, arguments...).Holders, 1)
	require.NoError(t, f.files.Remove(ctx, "/copy"))

	require.True(t, f.runErase(0, f.erasedPath, "--receipt", f.receiptPath).IsComplete)
	_, err := f.files.Restore(ctx, "/copy", client.RestoreOptions{})
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Empty(t, f.findCanaries())
	remaining, err := filepath.Glob(filepath.Dir(f.receiptPath) + "/*")
	require.NoError(t, err)
	require.Equal(t, []string{f.receiptPath}, remaining)
}

func TestEraseCoversRevisionsFromBeforeDirectoryRename(t *testing.T) {
	f, ctx := startErasureFixture(t), t.Context()
	require.NoError(t, f.files.Mkdir(ctx, "/partial", 0o755))
	for _, path := range []string{"/partial/replaced", "/partial/temporary", "/partial/deleted", "/partial/moved"} {
		f.writeRevision(path, 1000)
	}
	require.NoError(t, f.files.Rename(ctx, "/partial/temporary", "/partial/replaced"))
	require.NoError(t, f.files.Rename(ctx, "/partial/moved", "/elsewhere"))
	require.NoError(t, f.files.Remove(ctx, "/partial/deleted"))
	require.NoError(t, f.files.Remove(ctx, "/elsewhere"))
	require.NoError(t, f.files.Rename(ctx, "/partial", "/run41"))

	f.erasedPath = "/run41/moved"
	require.Equal(t, []string{"moved file /elsewhere"}, f.listHolders())
	paths := []string{"/run41/replaced", "/run41/deleted", "/run41/moved", "/elsewhere"}
	require.Len(t, f.runErase(0, append(paths, "--receipt", f.receiptPath)...).Files, 4)
	for _, path := range paths {
		_, err := f.files.History(ctx, path)
		require.ErrorIs(t, err, fs.ErrNotExist, path)
	}
	require.Empty(t, f.findCanaries())
}

func TestEraseActionsDeleteOnlyTheHolders(t *testing.T) {
	f, ctx := startErasureFixture(t), t.Context()
	f.writeRevision("/runs/sample", 1000)
	f.createSnapshot("/runs", "delivered")
	require.NoError(t, f.files.Rename(ctx, "/runs", "/last year's runs"))
	require.NoError(t, f.files.Mkdir(ctx, "/runs", 0o755))
	f.createSnapshot("/runs", "delivered")

	f.erasedPath = "/last year's runs/sample"
	holders := f.runErase(1, f.erasedPath, "--receipt", f.receiptPath).Holders
	require.Len(t, holders, 1)
	command := strings.TrimSuffix(strings.TrimPrefix(holders[0].Action, `run "vulcan `), `"`)
	arguments, err := exec.CommandContext(ctx, "sh", "-c", `printf '%s\n' `+command).Output()
	require.NoError(t, err)
	f.RequireCommand(strings.Split(strings.TrimSpace(string(arguments)), "\n")...)
	require.Empty(t, f.listHolders())
	require.Contains(t, f.RequireCommand("snapshot", "list", "/runs"), "delivered")
}

func TestResumedEraseIgnoresSnapshotOfLaterFile(t *testing.T) {
	base := startFixture(t, 4)
	f := newErasureFixture(mirrorFixture{fixture: base, files: base.Connect(t)})
	f.writeRevision("/runs/sample", 1000)
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleStorage)[:1]))
	f.runErase(exitUnhealthy, "/runs/sample", "--receipt", f.receiptPath)
	f.StartStoppedNodes()
	f.RequireCommand("status", "--wait", "1m")
	require.NoError(t, f.files.WriteFile(t.Context(), "/runs/sample", []byte("later"), 0o644))
	f.createSnapshot("/runs", "tuesday")

	require.True(t, f.runErase(0, "--resume", f.receiptPath).IsComplete)
	require.Equal(t, "later", f.RequireCommand("cat", "/runs/sample"))
	require.Empty(t, f.findCanaries())
}
