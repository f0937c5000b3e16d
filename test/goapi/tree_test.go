package goapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func TestCloneSharesBlocks(t *testing.T) {
	f := newFixture(t)
	ctx, contents := t.Context(), generateText(5<<20)
	f.writeText("source/a/large", contents)
	require.NoError(t, errors.Join(
		f.Truncate(ctx, f.getPath("source/a/large"), 6<<20),
		f.SetXattr(ctx, f.getPath("source/a/large"), "user.sample", []byte("NA12878")),
		f.Symlink(ctx, "a/large", f.getPath("source/link")),
		f.Chmod(ctx, f.getPath("source/a"), 0o550),
	))
	result, err := f.Clone(ctx, f.getPath("source"), f.getPath("source/copy"))
	require.NoError(t, err)
	require.Equal(t, client.CopyResult{FileCount: 2, DirectoryCount: 2, Bytes: 6 << 20}, result)

	f.requireText("source/copy/link", contents+string(make([]byte, 1<<20)))
	for _, name := range []string{"a", "a/large", "link"} {
		require.Equal(t, f.statPath("source/"+name).Mode(), f.statPath("source/copy/"+name).Mode())
		require.Equal(t, f.statPath("source/"+name).ModTime(), f.statPath("source/copy/"+name).ModTime())
	}
	value, err := f.GetXattr(ctx, f.getPath("source/copy/a/large"), "user.sample")
	require.NoError(t, err)
	require.Equal(t, "NA12878", string(value))

	require.NoError(t, f.Link(ctx, f.getPath("source/a/large"), f.getPath("source/hard-link")))
	usage, err := f.DiskUsage(ctx, f.getPath("source"))
	require.NoError(t, err)
	require.Equal(t, client.Usage{
		FileCount: 4, DirectoryCount: 4, LogicalBytes: 12 << 20, AllocatedBytes: 10 << 20, DeduplicatedBytes: 5 << 20,
	}, usage)
	require.ErrorIs(t, getError(f.Clone(ctx, f.getPath("source/a"), f.getPath("source/copy"))), fs.ErrExist)
}

func TestInspectFindsThreeReplicasOfEachBlock(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", generateText(5<<20))
	layout, err := f.Inspect(t.Context(), f.getPath("file"))
	require.NoError(t, err)
	require.Len(t, layout.ShardReplicas, 3)
	var offset int64
	for _, extent := range layout.Extents {
		require.Equal(t, offset, extent.Offset)
		require.GreaterOrEqual(t, len(extent.Replicas), 3)
		offset += extent.Length
	}
	require.EqualValues(t, 5<<20, offset)
}

func TestHistoryAndRestoreOfFile(t *testing.T) {
	f := newFixture(t)
	ctx, file := t.Context(), f.getPath("file")
	f.writeText("file", "1")
	require.NoError(t, f.Remove(ctx, file))
	f.writeText("file", "22")
	f.writeText("file", "333")
	revisions, err := f.History(ctx, file)
	require.NoError(t, err)
	var summaries []string
	for _, revision := range revisions {
		summaries = append(summaries, fmt.Sprint(revision.Status, " ", revision.Size))
	}
	require.Equal(t, []string{"deleted 1", "overwritten 2", "current 3"}, summaries)

	require.NoError(t, getError(f.Restore(ctx, file, client.RestoreOptions{
		Revision: revisions[0].ID, Destination: f.getPath("old/file"),
	})))
	f.requireText("old/file", "1")
	for _, expected := range []string{"22", "333"} {
		require.NoError(t, getError(f.Restore(ctx, file, client.RestoreOptions{})))
		f.requireText("file", expected)
	}
	require.ErrorIs(t, getError(f.Restore(ctx, file, client.RestoreOptions{Revision: "1.1"})), client.ErrNoRevision)
	require.ErrorIs(t, getError(f.History(ctx, f.getPath("absent"))), fs.ErrNotExist)
}

