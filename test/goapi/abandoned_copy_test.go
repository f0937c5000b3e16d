package goapi

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestIncompleteCopiesEndWithTheirSession(t *testing.T) {
	f := newFixture(t)
	ctx, killed, newName := t.Context(), f.connectClient(), namespacepb.NewTemporaryName
	tree, shared, running, renamed := newName(), newName(), newName(), newName()
	for index := range 20 {
		directory := f.getPath(fmt.Sprint([]string{tree, shared}[index%2], "/", index))
		require.NoError(t, killed.MkdirAll(ctx, directory, 0o700))
		require.NoError(t, killed.WriteFile(ctx, directory+"/file", []byte("copy"), 0o600))
	}
	for _, name := range []string{newName(), "moved", "renamed"} {
		require.NoError(t, killed.WriteFile(ctx, f.getPath(name), []byte("data"), 0o600))
	}
	require.NoError(t, killed.Rename(ctx, f.getPath("moved"), f.getPath(shared+"/1/moved")))
	require.NoError(t, killed.Rename(ctx, f.getPath("renamed"), f.getPath(renamed)))
	f.writeText(running+"/file", "copy")
	require.NoError(t, killed.Close())

	expected := slices.Sorted(slices.Values([]string{shared + ".kept", running, renamed}))
	require.Eventually(t, func() bool {
		entries, _ := f.ReadDir(ctx, f.root)
		return slices.EqualFunc(entries, expected, func(e os.DirEntry, name string) bool { return e.Name() == name })
	}, time.Minute, 100*time.Millisecond)
	f.requireText(shared+".kept/1/moved", "data")
	f.requireText(running+"/file", "copy")
	require.ErrorIs(t, getError(f.Stat(ctx, f.getPath(shared+".kept/1/file"))), os.ErrNotExist)
}
