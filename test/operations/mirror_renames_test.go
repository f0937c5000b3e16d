package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
)

// requireRestoredDigest restores the snapshot that arguments select.
func (f mirrorFixture) requireRestoredDigest(expectedDigest string, arguments ...string) {
	f.t.Helper()
	f.requireMirror(append([]string{"restore", "TARGET", "/copy"}, arguments...)...)
	require.Equal(f.t, expectedDigest, f.computeDigest("/copy"))
	require.NoError(f.t, f.files.RemoveAll(f.t.Context(), "/copy"))
}

func TestMirrorKeepsArchiveAfterDeletionOfItsDirectory(t *testing.T) {
	for name, recordRename := range map[string]func(f mirrorFixture){
		"push of the new path": func(f mirrorFixture) { f.requireMirror("push", "/archive", "TARGET") },
		"push of the old path": func(f mirrorFixture) { f.pushNewFile("sunday", "--keep", "1") },
	} {
		t.Run(name, func(t *testing.T) {
			f := startMirrorFixture(t)
			archivedDigest := f.pushNewFile("final")
			require.NoError(t, f.files.Rename(t.Context(), "/data", "/archive"))
			recordRename(f)
			require.NoError(t, f.files.RemoveAll(t.Context(), "/archive"))
			f.pushNewFile("monday", "--keep", "1")
			f.RequireCommand("snapshot", "delete", "/data", "final")
			f.requireRestoredDigest(archivedDigest, "--path", "/archive")

			require.NoError(t, f.files.Mkdir(t.Context(), "/archive", 0o755))
			f.createSnapshot("/archive", "unrelated")
			f.requireMirror("push", "/archive", "TARGET", "--keep", "1")
			f.pushNewFile("tuesday", "--keep", "1")
			require.Equal(t, []string{"final", "unrelated", "tuesday"}, f.listMirroredNames())
		})
	}
}

func TestMirrorAdoptsOnlyTheRestoredDirectory(t *testing.T) {
	lost, cluster := startMirrorFixture(t), testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3})
	f := mirrorFixture{fixture{cluster, t}, cluster.Connect(t), lost.options}
	for _, name := range []string{"unmarked", "marked"} {
		lost.pushNewFile(name)
		require.NoError(t, lost.files.Rename(t.Context(), "/data", "/"+name))
	}
	lost.pushNewFile("monday")

	// Release 0.6.0 leaves the roots of a renamed directory unchanged.
	opened := f.openTarget()
	root, err := mirror.FindNewestRoot(t.Context(), opened, mirror.Selector{Name: "unmarked"})
	require.NoError(t, err)
	root.Path, root.IsSuperseded = []byte("/data"), false
	encoded, err := root.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, opened.PutRecord(t.Context(), root.ID, encoded))

	f.requireMirror("restore", "TARGET", "/data")
	for _, name := range []string{"tuesday", "wednesday"} {
		digest := f.pushNewFile(name, "--keep", "1", "--adopt")
		require.Equal(t, []string{"unmarked", "marked", name}, f.listMirroredNames())
		f.requireRestoredDigest(digest, "--path", "/data")
	}
}

func TestMirrorRestoresPresentDirectoryWithOlderSnapshot(t *testing.T) {
	for name, isDeleted := range map[string]bool{"renamed": false, "deleted": true} {
		t.Run(name, func(t *testing.T) {
			f, ctx := startMirrorFixture(t), t.Context()
			writeFiles(t, f.files, "/staged", 1)
			expectedDigest := f.createSnapshot("/staged", "staged")
			formerDigest := f.pushNewFile("former")
			require.NoError(t, f.files.Rename(ctx, "/data", "/former"))
			if isDeleted {
				require.NoError(t, f.files.RemoveAll(ctx, "/former"))
			}
			require.NoError(t, f.files.Rename(ctx, "/staged", "/data"))
			f.requireMirror("push", "/data", "TARGET", "--keep", "1")
			f.requireRestoredDigest(expectedDigest, "--path", "/data")
			f.requireRestoredDigest(formerDigest, "--snapshot", "former")
			if !isDeleted {
				require.NoError(t, f.files.Rename(ctx, "/data", "/staged"))
				require.NoError(t, f.files.Rename(ctx, "/former", "/data"))
				f.requireMirror("push", "/data", "TARGET", "--keep", "1")
				f.requireRestoredDigest(formerDigest)
			}
		})
	}
}

