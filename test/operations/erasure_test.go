package operations

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/erasure"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// erasureFixture has a file at erasedPath, whose name and bytes are canaries.
type erasureFixture struct {
	mirrorFixture
	erasedPath, receiptPath string
	canaries                []string
}

func newErasureFixture(f mirrorFixture) *erasureFixture {
	name := rand.Text()
	require.NoError(f.t, f.files.MkdirAll(f.t.Context(), "/runs/42", 0o755))
	return &erasureFixture{f, "/runs/42/" + name, filepath.Join(f.t.TempDir(), "receipt.json"), []string{name}}
}

// writeRevision fills a file with a new canary.
func (f *erasureFixture) writeRevision(path string, byteCount int) {
	canary := rand.Text()
	f.canaries = append(f.canaries, canary)
	contents := bytes.Repeat([]byte(canary), byteCount/len(canary))
	require.NoError(f.t, f.files.WriteFile(f.t.Context(), path, contents, 0o644))
}

// readTable returns all keys and values of a Pebble table, which compresses them.
func readTable(t *testing.T, encoded []byte) (decoded []byte) {
	reader, err := sstable.NewMemReader(encoded, sstable.ReaderOptions{})
	if err != nil {
		return nil // It is being written.
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	require.NoError(t, err)
	for pair := iterator.First(); pair != nil; pair = iterator.Next() {
		value, _, err := pair.Value(nil)
		require.NoError(t, err)
		decoded = append(append(decoded, pair.K.UserKey...), value...)
	}
	require.NoError(t, iterator.Close())
	return decoded
}

// findCanaries returns the files of the cluster, including its logs, that have any canary.
func (f *erasureFixture) findCanaries() (paths []string) {
	require.NoError(f.t, filepath.WalkDir(f.Directory, func(path string, entry fs.DirEntry, err error) error {
		if len(f.Mounts) > 0 && path == f.Mounts[0] {
			return fs.SkipDir
		}
		if err != nil || !entry.Type().IsRegular() {
			return nil // A running node deletes files.
		}
		contents, _ := os.ReadFile(path)
		if filepath.Ext(path) == ".sst" {
			contents = append(contents, readTable(f.t, contents)...)
		}
		for _, canary := range f.canaries {
			if bytes.Contains(contents, []byte(canary)) {
				paths = append(paths, path)
				break
			}
		}
		return nil
	}))
	return paths
}

func (f *erasureFixture) runErase(expectedExitCode int, arguments ...string) erasure.Receipt {
	f.t.Helper()
	result := f.RunCommand(append([]string{"erase", "--json", "--yes"}, arguments...)...)
	require.Equal(f.t, expectedExitCode, result.ExitCode, "%+v", result)
	return decodeOutput[erasure.Receipt](f.t, result.Stdout)
}

func (f *erasureFixture) listHolders() (holders []string) {
	for _, holder := range f.runErase(0, f.erasedPath, "--dry-run", "--receipt", f.receiptPath+".unused").Holders {
		holders = append(holders, holder.Kind+" "+holder.Name)
	}
	return holders
}

func listProblems(receipt erasure.Receipt) (names []string) {
	for _, outcome := range receipt.Outcomes {
		if outcome.Problem != "" {
			names = append(names, outcome.Name)
		}
	}
	return names
}

func TestEraseRemovesRevisionsFromAllDisks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		StorageCount: 4, MountCount: 1, Configure: func(node localcluster.Node, file *config.File) {
			if node.Role == localcluster.RoleMount {
				file.Client.DiskCacheDirectory, file.Client.DiskCacheSize.Bytes = "cache", 256<<20
			}
		},
	})
	f, ctx := newErasureFixture(mirrorFixture{fixture: fixture{cluster, t}, files: cluster.Connect(t)}), t.Context()
	require.NoError(t, f.files.WriteFile(ctx, "/runs/42/other", []byte("old"), 0o644))
	f.writeRevision(f.erasedPath, 10_000)
	beforeRewrite := time.Now()
	require.NoError(t, f.files.WriteFile(ctx, "/runs/42/other", []byte("new"), 0o644))
	f.writeRevision(f.erasedPath, 1<<20)
	f.collectGarbage() // This moves the history so far into batches.
	temporaryName := rand.Text()
	f.canaries = append(f.canaries, temporaryName)
	f.writeRevision("/"+temporaryName, 9<<20)
	require.NoError(t, f.files.Rename(ctx, "/"+temporaryName, f.erasedPath))
	require.NoError(t, f.files.SetXattr(ctx, f.erasedPath, "user.participant", []byte(f.canaries[0])))
	_, err := os.ReadFile(f.Mounts[0] + f.erasedPath)
	require.NoError(t, err)
	f.waitUntil("the disk cache has the file", func() bool {
		return bytes.Contains(fmt.Append(nil, f.findCanaries()), []byte("/cache/"))
	})

	require.Contains(t, f.RunCommand("erase", f.erasedPath).Stderr, `the answer was not "yes"`)
	require.Contains(t, f.RunCommand("erase", "/runs/42").Stderr, "is a directory")
	stopWriter := f.startWriter("/busy")
	receipt := f.runErase(0, f.erasedPath, "--receipt", f.receiptPath)
	writtenCount := stopWriter()
	require.True(t, receipt.IsComplete)
	require.Len(t, receipt.Files, 2)
	require.Empty(t, f.findCanaries())
	require.NoFileExists(t, f.Mounts[0]+f.erasedPath)
	_, err = f.files.History(ctx, f.erasedPath)
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, f.KillNodes(f.Nodes[:len(f.Nodes)-1]))
	f.StartStoppedNodes()
	f.requireHealthy()
	f.requireFiles("/busy", writtenCount)
	_, err = f.files.Restore(ctx, "/runs/42", client.RestoreOptions{At: beforeRewrite, Destination: "/past"})
	require.NoError(t, err)
	require.Equal(t, "/past/other\n", f.RequireCommand("ls", "/past"))
	require.Equal(t, "old", f.RequireCommand("cat", "/past/other"))
	require.Empty(t, f.findCanaries())
}

