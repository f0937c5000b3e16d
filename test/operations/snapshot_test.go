package operations

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// requireSnapshotFiles restores a snapshot of writeFiles to its absent directory, and reads it.
func (f fixture) requireSnapshotFiles(directory, name string, count int) {
	f.RequireCommand("snapshot", "restore", directory, name, "--to", directory)
	f.requireFiles(directory, count)
}

func lookupTopDirectory(t *testing.T, files *client.Client, name string) uint64 {
	state, err := clientcore.Get(files).Meta.Lookup(t.Context(), nil, 1, name)
	require.NoError(t, err)
	return state.Attributes.Inode
}

func TestSnapshotIsConsistentDuringRenamesAcrossShards(t *testing.T) {
	f := startFixture(t, 3)
	files, ctx := f.Connect(t), t.Context()
	for index := range directoryCount {
		writeFiles(t, files, fmt.Sprint("/d", index), 0)
	}
	const moverCount = 8
	for mover := range moverCount {
		getFile := func(step int) string { return fmt.Sprintf("/d%d/file%d.%d", step%directoryCount, mover, step) }
		getMarker := func(step int) string { return fmt.Sprintf("/d%d/marker%d.%d", mover, mover, step) }
		require.NoError(t, files.WriteFile(ctx, getFile(0), nil, 0o644))
		require.NoError(t, files.WriteFile(ctx, getMarker(0), nil, 0o644))
		defer repeatInBackground(t, func(step int) error {
			if err := files.Rename(ctx, getFile(step), getFile(step+1)); err != nil {
				return err
			}
			return files.Rename(ctx, getMarker(step), getMarker(step+1))
		})()
	}
	store := snapshot.NewStore(clientcore.Get(f.Connect(t)))
	for index := range 30 {
		created, err := store.CreateSnapshot(ctx, snapshot.Request{Directory: 1, Path: "/", Name: fmt.Sprint(index)})
		require.NoError(t, err)
		steps := make(map[string]int)
		for directory, err := range snapshottree.Entries.ReadItems(ctx, store.ReadNode, created.Root, nil) {
			require.NoError(t, err)
			for entry, err := range snapshottree.Entries.ReadItems(ctx, store.ReadNode, directory, nil) {
				require.NoError(t, err)
				name, step, _ := strings.Cut(string(entry.Name), ".")
				require.NotContains(t, steps, name)
				steps[name], err = strconv.Atoi(step)
				require.NoError(t, err)
			}
		}
		require.Len(t, steps, 2*moverCount)
		for mover := range moverCount {
			require.Contains(t, []int{0, 1}, steps[fmt.Sprint("file", mover)]-steps[fmt.Sprint("marker", mover)])
		}
	}
}

func TestSnapshotKeepsItsBlocksUntilItIsDeleted(t *testing.T) {
	f := startFixture(t, 3)
	files, ctx := f.Connect(t), t.Context()
	writeFiles(t, files, "/data", 20)
	f.RequireCommand("snapshot", "create", "/data", "first")
	require.NoError(t, files.RemoveAll(ctx, "/data/19"))
	f.RequireCommand("snapshot", "create", "/data", "second")
	require.NoError(t, files.RemoveAll(ctx, "/data"))
	require.NoError(t, files.Close())
	require.Zero(t, f.collectGarbage("--retention", "0s"))
	require.Equal(t, "removed   19\n", f.RequireCommand("snapshot", "diff", "/data", "first", "second"))

	f.RequireCommand("snapshot", "delete", "/data", "first")
	f.collectGarbage("--retention", "0s")
	f.waitUntil("only 19 data blocks and one tree block remain", func() bool { return f.countBlockCopies() == 3*20 })
	f.RequireCommand("fsck")
	f.RequireCommand("snapshot", "delete", "/data", "second")
	f.collectGarbage("--retention", "0s")
	f.waitUntil("no block remains", func() bool { return f.countBlockCopies() == 0 })
}

func TestSnapshotOfDeletedTreeIsPublishedOnlyUnderItsPin(t *testing.T) {
	f := startFixture(t, 3)
	files, ctx := f.Connect(t), t.Context()
	writeFiles(t, files, "/pinned", 10)
	writeFiles(t, files, "/unpinned", 10)
	store := snapshot.NewStore(clientcore.Get(f.Connect(t)))
	cut, err := store.TakeCut(ctx, 2*time.Second)
	require.NoError(t, err)
	exports := make(map[string]*snapshot.Export)
	for _, name := range []string{"pinned", "unpinned"} {
		directory := lookupTopDirectory(t, files, name)
		require.NoError(t, files.RemoveAll(ctx, name))
		exports[name], err = store.ExportTree(ctx, cut, directory, nil)
		require.NoError(t, err)
	}
	require.NoError(t, files.Close())
	_, err = store.PublishExport(ctx, exports["pinned"], snapshot.Request{Path: "/pinned", Name: "s"})
	require.NoError(t, err)

	cut.Close()
	f.collectGarbage("--retention", "0s")
	_, err = store.PublishExport(ctx, exports["unpinned"], snapshot.Request{Path: "/unpinned", Name: "s"})
	require.Error(t, err)
	_, err = store.PublishExport(ctx, exports["pinned"], snapshot.Request{Path: "/pinned", Name: "late"})
	require.True(t, fserr.Is(err, fserr.Fenced), "%v", err)
	f.requireSnapshotFiles("/pinned", "s", 10)
}

