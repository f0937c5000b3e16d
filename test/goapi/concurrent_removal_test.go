package goapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

// connectSerialClient returns a root client whose operations on trees run on the caller's goroutine, in name order.
func (f *fixture) connectSerialClient() *client.Client {
	connected, err := client.Connect(f.Context(), client.Options{Parallelism: 1})
	require.NoError(f, err)
	f.Cleanup(func() { connected.Close() })
	return connected.WithUser(client.User{})
}

func TestCancelledCopyRemovesOnlyWhatItCreated(t *testing.T) {
	f := newFixture(t)
	f.makeDirectoryAs(bob, "study", 0o777)
	f.makeDirectoryAs(bob, "study/private", 0o700)
	f.writeAs(bob, "study/private/calls", 0o644, "genotypes")
	f.writeText("tree/read-only/file", "contents")
	require.NoError(t, f.Chmod(t.Context(), f.getPath("tree/read-only"), 0o555))
	f.removePath("tree")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var temporary string
	moveAndCancel := func(restoredPath string) {
		if path.Base(restoredPath) == "read-only" {
			entries, err := f.ReadDir(ctx, f.root)
			require.NoError(t, err)
			temporary = entries[0].Name()
			f.renamePath("study", temporary+"/study")
			cancel()
		}
	}
	user := f.connectSerialClient().WithUser(alice)
	require.Error(t, getError(user.Restore(ctx, f.getPath("tree"), client.RestoreOptions{ReportPath: moveAndCancel})))
	f.requireText(temporary+"/study/private/calls", "genotypes")
	require.Equal(t, []string{".", "study", "study/private", "study/private/calls"},
		slices.Sorted(maps.Keys(f.readTree(temporary))))
}

func TestRemoveAllLeavesDirectoryThatWasMovedOut(t *testing.T) {
	f := newFixture(t)
	ctx, remover := t.Context(), f.connectSerialClient()
	isRemoved := func(name string) bool { return errors.Is(getError(f.Lstat(ctx, f.getPath(name))), fs.ErrNotExist) }
	// A round counts if the move and the save end before the remover reaches the directory.
	for linkCount := 100; ; linkCount *= 2 {
		require.Less(t, linkCount, 100_000)
		f.writeText("scratch/moved/earlier", "earlier")
		for index := range linkCount {
			require.NoError(t, f.Symlink(ctx, "target", f.getPath(fmt.Sprintf("scratch/%06d", index))))
		}
		removed, destination := make(chan error, 1), fmt.Sprint("kept", linkCount)
		go func() { removed <- remover.RemoveAll(ctx, f.getPath("scratch")) }()
		require.Eventually(t, func() bool { return isRemoved("scratch/000000") }, 2*time.Minute, time.Millisecond)
		isInTime := f.Rename(ctx, f.getPath("scratch/moved"), f.getPath(destination)) == nil &&
			f.WriteFile(ctx, f.getPath(destination+"/later"), []byte("later"), 0o644) == nil &&
			!isRemoved(fmt.Sprintf("scratch/%06d", linkCount-1))
		require.NoError(t, <-removed)
		if require.True(t, isRemoved("scratch")); isInTime {
			f.requireText(destination+"/earlier", "earlier")
			f.requireText(destination+"/later", "later")
			return
		}
	}
}
