package goapi

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreOmitsXattrsThatWereSetUnderUnknownName(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	f.makeDirectoryAs(alice, "private", 0o700)
	f.makeDirectoryAs(bob, "tree", 0o755)
	f.writeAs(bob, "tree/moved", 0o644, "contents")
	f.writeAs(bob, "tree/renamed", 0o644, "contents")
	f.writeText("linked", "contents")
	instant := f.getClusterTime()
	f.renamePath("tree/moved", "private/moved")
	f.renamePath("tree/renamed", "tree/other")
	require.NoError(t, errors.Join(f.Link(ctx, f.getPath("linked"), f.getPath("private/linked")),
		f.Remove(ctx, f.getPath("linked"))))
	for _, name := range []string{"private/moved", "private/linked", "tree/other"} {
		require.NoError(t, f.SetXattr(ctx, f.getPath(name), "user.patient", nil))
	}
	f.removePath("private/linked")

	require.NoError(t, f.restoreAs(bob, "tree", "copy", instant))
	require.NoError(t, f.restoreAs(bob, "linked", "copy/linked", time.Time{}))
	for name, expectedCount := range map[string]int{"moved": 0, "linked": 0, "renamed": 1} {
		names, err := f.ListXattrs(ctx, f.getPath("copy/"+name))
		require.NoError(t, err)
		require.Len(t, names, expectedCount, name)
	}
}