func TestSnapshotLosesNoMarkToConcurrentCompaction(t *testing.T) {
	f := startFixture(t, 3)
	files, ctx := f.Connect(t), t.Context()
	writeFiles(t, files, "/data", 0)
	store, directory := snapshot.NewStore(clientcore.Get(files)), lookupTopDirectory(t, files, "data")
	ticks := time.Tick(25 * time.Millisecond)
	stop := repeatInBackground(t, func(int) error {
		<-ticks
		return store.DeleteSnapshots(ctx, directory)
	})
	const snapshotCount = 10
	for index := range snapshotCount {
		path := fmt.Sprint("/data/", index)
		require.NoError(t, files.WriteFile(ctx, path, generateContents(path), 0o644))
		_, err := files.CreateSnapshot(ctx, "/data", fmt.Sprint(index), client.SnapshotOptions{})
		require.NoError(t, err)
		require.NoError(t, files.RemoveAll(ctx, path))
	}
	stop()
	require.NoError(t, files.Close())
	require.Zero(t, f.collectGarbage("--retention", "0s"))
	f.RequireCommand("fsck")
}

func TestBackupRestoresSnapshotThatWasDeletedLater(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/data", 10)
	f.RequireCommand("snapshot", "create", "/data", "s")
	require.NoError(t, files.RemoveAll(t.Context(), "/data"))
	require.NoError(t, files.Close())
	f.collectGarbage("--retention", "0s")
	path, _ := f.createBackup()
	f.RequireCommand("snapshot", "delete", "/data", "s")
	f.collectGarbage("--retention", "0s")

	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()
	f.requireHealthy()
	f.collectGarbage("--retention", "0s")
	f.requireSnapshotFiles("/data", "s", 10)
	f.RequireCommand("snapshot", "create", "/data", "after")
}

func TestLostSnapshotFailsFsckAndRestore(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/data", 10)
	f.RequireCommand("snapshot", "create", "/data", "s")
	require.NoError(t, files.RemoveAll(t.Context(), "/data"))
	require.NoError(t, files.Close())
	f.collectGarbage("--retention", "0s")
	require.Equal(t, 3, corruptStoredCopies(t, f.Directory, generateContents("/data/3")))

	result := f.RunCommand("fsck")
	require.Equal(t, 10, result.ExitCode)
	require.Contains(t, result.Stdout, "in the snapshots of \"/data\"")
	require.Equal(t, 1, f.RunCommand("snapshot", "restore", "/data", "s", "--to", "/data").ExitCode)
	_, err := f.Connect(t).Stat(t.Context(), "/data")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

// corruptStoredCopies changes one byte of contents in each local file below directory that has them.
func corruptStoredCopies(t *testing.T, directory string, contents []byte) (copyCount int) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || !strings.Contains(path, string(localcluster.RoleStorage)) {
			return err
		}
		stored, err := os.ReadFile(path)
		if offset := bytes.Index(stored, contents); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			defer file.Close()
			_, err = file.WriteAt([]byte{^contents[0]}, int64(offset))
			copyCount++
			return err
		}
		return err
	}))
	return copyCount
}

func TestSnapshotSurvivesRestartOfAllMetadataNodesDuringExport(t *testing.T) {
	f := startFixture(t, 3)
	files, ctx := f.Connect(t), t.Context()
	writeFiles(t, files, "/data", 0)
	const childCount = 2500
	var creations errgroup.Group
	creations.SetLimit(64)
	for index := range childCount {
		creations.Go(func() error { return files.Mkdir(ctx, fmt.Sprint("/data/", index), 0o755) })
	}
	require.NoError(t, creations.Wait())
	restartNodes := sync.OnceFunc(func() {
		assert.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
		f.StartStoppedNodes()
	})
	options := client.SnapshotOptions{ReportProgress: func(uint64) { restartNodes() }}
	created, err := files.CreateSnapshot(ctx, "/data", "s", options)
	require.NoError(t, err)
	require.EqualValues(t, childCount+1, created.DirectoryCount)
}
