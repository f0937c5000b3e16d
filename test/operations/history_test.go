package operations

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestLowSpaceDiscardsOnlyOldestHistoryOfHeaviestProject(t *testing.T) {
	t.Parallel()
	const capacityMebibytes, versionCount = 128, 113
	configure := func(_ localcluster.Node, file *config.File) { file.Storage.Capacity.Bytes = capacityMebibytes << 20 }
	f := fixture{testcluster.Start(t, testcluster.Options{StorageCount: 3, Configure: configure}), t}
	ctx, files := t.Context(), f.Connect(t)
	require.NoError(t, errors.Join(
		files.WriteFile(ctx, "/samples", []byte("original"), 0o644),
		files.WriteFile(ctx, "/samples", []byte("mistake"), 0o644),
		files.Mkdir(ctx, "/heavy", 0o755),
		files.SetQuota(ctx, "/heavy", client.QuotaAmount{Bytes: 16 << 20}),
	))
	for range versionCount {
		contents := make([]byte, 1<<20)
		rand.Read(contents)
		require.NoError(t, files.WriteFile(ctx, "/heavy/checkpoint", contents, 0o644))
	}
	f.waitUntil("status names the project", func() bool {
		return strings.Contains(f.RunCommand("status").Stdout, "history was discarded early for lack of space: project")
	})
	f.waitUntil("space is no longer low", func() bool {
		return !strings.Contains(f.RunCommand("status").Stdout, "space is low")
	})
	counter := regexp.MustCompile(`(?m)^vulcan_control_history_discarded_bytes_total [1-9]`)
	require.True(t, slices.ContainsFunc(f.ListNodes(localcluster.RoleMeta), func(node localcluster.Node) bool {
		return counter.MatchString(testcluster.ScrapeMetrics(t, node))
	}))
	revisions, err := files.History(ctx, "/heavy/checkpoint")
	require.NoError(t, err)
	t.Logf("%d of %d versions remain", len(revisions), versionCount)
	require.Less(t, len(revisions), versionCount)
	require.Greater(t, len(revisions), versionCount*3/4)

	options := client.RestoreOptions{At: revisions[0].ModificationTime.Add(-1), Destination: "/copy"}
	_, err = files.Restore(ctx, "/heavy", options)
	require.ErrorIs(t, err, client.ErrHistoryIncomplete)
	f.RequireCommand("restore", "/samples")
	require.Equal(t, "original", f.RequireCommand("cat", "/samples"))
	f.RequireCommand("fsck")
}

func TestHistoryExpiresAfterRetention(t *testing.T) {
	t.Parallel()
	configure := func(_ localcluster.Node, file *config.File) {
		file.Meta.GCInterval.Duration = 100 * time.Millisecond
		file.Meta.Retention = &config.Duration{Duration: time.Second}
	}
	f := fixture{testcluster.Start(t, testcluster.Options{StorageCount: 3, Configure: configure}), t}
	files := f.Connect(t)
	writeFiles(t, files, "/tree", 1)
	require.NoError(t, files.Remove(t.Context(), "/tree/0"))
	f.waitUntil("the deleted file has no history", func() bool {
		_, err := files.History(t.Context(), "/tree/0")
		return errors.Is(err, fs.ErrNotExist)
	})
}

func TestRestoreReportsDeletionThatIsPartlyReclaimed(t *testing.T) {
	f := startFixture(t, 3)
	ctx, files := t.Context(), f.Connect(t)
	writeFiles(t, files, "/tree", 2)
	entries, err := files.ReadDir(ctx, "/tree")
	require.NoError(t, errors.Join(err, files.Remove(ctx, "/tree/0")))
	f.collectGarbage("--retention", "0s")
	require.NoError(t, errors.Join(files.Remove(ctx, "/tree/1"), files.Remove(ctx, "/tree")))

	info, err := entries[0].Info()
	require.NoError(t, err)
	_, err = files.Restore(ctx, "/tree", client.RestoreOptions{At: info.ModTime()})
	require.ErrorIs(t, err, client.ErrHistoryIncomplete)

	result := f.RunCommand("restore", "/tree")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "restore /tree: the history is incomplete before")
	_, err = files.Stat(ctx, "/tree/1")
	require.NoError(t, err)
}

func TestPartlyExpiredRestoreGivesNoLaterPermissions(t *testing.T) {
	f := startFixture(t, 3)
	ctx, files := t.Context(), f.Connect(t)
	require.NoError(t, errors.Join(files.Mkdir(ctx, "/tree", 0o755), files.Mkdir(ctx, "/tree/private", 0o700)))
	require.NoError(t, files.WriteFile(ctx, "/tree/private/file", []byte("data"), 0o644))
	info, err := files.Stat(ctx, "/tree/private/file")
	require.NoError(t, errors.Join(err, files.Chmod(ctx, "/tree/private", 0o755)))
	f.collectGarbage("--retention", "0s")

	_, err = files.Restore(ctx, "/tree", client.RestoreOptions{At: info.ModTime(), Destination: "/copy"})
	require.ErrorIs(t, err, client.ErrHistoryIncomplete)
	info, err = files.Stat(ctx, "/copy/private")
	require.NoError(t, err)
	require.EqualValues(t, 0o700, info.Mode().Perm())
}

func TestHistorySurvivesBackupAndRestore(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/tree", 3)
	require.NoError(t, files.Rename(t.Context(), "/tree", "/trash"))
	require.NoError(t, files.RemoveAll(t.Context(), "/trash"))
	require.NoError(t, files.Close())
	require.Zero(t, f.collectGarbage())
	path, _ := f.createBackup()
	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()
	f.requireHealthy()
	require.Zero(t, f.collectGarbage())
	f.RequireCommand("restore", "/tree")
	f.requireFiles("/tree", 3)
}
