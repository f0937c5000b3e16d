package goapi

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func TestRestoreAtInstantUndoesChmod(t *testing.T) {
	f := newFixture(t)
	f.writeAs(alice, "calls", 0o640, "genotypes")
	options := client.RestoreOptions{At: f.getClusterTime()}
	for _, mode := range []fs.FileMode{0o666, 0o600} {
		require.NoError(t, f.Chmod(t.Context(), f.getPath("calls"), mode))
		require.NoError(t, getError(f.WithUser(alice).Restore(t.Context(), f.getPath("calls"), options)))
		require.EqualValues(t, 0o640, f.statPath("calls").Mode())
	}
}

func TestRestoreLeavesOtherNamesOfReplacingFile(t *testing.T) {
	f := newFixture(t)
	f.writeText("reference", "reference")
	f.writeText("genome", "genome")
	f.removePath("genome")
	require.NoError(t, f.Link(t.Context(), f.getPath("reference"), f.getPath("genome")))
	for _, expected := range []string{"genome", "reference"} {
		f.requireCommand("restore", f.getPath("genome"))
		f.requireText("genome", expected)
		f.requireText("reference", "reference")
	}
}

func TestRestoredProjectDoesNotCountAgainstItsParent(t *testing.T) {
	f := newFixture(t)
	contents, limit := generateText(2<<20), client.QuotaAmount{Bytes: 100 << 20}
	f.writeText("lab/run/reads", contents)
	require.NoError(t, errors.Join(f.SetQuota(t.Context(), f.getPath("lab/run"), limit),
		f.SetQuota(t.Context(), f.getPath("lab"), client.QuotaAmount{Bytes: 1 << 20})))
	f.removePath("lab/run")
	f.requireCommand("restore", f.getPath("lab/run"))
	f.requireText("lab/run/reads", contents)
	f.requireQuota(f.getPath("lab/run"), limit)
}

func TestRestoreUndoesReplacementOfSymbolicLink(t *testing.T) {
	f := newFixture(t)
	ctx, link := t.Context(), f.getPath("latest")
	require.NoError(t, errors.Join(f.Symlink(ctx, "run1", link), f.Remove(ctx, link), f.Symlink(ctx, "run2", link)))
	f.requireCommand("restore", link)
	target, err := f.Readlink(ctx, link)
	require.NoError(t, err)
	require.Equal(t, "run1", target)
}