func TestRestoreOfTree(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	for _, name := range []string{"run/a/b/output", "run/a/log", "run/scratch"} {
		f.writeText(name, name)
	}
	require.NoError(t, f.Remove(ctx, f.getPath("run/scratch")))
	since := f.statPath("run").ModTime().Add(time.Nanosecond)
	require.NoError(t, f.RemoveAll(ctx, f.getPath("run")))

	require.NoError(t,
		getError(f.Restore(ctx, f.getPath("run/a/b/output"), client.RestoreOptions{Destination: f.getPath("output")})))
	f.requireText("output", "run/a/b/output")
	result, err := f.Restore(ctx, f.getPath("run"), client.RestoreOptions{Since: since})
	require.NoError(t, err)
	require.EqualValues(t, 2, result.FileCount)
	f.requireText("run/a/b/output", "run/a/b/output")

	// A directory that exists gets its deleted entries back, and keeps the others.
	f.writeText("run/a/log", "newer")
	require.NoError(t, f.RemoveAll(ctx, f.getPath("run/a/b")))
	require.ErrorIs(t, getError(f.Restore(ctx, f.getPath("run"), client.RestoreOptions{})), client.ErrDirectoryExists)
	result, err = f.Restore(ctx, f.getPath("run"), client.RestoreOptions{Merge: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.FileCount)
	f.requireText("run/a/b/output", "run/a/b/output")
	f.requireText("run/a/log", "newer")
}

func TestPrivateTreeIsUnreadableThroughHistoryRestoreAndClone(t *testing.T) {
	f := newFixture(t)
	ctx, owner, other := t.Context(), f.WithUser(alice), f.WithUser(bob)
	directory, secret, stolen := f.getPath("private"), f.getPath("private/secret"), f.getPath("stolen")
	require.NoError(t, owner.Mkdir(ctx, directory, 0o700))
	for _, contents := range []string{"first", "second"} {
		require.NoError(t, owner.WriteFile(ctx, secret, []byte(contents), 0o644))
	}
	require.ErrorIs(t, getError(other.Clone(ctx, directory, f.getPath("cloned"))), fs.ErrPermission)
	for range 2 {
		require.ErrorIs(t, getError(other.History(ctx, secret)), fs.ErrPermission)
		require.ErrorIs(t, getError(other.Restore(ctx, secret, client.RestoreOptions{Destination: stolen + "/secret"})),
			fs.ErrPermission)
		require.ErrorIs(t, getError(other.Restore(ctx, directory, client.RestoreOptions{Destination: stolen})),
			fs.ErrPermission)
		require.ErrorIs(t, getError(f.Stat(ctx, stolen+"/secret")), fs.ErrNotExist)
		require.NoError(t, owner.RemoveAll(ctx, directory))
	}
	require.NoError(t, getError(owner.Restore(ctx, directory, client.RestoreOptions{})))
	f.requireText("private/secret", "second")
}

func TestContentsFromPrivateTreeStayPrivateUnderPublicName(t *testing.T) {
	f := newFixture(t)
	ctx, owner, other := t.Context(), f.WithUser(alice), f.WithUser(bob)
	private, public := f.getPath("private/file"), f.getPath("public")
	require.NoError(t, errors.Join(
		owner.Mkdir(ctx, f.getPath("private"), 0o700),
		owner.WriteFile(ctx, private, []byte("secret draft"), 0o644),
		owner.WriteFile(ctx, private, []byte("published"), 0o644),
		owner.Link(ctx, private, public),
	))
	options := client.RestoreOptions{Destination: f.getPath("restored")}
	require.ErrorIs(t, getError(other.Restore(ctx, public, options)), client.ErrNoRevision)

	require.NoError(t, errors.Join(owner.Remove(ctx, public),
		owner.WriteFile(ctx, private, []byte("secret sequel"), 0o644)))
	require.ErrorIs(t, getError(other.Restore(ctx, public, options)), fs.ErrNotExist)
	require.NoError(t, owner.Remove(ctx, private))
	require.ErrorIs(t, getError(other.Restore(ctx, public, options)), fs.ErrNotExist)
	require.NoError(t, getError(owner.Restore(ctx, public, options)))
}

func TestQuotaLimitsProject(t *testing.T) {
	f := newFixture(t)
	ctx, project := t.Context(), f.getPath("project")
	f.writeText("project/a/existing", generateText(1000))
	limit := client.QuotaAmount{Bytes: 4000, Files: 100}
	require.NoError(t, f.SetQuota(ctx, project, limit))
	quotas, err := f.ListQuotas(ctx)
	require.NoError(t, err)
	index := slices.IndexFunc(quotas, func(quota client.Quota) bool { return quota.Path == project })
	require.GreaterOrEqual(t, index, 0)
	require.Equal(t, limit, quotas[index].Limit)
	require.Equal(t, client.QuotaAmount{Bytes: 1000, Files: 3}, quotas[index].Usage)

	// The limit reaches the other shards in the background.
	require.Eventually(t, func() bool {
		err := f.WriteFile(ctx, project+"/a/large", []byte(generateText(5000)), 0o644)
		return errors.Is(errors.Join(err, f.Remove(ctx, project+"/a/large")), syscall.EDQUOT)
	}, 30*time.Second, 50*time.Millisecond)
	require.ErrorIs(t, f.Rename(ctx, project+"/a", f.getPath("outside")), syscall.EXDEV)

	require.NoError(t, f.RemoveQuota(ctx, project))
	f.writeText("project/a/large", generateText(5000))
	require.NoError(t, f.Rename(ctx, project+"/a", f.getPath("outside")))
	require.ErrorIs(t, f.RemoveQuota(ctx, project), client.ErrNoQuota)
}

func TestQuotaEndsWithItsDirectory(t *testing.T) {
	f := newFixture(t)
	ctx, project, survivor := t.Context(), f.getPath("project"), f.getPath("survivor")
	f.writeText("project/file", "")
	require.NoError(t, f.SetQuota(ctx, project, client.QuotaAmount{Bytes: 4321}))
	require.NoError(t, f.Link(ctx, project+"/file", survivor))
	overwriteSurvivor := func() error {
		return errors.Join(f.WriteFile(ctx, survivor, []byte(generateText(5000)), 0o644),
			f.WriteFile(ctx, survivor, nil, 0o644))
	}
	require.Eventually(t, func() bool {
		return errors.Is(overwriteSurvivor(), syscall.EDQUOT)
	}, 30*time.Second, 50*time.Millisecond)

	require.NoError(t, f.RemoveAll(ctx, project))
	quotas, err := f.ListQuotas(ctx)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(quotas, func(quota client.Quota) bool { return quota.Limit.Bytes == 4321 }))
	require.Eventually(t, func() bool { return overwriteSurvivor() == nil }, time.Minute, 250*time.Millisecond)

	// The lifted limit returns with the directory.
	f.requireCommand("restore", project)
	f.requireQuota(project, client.QuotaAmount{Bytes: 4321})
}