func TestMirrorExpiresOnlyDirectoriesThatWereDeletedAtThePushedPath(t *testing.T) {
	f, ctx := startMirrorFixture(t), t.Context()
	archive := func(path string) {
		require.NoError(t, f.files.Rename(ctx, "/data", path))
		require.NoError(t, f.files.RemoveAll(ctx, path))
	}
	f.pushNewFile("deleted")
	require.NoError(t, f.files.RemoveAll(ctx, "/data"))
	archivedDigest := f.pushNewFile("archived")
	require.NoError(t, f.files.Mkdir(ctx, "/old", 0o755))
	archive("/old/2025")
	require.NoError(t, f.files.RemoveAll(ctx, "/old"))
	f.pushNewFile("pushed")
	f.requireRestoredDigest(archivedDigest, "--path", "/data", "--snapshot", "archived")
	f.requireRestoredDigest(f.computeDigest("/data"))

	require.NoError(t, f.files.Rename(ctx, "/data", "/2026"))
	require.NoError(t, f.files.WriteFile(ctx, "/2026/late", nil, 0o644))
	lateDigest := f.createSnapshot("/2026", "late")
	require.NoError(t, f.files.RemoveAll(ctx, "/2026"))
	f.requireMirror("push", "/2026", "TARGET")
	f.requireRestoredDigest(lateDigest, "--path", "/2026")

	f.pushNewFile("untraceable")
	archive("/2027")
	require.NoError(t, f.files.Close())
	f.collectGarbage("--retention", "0s")
	f.files = f.Connect(t)
	for _, name := range []string{"monday", "tuesday"} {
		f.pushNewFile(name, "--keep", "1")
		require.Equal(t, []string{"archived", "pushed", "late", "untraceable", name}, f.listMirroredNames())
	}
}

// pushNewDirectory creates a directory at path with the snapshot "final", and pushes it with --keep 1.
func (f mirrorFixture) pushNewDirectory(path string) (digest string, inode uint64) {
	writeFiles(f.t, f.files, path, 1)
	digest = f.createSnapshot(path, "final")
	f.requireMirror("push", path, "TARGET", "--keep", "1")
	info, err := f.files.Stat(f.t.Context(), path)
	require.NoError(f.t, err)
	return digest, info.Sys().(*client.Attributes).Inode
}

func TestMirrorKeepsDirectoryWhoseInodeNumberANewerBackupHas(t *testing.T) {
	f, ctx := startMirrorFixture(t), t.Context()
	restoreBackup := func(path string) {
		require.NoError(t, f.files.Close())
		f.restoreBackup(path)
		f.files = f.Connect(t)
	}
	require.NoError(t, f.files.MkdirAll(ctx, "/lab/runs", 0o755))
	olderPath, _ := f.createBackup()
	_, inode := f.pushNewDirectory("/lab/runs/restored")
	newerPath, _ := f.createBackup()
	restoreBackup(olderPath)
	lostDigest, lostInode := f.pushNewDirectory("/lab/runs/lost")
	require.Equal(t, inode, lostInode)
	restoreBackup(newerPath)

	for _, name := range []string{"monday", "tuesday"} {
		restoredDigest := f.createSnapshot("/lab/runs/restored", name)
		f.requireMirror("push", "/lab/runs/restored", "TARGET", "--keep", "1")
		require.Equal(t, []string{"final", "final", name}, f.listMirroredNames())
		f.requireRestoredDigest(restoredDigest, "--path", "/lab/runs/restored")
	}
	f.requireRestoredDigest(lostDigest, "--path", "/lab/runs/lost")
}

func TestMirrorKeepsDirectoryWhoseInodeNumberIsReusedAfterARestore(t *testing.T) {
	f, ctx := startMirrorFixture(t), t.Context()
	f.pushNewFile("monday")
	require.NoError(t, f.files.MkdirAll(ctx, "/lab/runs", 0o755))
	backupPath, _ := f.createBackup()
	f.pushNewFile("tuesday", "--keep", "1")
	lostDigest, lostInode := f.pushNewDirectory("/lab/runs/lost")
	require.NoError(t, f.files.Close())
	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", backupPath)
	f.StartStoppedNodes()
	f.files = f.Connect(t)

	_, inode := f.pushNewDirectory("/lab/runs/new")
	require.Equal(t, lostInode, inode)
	f.requireRestoredDigest(lostDigest, "--path", "/lab/runs/lost")
	recreatedDigest, _ := f.pushNewDirectory("/lab/runs/lost")
	f.requireRestoredDigest(recreatedDigest, "--path", "/lab/runs/lost")
	f.pushNewFile("wednesday", "--keep", "1")
	require.Equal(t, []string{"final", "final", "final", "wednesday"}, f.listMirroredNames())
}

func TestMirrorRestoresNoDirectoryThatWasOnlyDeletedAtThePath(t *testing.T) {
	f, ctx := startMirrorFixture(t), t.Context()
	expectedDigest := f.pushNewFile("current")
	writeFiles(t, f.files, "/staging", 1)
	f.createSnapshot("/staging", "rejected")
	f.requireMirror("push", "/staging", "TARGET")
	require.NoError(t, f.files.Rename(ctx, "/data", "/previous"))
	require.NoError(t, f.files.Rename(ctx, "/staging", "/data"))
	require.NoError(t, f.files.RemoveAll(ctx, "/data"))
	require.NoError(t, f.files.Rename(ctx, "/previous", "/data"))
	f.requireMirror("push", "/staging", "TARGET")
	f.requireRestoredDigest(expectedDigest, "--path", "/data")
}
