package goapi

import (
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

// writeAs saves each of versions in a file that is created with mode.
func (f *fixture) writeAs(user client.User, name string, mode fs.FileMode, versions ...string) {
	f.Helper()
	for _, contents := range versions {
		require.NoError(f, f.WithUser(user).WriteFile(f.Context(), f.getPath(name), []byte(contents), mode))
	}
}

func (f *fixture) makeDirectoryAs(user client.User, name string, mode fs.FileMode) {
	f.Helper()
	require.NoError(f, f.WithUser(user).MkdirAll(f.Context(), f.getPath(name), mode))
}

func (f *fixture) renamePath(source, destination string) {
	f.Helper()
	require.NoError(f, f.Rename(f.Context(), f.getPath(source), f.getPath(destination)))
}

func (f *fixture) removePath(name string) {
	f.Helper()
	require.NoError(f, f.RemoveAll(f.Context(), f.getPath(name)))
}

// restoreAs restores the state at instant or, if that is zero, the default revision.
func (f *fixture) restoreAs(user client.User, source, destination string, instant time.Time) error {
	options := client.RestoreOptions{At: instant, Destination: f.getPath(destination)}
	return getError(f.WithUser(user).Restore(f.Context(), f.getPath(source), options))
}

func TestRestoreRefusesWhatWasMovedToPrivateDirectory(t *testing.T) {
	f := newFixture(t)
	f.makeDirectoryAs(alice, "public/run", 0o755)
	f.makeDirectoryAs(alice, "private", 0o700)
	for _, name := range []string{"public/calls", "public/run/calls", "public/renamed"} {
		f.writeAs(alice, name, 0o644, name)
	}
	instant := f.getClusterTime()
	f.renamePath("public/calls", "private/calls")
	f.renamePath("public/run", "private/run")
	f.renamePath("public/renamed", "public/other")
	for range 2 {
		for _, name := range []string{"public/calls", "public/run", "public/run/calls"} {
			require.ErrorIs(t, f.restoreAs(bob, name, "copy", instant), fs.ErrPermission, name)
			require.ErrorIs(t, f.restoreAs(bob, name, "copy", time.Time{}), fs.ErrNotExist, name)
		}
		require.ErrorIs(t, f.restoreAs(bob, "public", "copy", instant), fs.ErrPermission)
		require.Len(t, f.readTree("copy"), 2)
		f.requireText("copy/renamed", "public/renamed")
		f.removePath("copy")
		f.removePath("private")
	}
	require.NoError(t, f.restoreAs(alice, "public", "copy", instant))
	f.requireText("copy/run/calls", "public/run/calls")
}

func TestOwnerOfDirectoryCannotRestoreWhatItHadWhileUnreachable(t *testing.T) {
	f := newFixture(t)
	f.makeDirectoryAs(bob, "run", 0o777)
	f.makeDirectoryAs(alice, "private", 0o700)
	f.renamePath("run", "private/run")
	f.writeAs(alice, "private/run/calls", 0o644, "secret")
	f.removePath("private/run/calls")
	f.renamePath("private/run", "run")
	require.ErrorIs(t, f.restoreAs(bob, "run", "copy", time.Time{}), fs.ErrPermission)
	require.ErrorIs(t, getError(f.Lstat(t.Context(), f.getPath("copy/calls"))), fs.ErrNotExist)
}

func TestOverwrittenVersionKeepsItsPermissions(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	f.writeAs(alice, "published", 0o600, "identified", "anonymous")
	f.writeAs(alice, "transferred", 0o600, "identified", "anonymous")
	require.NoError(t, errors.Join(f.Chmod(ctx, f.getPath("published"), 0o644),
		f.Chown(ctx, f.getPath("transferred"), int(bob.UID), -1)))
	require.ErrorIs(t, f.restoreAs(bob, "transferred", "copy", time.Time{}), fs.ErrPermission)

	revisions, err := f.WithUser(alice).History(ctx, f.getPath("published"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, revisions[0].Mode)
	f.writeAs(bob, "foreign", 0o666, "unchanged")
	require.ErrorIs(t, f.restoreAs(alice, "published", "foreign", time.Time{}), fs.ErrPermission)
	f.requireText("foreign", "unchanged")
	for _, destination := range []string{"copy", "published"} {
		require.NoError(t, f.restoreAs(alice, "published", destination, time.Time{}))
		f.requireText(destination, "identified")
		require.EqualValues(t, 0o600, f.statPath(destination).Mode())
	}
}

func TestDeletedHardLinkHasItsContentsAtTheDeletion(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	f.makeDirectoryAs(alice, "private", 0o700)
	f.writeAs(alice, "sheet", 0o644, "template")
	require.NoError(t, f.Link(ctx, f.getPath("sheet"), f.getPath("private/sheet")))
	f.removePath("sheet")
	f.writeAs(alice, "private/sheet", 0o644, "identified")
	require.NoError(t, f.Chtimes(ctx, f.getPath("private/sheet"), time.Time{}, time.Unix(1, 0)))
	require.NoError(t, f.restoreAs(alice, "sheet", "copy", time.Time{}))
	f.removePath("private/sheet")
	require.ErrorIs(t, f.restoreAs(bob, "sheet", "stolen", time.Time{}), fs.ErrNotExist)
	f.requireText("copy", "template")
}

func TestCopyGivesGroupRightsToNoOtherGroup(t *testing.T) {
	const cohortGID, usersGID = 2001, 100
	f := newFixture(t)
	ctx, owner := t.Context(), client.User{UID: 1001, GID: usersGID}
	f.makeDirectoryAs(owner, "cohort", 0o770)
	f.writeAs(owner, "cohort/calls", 0o644, "genotypes")
	require.NoError(t, f.Chown(ctx, f.getPath("cohort"), -1, cohortGID))
	require.NoError(t, getError(f.WithUser(owner).Clone(ctx, f.getPath("cohort"), f.getPath("clone"))))
	f.removePath("cohort")
	require.NoError(t, f.restoreAs(owner, "cohort", "cohort", time.Time{}))
	for _, name := range []string{"cohort/calls", "clone/calls"} {
		_, err := f.WithUser(client.User{UID: 1003, GID: usersGID}).ReadFile(ctx, f.getPath(name))
		require.ErrorIs(t, err, fs.ErrPermission)
		require.NoError(t, getError(f.WithUser(client.User{UID: 1004, GID: cohortGID}).ReadFile(ctx, f.getPath(name))))
	}
}