func TestFailedRestoreLeavesNoEmptyDirectory(t *testing.T) {
	f := newFixture(t)
	ctx, user := t.Context(), f.WithUser(alice)
	f.writeText("tree/nested/private", "secret")
	require.NoError(t, f.Chmod(ctx, f.getPath("tree/nested/private"), 0o600))
	require.NoError(t, f.RemoveAll(ctx, f.getPath("tree")))
	for _, source := range []string{"tree", "tree/nested/private"} {
		_, err := user.Restore(ctx, f.getPath(source), client.RestoreOptions{
			Destination: f.getPath("missing/ancestors/copy"),
		})
		require.ErrorIs(t, err, syscall.EACCES)
		require.ErrorIs(t, getError(f.Lstat(ctx, f.getPath("missing"))), syscall.ENOENT)
	}
}

// A restore skips the names that exist, so it must never leave an incomplete one.
func TestInterruptedRestoreCanBeRepeated(t *testing.T) {
	const fileCount = 100
	f := newFixture(t)
	getName := func(index int) string { return fmt.Sprintf("tree/directory%d/file%d", index%5, index) }
	for index := range fileCount {
		f.writeText(getName(index), getName(index))
	}
	require.NoError(t, f.RemoveAll(t.Context(), f.getPath("tree")))
	for timeout := time.Millisecond; ; timeout += timeout / 4 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, err := f.Restore(ctx, f.getPath("tree"), client.RestoreOptions{})
		cancel()
		// An attempt can time out after it has published the tree, which must then be complete.
		if err == nil || errors.Is(err, client.ErrDirectoryExists) {
			break
		}
		require.Less(t, timeout, time.Minute, "%v", err)
	}
	for index := range fileCount {
		f.requireText(getName(index), getName(index))
		require.EqualValues(t, 0o644, f.statPath(getName(index)).Mode().Perm())
		require.EqualValues(t, 0o755, f.statPath(path.Dir(getName(index))).Mode().Perm())
	}
}

func TestConcurrentRestoresShareTheirMissingAncestors(t *testing.T) {
	f := newFixture(t)
	racers := f.connectRacers()
	getName := func(index int) string { return fmt.Sprint("tree/nested/file", index) }
	revisions := make([]string, len(racers))
	for index := range racers {
		f.writeText(getName(index), getName(index))
		f.writeText(getName(index), "overwritten")
		history, err := f.History(t.Context(), f.getPath(getName(index)))
		require.NoError(t, err)
		revisions[index] = history[0].ID
	}
	f.runRace(racers, func(index int, racer *client.Client) error {
		options := client.RestoreOptions{Revision: revisions[index], Destination: f.getPath("copy/./" + getName(index))}
		return getError(racer.Restore(t.Context(), f.getPath(getName(index)), options))
	})
	for index := range racers {
		f.requireText("copy/"+getName(index), getName(index))
	}
	entries, err := f.ReadDir(t.Context(), f.root)
	require.NoError(t, err)
	require.Len(t, entries, 2)
}

func TestDiskUsageConfirmsNoGuessOfAnUnreadableFile(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	require.NoError(t, errors.Join(
		f.Mkdir(ctx, f.getPath("scratch"), 0o755),
		f.WriteFile(ctx, f.getPath("scratch/private"), []byte("positive"), 0o600),
		f.WriteFile(ctx, f.getPath("scratch/guess"), []byte("positive"), 0o644),
	))
	for user, expectedBytes := range map[uint32]int64{0: 8, 2001: 16} {
		usage, err := f.WithUser(client.User{UID: user, GID: user}).DiskUsage(ctx, f.getPath("scratch"))
		require.NoError(t, err)
		require.Equal(t, expectedBytes, usage.DeduplicatedBytes, "uid %d", user)
	}
}
