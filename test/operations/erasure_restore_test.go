package operations

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/tools/erasure"
)

func (f *erasureFixture) getInode(path string) uint64 {
	info, err := f.files.Stat(f.t.Context(), path)
	require.NoError(f.t, err)
	return info.Sys().(*client.Attributes).Inode
}

// restoreAndReleaseBackup replaces the metadata and f.files.
func (f *erasureFixture) restoreAndReleaseBackup(path, id string) {
	require.NoError(f.t, f.files.Close())
	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()
	f.requireHealthy()
	f.RequireCommand("backup", "release", id)
	f.files = f.Connect(f.t)
}

func TestResumedErasureIdentifiesItsFilesAgainAfterEachRestore(t *testing.T) {
	f, ctx := newErasureFixture(startMirrorFixture(t)), t.Context()
	const restoredPath, unrelatedPath = "/runs/42/restored", "/runs/42/unrelated"
	// Without blocks, only its path identifies this file, and the released backup stays intact.
	require.NoError(t, f.files.WriteFile(ctx, restoredPath, nil, 0o644))
	backupPath, backupID := f.createBackup()
	f.RequireCommand("backup", "release", backupID)
	f.writeRevision(f.erasedPath, 10_000)
	reusedInode := f.getInode(f.erasedPath)
	erasedFiles := f.runErase(0, f.erasedPath, restoredPath, "--receipt", f.receiptPath).Files
	require.Len(t, erasedFiles, 2)

	for _, formerFiles := range [][]erasure.File{erasedFiles, append(slices.Clone(erasedFiles), erasedFiles[1])} {
		f.restoreAndReleaseBackup(backupPath, backupID)
		require.NoError(t, f.files.WriteFile(ctx, unrelatedPath, []byte("unrelated"), 0o644))
		require.Equal(t, reusedInode, f.getInode(unrelatedPath))
		require.NoError(t, f.files.Remove(ctx, unrelatedPath))
		require.NoError(t, f.files.WriteFile(ctx, f.erasedPath, []byte("later"), 0o644))

		receipt := f.runErase(0, "--resume", f.receiptPath)
		f.RequireCommand("restore", unrelatedPath)
		require.Equal(t, "unrelated", f.RequireCommand("cat", unrelatedPath))
		require.Equal(t, "later", f.RequireCommand("cat", f.erasedPath))
		require.NotContains(t, f.RequireCommand("ls", "/runs/42"), restoredPath)
		require.Equal(t, formerFiles, receipt.FormerFiles)
		require.Equal(t, erasedFiles[1:], receipt.Files)
	}
}

func TestErasureSearchesMirrorThatPrecedesARestore(t *testing.T) {
	f := newErasureFixture(startMirrorFixture(t))
	backupPath, backupID := f.createBackup()
	f.writeRevision(f.erasedPath, 10_000)
	f.createSnapshot("/runs", "monday")
	f.requireMirror("push", "/runs", "TARGET")
	f.restoreAndReleaseBackup(backupPath, backupID)

	f.writeRevision(f.erasedPath, 10_000)
	receipt := f.runErase(10, f.erasedPath, "--receipt", f.receiptPath, "--key-file", f.options.KeyFile)
	require.Equal(t, []string{f.options.KeyFile}, listProblems(receipt))
	knownbug.ExpectFailure(t, "storage3-4", f.runErase(0, "--resume", f.receiptPath).IsComplete,
		"without --key-file, the receipt is complete although a mirror that the backup predates has the file")

	f.requireMirrorFailure(0, "Warning: /copy is restored, but",
		"restore", "TARGET", "/copy", "--config", f.joinClient("laptop"))
	require.NoError(t, f.files.RemoveAll(t.Context(), "/copy"))
	f.requireMirror("restore", "TARGET", "/recovered")
	expectedHolder := "mirror " + f.options.Location + ": /runs monday"
	require.Contains(t, f.listHolders(), expectedHolder)
	f.erasedPath = "/recovered/42/" + filepath.Base(f.erasedPath)
	require.Equal(t, []string{expectedHolder}, f.listHolders())
	f.requireMirror("delete", "TARGET", "monday")
	f.runErase(0, f.erasedPath, "--receipt", f.receiptPath+".second", "--key-file", f.options.KeyFile)

	require.NoError(t, f.files.RemoveAll(t.Context(), "/recovered"))
	f.RequireCommand("mirror", "forget", "/recovered", f.options.Location)
	require.Equal(t, "[]\n", f.RequireCommand("snapshot", "series", "--json"))
}

