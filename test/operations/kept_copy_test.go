package operations

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func (f fixture) listNames(files *client.Client, directory string) (names []string) {
	entries, err := files.ReadDir(f.t.Context(), directory)
	require.NoError(f.t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// waitForCopyCleanup returns once the cleanup has seen the sessions that have ended before the call.
func (f fixture) waitForCopyCleanup(files *client.Client) {
	require.NoError(f.t, files.Mkdir(f.t.Context(), "/cleanup", 0o755))
	// The second abandoned name belongs to a later pass than any name that the first pass has listed.
	for range 2 {
		killed := f.Connect(f.t)
		_, err := killed.CreateTemporary(f.t.Context(), "/cleanup", 0o600)
		require.NoError(f.t, err)
		_ = killed.Close() // It reports the open file.
		f.waitUntil("the cleanup removes a file", func() bool { return len(f.listNames(files, "/cleanup")) == 0 })
	}
	require.NoError(f.t, files.Rmdir(f.t.Context(), "/cleanup"))
}

func TestCleanupIgnoresPublishedCloneWithTemporaryName(t *testing.T) {
	f := startFixture(t, 3)
	files, renamer, ctx := f.Connect(t), f.Connect(t), t.Context()
	writeFiles(t, files, "/template", 3)
	f.RequireCommand("clone", "/template", "/private")
	first, second := "/"+namespacepb.NewTemporaryName(), "/"+namespacepb.NewTemporaryName()
	require.NoError(t, errors.Join(renamer.Rename(ctx, "/private", first), renamer.Rename(ctx, first, second),
		renamer.Close()))
	f.waitForCopyCleanup(files)
	require.Len(t, f.listNames(files, second), 3)
	f.checkModificationTimeAfterCleanup(files)
}

// checkModificationTimeAfterCleanup sets a directory's mtime before the cleanup, as a repeated put does.
func (f fixture) checkModificationTimeAfterCleanup(files *client.Client) {
	t, ctx, killed, sourceTime := f.t, f.t.Context(), f.Connect(f.t), time.Unix(1e9, 0)
	require.NoError(t, files.Mkdir(ctx, "/migrated", 0o755))
	_, err := killed.CreateTemporary(ctx, "/migrated", 0o600)
	require.NoError(t, err)
	require.NoError(t, files.Chtimes(ctx, "/migrated", sourceTime, sourceTime))
	_ = killed.Close() // It reports the open file.
	f.waitUntil("the cleanup removes the file", func() bool { return len(f.listNames(files, "/migrated")) == 0 })
	info, err := f.Connect(t).Stat(ctx, "/migrated")
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "operator4-3", !info.ModTime().Equal(sourceTime), "the cleanup changed the mtime")
}

func TestDeclaredLossKeepsCopyWhosePublicationIsLost(t *testing.T) {
	f := startFixture(t, 3)
	ctx := t.Context()
	copied, err := f.Connect(t).CreateTemporary(ctx, "/", 0o644)
	require.NoError(t, err)
	_, err = copied.Write([]byte("saved"))
	require.NoError(t, errors.Join(err, copied.Sync()))
	f.requireHealthy()
	require.NoError(t, f.KillNodes(f.getNode("meta0")))
	require.NoError(t, errors.Join(copied.Publish("/published", false), copied.Close()))

	f.continueFromFirstDisk()
	files := f.Connect(t)
	var names []string
	f.waitUntil("the cleanup has handled the copy", func() bool {
		names = f.listNames(files, "/")
		return len(names) == 0 || !namespacepb.IsTemporaryName([]byte(names[0]))
	})
	require.Len(t, names, 1)
	require.True(t, strings.HasSuffix(names[0], ".kept"), names[0])
	contents, err := files.ReadFile(ctx, "/"+names[0])
	require.NoError(t, err)
	require.Equal(t, "saved", string(contents))
}
