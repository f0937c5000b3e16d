package goapi

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func TestRenamedFileHasOneNameAtEveryInstant(t *testing.T) {
	const directoryCount, instantCount = 12, 200
	f := newFixture(t)
	getDirectory := func(index int) string { return f.getPath(fmt.Sprint("tree/", index)) }
	for index := range directoryCount {
		require.NoError(t, f.MkdirAll(t.Context(), getDirectory(index), 0o755))
	}
	f.writeText("tree/0/file", "contents")
	start := f.getClusterTime()
	for index := range directoryCount - 1 {
		require.NoError(t, f.Rename(t.Context(), getDirectory(index)+"/file", getDirectory(index+1)+"/file"))
	}
	step := f.getClusterTime().Sub(start) / instantCount
	for index := range time.Duration(instantCount) {
		options := client.RestoreOptions{At: start.Add(index * step), Destination: f.getPath("copy"), DryRun: true}
		result, err := f.Restore(t.Context(), f.getPath("tree"), options)
		require.NoError(t, err)
		require.EqualValues(t, 1, result.FileCount)
	}
}

func TestRestoreUndoesEditorThatRenamesOldFile(t *testing.T) {
	f := newFixture(t)
	f.writeText("sheet", "original")
	require.NoError(t, f.Rename(t.Context(), f.getPath("sheet"), f.getPath("sheet~")))
	f.writeText("sheet", "mistake")
	require.NoError(t, f.Remove(t.Context(), f.getPath("sheet~")))
	require.Contains(t, f.requireCommand("history", f.getPath("sheet")), "renamed")
	f.requireCommand("restore", f.getPath("sheet"))
	f.requireText("sheet", "original")
}

func TestRestoreIgnoresWritesAfterDeletion(t *testing.T) {
	f := newFixture(t)
	f.writeText("tree/file", "before")
	file := f.openFile(f.Client, "tree/file", os.O_WRONLY)
	require.NoError(t, f.RemoveAll(t.Context(), f.getPath("tree")))
	for _, offset := range []int64{6, 0, 1} {
		require.NoError(t, errors.Join(getError(file.WriteAt([]byte("after"), offset)), file.Sync()))
	}
	f.requireCommand("restore", f.getPath("tree"))
	f.requireText("tree/file", "before")
}

func TestRestoreReportsEachFailureAndRestoresTheRest(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	for _, name := range []string{"tree/public", "tree/private", "tree/closed/file"} {
		f.writeText(name, name)
	}
	require.NoError(t, errors.Join(f.Chmod(ctx, f.getPath("tree/private"), 0o600),
		f.Chmod(ctx, f.getPath("tree/closed"), 0o700), f.RemoveAll(ctx, f.getPath("tree"))))
	result, err := f.WithUser(alice).Restore(ctx, f.getPath("tree"), client.RestoreOptions{})
	var incomplete *client.RestoreError
	require.ErrorAs(t, err, &incomplete)
	require.Len(t, incomplete.Failures, 2)
	require.ErrorContains(t, incomplete.Failures[0], "tree/closed: permission denied")
	require.ErrorContains(t, incomplete.Failures[1], "tree/private: permission denied")
	require.Len(t, f.readTree("tree"), 2)
	f.requireText("tree/public", "tree/public")

	f.requireCommand("restore", f.getPath("tree"), "--at", result.Instant.Format(time.RFC3339Nano), "--merge")
	f.requireText("tree/closed/file", "tree/closed/file")
}

func TestPastStateKeepsItsPermissions(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	require.NoError(t, f.Mkdir(ctx, f.getPath("tree"), 0o700))
	f.writeText("tree/secret", "secret")
	options := client.RestoreOptions{At: f.getClusterTime(), Destination: f.getPath("copy")}
	require.NoError(t, errors.Join(f.Remove(ctx, f.getPath("tree/secret")), f.Chmod(ctx, f.getPath("tree"), 0o755)))
	for _, name := range []string{"tree", "tree/secret"} {
		require.ErrorIs(t, getError(f.WithUser(bob).Restore(ctx, f.getPath(name), options)), fs.ErrPermission)
	}
}

func TestRestoreCommandChangesNothingUnrequested(t *testing.T) {
	f := newFixture(t)
	tree := f.getPath("tree")
	f.writeText("tree/journal", "stale")
	require.NoError(t, f.Remove(t.Context(), tree+"/journal"))
	f.requireFailure("--merge", "restore", tree)
	output, exitCode := f.runCommand("", "restore", tree, "--at", "noon")
	require.Equal(t, 2, exitCode)
	require.Contains(t, output, "expected RFC 3339")
	f.requireFailure("not between 1970 and now", "restore", tree, "--at", "9999-01-01 00:00:00")
	f.requireFailure("at that time", "restore", tree, "--at", "1h")
	output = f.requireCommand("restore", tree, "--merge", "--dry-run")
	require.Contains(t, output, tree+"/journal\nwould restore 1 file")
	require.Len(t, f.readTree("tree"), 1)
}

func (f *fixture) requireQuota(directory string, expected client.QuotaAmount) {
	f.Helper()
	quotas, err := f.ListQuotas(f.Context())
	require.NoError(f, err)
	isExpected := func(quota client.Quota) bool { return quota.Path == directory && quota.Limit == expected }
	require.True(f, slices.ContainsFunc(quotas, isExpected), "quotas: %v", quotas)
}

func TestRestoreKeepsNestedQuotas(t *testing.T) {
	f := newFixture(t)
	f.writeText("outer/inner/file", "contents")
	limits := map[string]client.QuotaAmount{"outer": {Bytes: 1 << 20}, "outer/inner": {Files: 77}}
	for name, limit := range limits {
		require.NoError(t, f.SetQuota(t.Context(), f.getPath(name), limit))
	}
	require.NoError(t, f.RemoveAll(t.Context(), f.getPath("outer")))
	f.requireCommand("restore", f.getPath("outer"))
	for name, limit := range limits {
		f.requireQuota(f.getPath(name), limit)
	}
}

func TestOmittedDeletionHidesNameThatWasPrivate(t *testing.T) {
	f := newFixture(t)
	ctx, tree := t.Context(), f.getPath("tree")
	require.NoError(t, f.Mkdir(ctx, tree, 0o700))
	f.writeText("tree/secret", "secret")
	require.NoError(t, errors.Join(f.Remove(ctx, tree+"/secret"), f.Chmod(ctx, tree, 0o755)))
	f.writeText("tree/public", "public")
	require.NoError(t, f.RemoveAll(ctx, tree))
	for user, expectedPath := range map[*client.Client]string{f.Client: "secret", f.WithUser(bob): ""} {
		result, err := user.Restore(ctx, tree, client.RestoreOptions{DryRun: true})
		require.NoError(t, err)
		require.EqualValues(t, 1, result.EarlierRemovalCount)
		require.Equal(t, expectedPath, result.OmittedDeletions[0].ExamplePath)
	}
}
