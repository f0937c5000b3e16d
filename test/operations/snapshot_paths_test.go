package operations

import (
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

// scheduleOnce sets an interval that no test outlasts.
func (f fixture) scheduleOnce(path string) {
	f.RequireCommand("snapshot", "schedule", path, "--every", "100000h", "--keep", "1")
}

func TestSnapshotCommandsIgnoreDirectoryThatWasRenamedAway(t *testing.T) {
	f := startFixture(t, 3)
	files, ctx := f.Connect(t), t.Context()
	writeFiles(t, files, "/current", 1)
	f.RequireCommand("snapshot", "create", "/current", "final")
	f.scheduleOnce("/current")
	require.NoError(t, files.Rename(ctx, "/current", "/archive"))
	_, err := files.ListSnapshots(ctx, "/current")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Contains(t, f.RequireCommand("snapshot", "series"), " /archive\n")

	writeFiles(t, files, "/current", 2)
	f.scheduleOnce("/current")
	f.RequireCommand("snapshot", "run")
	snapshots, err := files.ListSnapshots(ctx, "/current")
	require.NoError(t, err)
	require.Len(t, snapshots, 1)
	f.RequireCommand("snapshot", "restore", "/current", snapshots[0].Name, "--to", "/copy")
	require.Equal(t, f.computeDigest("/current"), f.computeDigest("/copy"))
	require.ErrorIs(t, files.DeleteSnapshot(ctx, "/current", "final"), fs.ErrNotExist)
	f.RequireCommand("snapshot", "schedule", "/current", "--remove")

	require.NoError(t, files.RemoveAll(ctx, "/archive"))
	require.Regexp(t, `keep 1 +/archive \(deleted\)\n`, f.RequireCommand("snapshot", "series"))
	f.RequireCommand("snapshot", "restore", "/archive", "final", "--to", "/archive")
}

func TestSnapshotNameOfPresentAndDeletedDirectoryNeedsItsSeries(t *testing.T) {
	f := startFixture(t, 3)
	files, ctx := f.Connect(t), t.Context()
	for fileCount := range 2 {
		require.NoError(t, files.RemoveAll(ctx, "/data"))
		writeFiles(t, files, "/data", fileCount)
		f.scheduleOnce("/data")
		f.RequireCommand("snapshot", "run")
	}
	require.Regexp(t, `none +/data \(deleted\)\n`, f.RequireCommand("snapshot", "series"))
	snapshots, err := files.ListSnapshots(ctx, "/data")
	require.NoError(t, err)
	require.Len(t, snapshots, 2)
	err = files.DeleteSnapshot(ctx, "/data", snapshots[0].Name)
	for _, listed := range snapshots {
		require.ErrorContains(t, err, fmt.Sprint(listed.Series, "/", listed.Name))
	}
	f.RequireCommand("snapshot", "delete", "/data", fmt.Sprint(snapshots[0].Series, "/", snapshots[0].Name))
	remaining, err := files.FindSnapshot(ctx, "/data", snapshots[0].Name)
	require.NoError(t, err)
	require.Equal(t, snapshots[1].Series, remaining.Series)
}