func TestErasureSearchesMirrorUnderAPathThatARestoreHasUndone(t *testing.T) {
	f := newErasureFixture(startMirrorFixture(t))
	f.writeRevision(f.erasedPath, 10_000)
	f.createSnapshot("/runs", "monday")
	f.requireMirror("push", "/runs", "TARGET")
	backupPath, backupID := f.createBackup()
	f.writeRevision(f.erasedPath, 20_000)
	require.NoError(t, f.files.Rename(t.Context(), "/runs", "/archive"))
	f.createSnapshot("/archive", "tuesday")
	f.requireMirror("push", "/archive", "TARGET", "--keep", "1")
	f.restoreAndReleaseBackup(backupPath, backupID)

	f.createSnapshot("/runs", "wednesday")
	f.requireMirror("push", "/runs", "TARGET")
	require.Contains(t, f.listHolders(), "mirror "+f.options.Location+": /archive tuesday")
}

func TestResumedErasureKeepsFileThatHadItsPathOnlyInTheBackup(t *testing.T) {
	f, ctx := newErasureFixture(startMirrorFixture(t)), t.Context()
	require.NoError(t, f.files.WriteFile(ctx, f.erasedPath, nil, 0o644))
	movedInode := f.getInode(f.erasedPath)
	backupPath, backupID := f.createBackup()
	f.RequireCommand("backup", "release", backupID)
	require.NoError(t, f.files.Rename(ctx, f.erasedPath, "/archived"))
	f.collectGarbage("--retention", "0s")
	f.writeRevision(f.erasedPath, 10_000)
	require.Len(t, f.runErase(0, f.erasedPath, "--receipt", f.receiptPath).Files, 1)

	f.restoreAndReleaseBackup(backupPath, backupID)
	// The restored cluster is the same as if the file had been replaced, and so were a version of the erased path.
	const incompleteExitCode = 10
	for range 2 {
		receipt := f.runErase(incompleteExitCode, "--resume", f.receiptPath)
		require.Empty(t, receipt.Files)
		require.Equal(t, []string{f.erasedPath}, listProblems(receipt))
		require.Equal(t, movedInode, f.getInode(f.erasedPath))
	}
	require.NoError(t, f.files.Rename(ctx, f.erasedPath, "/archived"))
	f.collectGarbage("--retention", "0s")
	require.Empty(t, f.runErase(0, "--resume", f.receiptPath).Files)
	require.Equal(t, movedInode, f.getInode("/archived"))
}

func TestResumedErasureStaysIncompleteForAPathThatMatchedNothing(t *testing.T) {
	const incompleteExitCode = 10
	f, ctx := newErasureFixture(startMirrorFixture(t)), t.Context()
	require.NoError(t, f.files.WriteFile(ctx, f.erasedPath, nil, 0o644))
	backupPath, backupID := f.createBackup()
	f.RequireCommand("backup", "release", backupID)
	require.NoError(t, f.files.Remove(ctx, f.erasedPath))
	f.collectGarbage("--retention", "0s")
	require.Len(t, f.runErase(incompleteExitCode, f.erasedPath, "--receipt", f.receiptPath).UnmatchedPaths, 1)

	f.restoreAndReleaseBackup(backupPath, backupID)
	require.Len(t, f.runErase(incompleteExitCode, "--resume", f.receiptPath).UnmatchedPaths, 1)
}
