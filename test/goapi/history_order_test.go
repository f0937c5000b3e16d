package goapi

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func TestRestoreReturnsOnlyContentsThatThePathHad(t *testing.T) {
	f := newFixture(t)
	f.writeAs(alice, "other", 0o644, "draft", "final")
	f.writeAs(alice, "samples", 0o644, "sheet")
	f.renamePath("other", "samples")
	require.NoError(t, f.restoreAs(alice, "samples", "copy", time.Time{}))
	f.requireText("copy", "sheet")
	revisions, err := f.WithUser(alice).History(t.Context(), f.getPath("samples"))
	require.NoError(t, err)
	require.Len(t, revisions, 3)
	compareEnds := func(a, b client.Revision) int { return a.EndTime.Compare(b.EndTime) }
	require.True(t, slices.IsSortedFunc(revisions[:2], compareEnds))

	f.renamePath("samples", "edited")
	require.ErrorIs(t, f.restoreAs(alice, "edited", "copy", time.Time{}), client.ErrNoRevision)
	f.writeAs(alice, "edited", 0o644, "first edit", "second edit")
	f.renamePath("edited", "samples")
	require.NoError(t, f.restoreAs(alice, "samples", "copy", time.Time{}))
	f.requireText("copy", "final")
}

func TestHistoryReachesEarlierDirectoriesOfAPath(t *testing.T) {
	f := newFixture(t)
	ctx, start := t.Context(), f.getClusterTime()
	f.writeText("out/result", "first")
	f.writeText("out/log", "log")
	f.removePath("out")
	f.writeText("out/result", "second")
	f.writeText("out/temporary", "")
	f.removePath("out/temporary")
	require.NoError(t, f.restoreAs(alice, "out/result", "copy", time.Time{}))
	f.requireText("copy", "first")

	result, err := f.Restore(ctx, f.getPath("out"), client.RestoreOptions{Since: start})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.EarlierRemovalCount)
	omitted := result.OmittedDeletions[0]
	require.Equal(t, "log", omitted.ExamplePath)
	_, err = f.Restore(ctx, f.getPath("out"), client.RestoreOptions{At: omitted.Instant, Merge: true})
	require.NoError(t, err)
	f.requireText("out/log", "log")

	f.renamePath("out", "out.old")
	f.writeText("new/result", "draft")
	f.writeText("new/result", "third")
	f.renamePath("new", "out")
	require.NoError(t, f.restoreAs(client.User{}, "out/result", "copy", time.Time{}))
	f.requireText("copy", "second")
}

func TestRestoreKeepsUsersNameWithTemporaryPrefix(t *testing.T) {
	f := newFixture(t)
	f.writeText("tree/.vulcan-copy-notes", "notes")
	f.removePath("tree")
	require.NoError(t, f.restoreAs(alice, "tree", "tree", time.Time{}))
	f.requireText("tree/.vulcan-copy-notes", "notes")
}