func TestEraseListsOtherHolders(t *testing.T) {
	f, ctx := newErasureFixture(startMirrorFixture(t)), t.Context()
	createBackup := func() string {
		output := f.RequireCommand("backup", "create", filepath.Join(t.TempDir(), "backup"), "--json")
		return decodeOutput[struct{ ID string }](t, output).ID
	}
	createBackup()
	f.createSnapshot("/runs", "before")
	f.writeRevision(f.erasedPath, 10_000)
	require.Empty(t, f.listHolders())
	f.RequireCommand("seal", "/runs/42")
	require.Equal(t, []string{"seal " + f.erasedPath}, f.listHolders())
	f.RequireCommand("unseal", "/runs/42")

	// Only the path leads to the first revision, because history drops it.
	f.createSnapshot("/runs", "first")
	f.requireMirror("push", "/runs", "TARGET")
	backupID := createBackup()
	f.writeRevision(f.erasedPath, 10_000)
	f.collectGarbage("--retention", "0s")
	require.NoError(t, f.files.Link(ctx, f.erasedPath, "/link"))
	require.NoError(t, f.files.Mkdir(ctx, "/copies", 0o755))
	f.RequireCommand("clone", f.erasedPath, "/copies/clone")
	f.createSnapshot("/copies", "clones")
	require.ElementsMatch(t, []string{
		"name /link", "file /copies/clone", "snapshot /runs first", "snapshot /copies clones", "backup " + backupID,
		"mirror " + f.options.Location + ": /runs first",
	}, f.listHolders())
	f.runErase(1, f.erasedPath, "--receipt", f.receiptPath)
	require.NoFileExists(t, f.receiptPath)

	require.NoError(t, f.files.Remove(ctx, "/link"))
	require.NoError(t, f.files.RemoveAll(ctx, "/copies"))
	require.NoError(t, f.files.RemoveAll(ctx, "/runs/42"))
	f.RequireCommand("snapshot", "delete", "/runs", "first")
	f.RequireCommand("snapshot", "delete", "/copies", "clones")
	f.RequireCommand("backup", "release", backupID)
	require.Equal(t, []string{"mirror " + f.options.Location + ": /runs first"}, f.listHolders())
	f.requireMirror("delete", "TARGET", "first")
	movedKeyPath := f.options.KeyFile + ".moved"
	require.NoError(t, os.Rename(f.options.KeyFile, movedKeyPath))
	require.Equal(t, []string{"mirror " + f.options.Location}, f.listHolders())

	receipt := f.runErase(0, f.erasedPath, "--receipt", f.receiptPath, "--key-file", movedKeyPath)
	require.Equal(t, "/copies/clone", receipt.Files[len(receipt.Files)-1].Path)
	require.Empty(t, f.findCanaries())
	f.requireHealthy()
}

func TestEraseResumesAfterNodesReturn(t *testing.T) {
	base := startFixture(t, 4)
	f := newErasureFixture(mirrorFixture{fixture: base, files: base.Connect(t)})
	f.writeRevision(f.erasedPath, 20<<20)
	openFile, err := f.files.Open(t.Context(), f.erasedPath)
	require.NoError(t, err)
	absent := []localcluster.Node{f.ListNodes(localcluster.RoleMeta)[2], f.ListNodes(localcluster.RoleStorage)[0]}
	require.NoError(t, f.KillNodes(absent))
	receipt := f.runErase(exitUnhealthy, f.erasedPath, "--receipt", f.receiptPath)
	require.False(t, receipt.IsComplete)
	require.Subset(t, listProblems(receipt), []string{absent[0].Name, absent[1].Name, f.erasedPath})
	require.NoError(t, openFile.Close())

	f.StartStoppedNodes()
	f.RequireCommand("status", "--wait", "1m")
	require.NotEmpty(t, f.findCanaries())
	require.True(t, f.runErase(0, "--resume", f.receiptPath).IsComplete)
	require.Empty(t, f.findCanaries())
}
