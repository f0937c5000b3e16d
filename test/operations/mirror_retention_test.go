package operations

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
)

// listMirroredNames returns the names of the snapshots at the target, oldest first.
func (f mirrorFixture) listMirroredNames() (names []string) {
	for _, row := range decodeOutput[[]struct{ Name string }](f.t, f.requireMirror("list", "TARGET", "--json")) {
		names = append(names, row.Name)
	}
	return names
}

// pushNewFile adds the file name to /data, and pushes a snapshot with the same name. It returns the digest.
func (f mirrorFixture) pushNewFile(name string, arguments ...string) string {
	require.NoError(f.t, f.files.MkdirAll(f.t.Context(), "/data", 0o755))
	require.NoError(f.t, f.files.WriteFile(f.t.Context(), "/data/"+name, generateContents(name), 0o644))
	digest := f.createSnapshot("/data", name)
	f.requireMirror(append([]string{"push", "/data", "TARGET"}, arguments...)...)
	return digest
}

func TestMirrorExpiresSnapshotsOfAnotherClusterOnlyAfterAdoption(t *testing.T) {
	first, cluster := startMirrorFixture(t), testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3})
	second := mirrorFixture{fixture{cluster, t}, cluster.Connect(t), first.options}
	first.pushNewFile("first-1", "--keep", "1")
	second.pushNewFile("second-1", "--keep", "1")
	digest := second.pushNewFile("second-2", "--keep", "1")
	require.Contains(t, first.requireMirror("push", "/data", "TARGET", "--keep", "1"), "pushed 0 snapshots")
	require.Equal(t, []string{"first-1", "second-2"}, first.listMirroredNames())
	first.requireMirrorFailure(1, "several directories or clusters", "restore", "TARGET", "/copy", "--path", "/data")

	require.Contains(t, second.requireMirror("push", "/data", "TARGET", "--keep", "2", "--adopt"), "adopted 1 snapshot")
	second.requireMirror("restore", "TARGET", "/copy")
	require.Equal(t, digest, second.computeDigest("/copy"))
	second.pushNewFile("second-3", "--keep", "2")
	require.Equal(t, []string{"second-2", "second-3"}, second.listMirroredNames())
}

func TestMirrorKeepsSnapshotsOfRenamedDirectory(t *testing.T) {
	f := startMirrorFixture(t)
	archivedDigest := f.pushNewFile("final", "--keep", "1")
	require.NoError(t, f.files.Rename(t.Context(), "/data", "/archive"))
	require.NoError(t, f.files.Mkdir(t.Context(), "/data", 0o755))
	f.requireMirrorFailure(1, "/data has no snapshot", "push", "/data", "TARGET")
	require.Contains(t, f.RequireCommand("mirror", "status"), "/archive ")

	f.pushNewFile("final", "--keep", "1")
	f.requireMirrorFailure(1, `2 snapshots called "final"`, "delete", "TARGET", "final")
	f.requireMirror("push", "/archive", "TARGET")
	f.requireMirror("restore", "TARGET", "/copy", "--path", "/archive")
	require.Equal(t, archivedDigest, f.computeDigest("/copy"))

	require.NoError(t, f.files.RemoveAll(t.Context(), "/data"))
	require.NoError(t, f.files.Mkdir(t.Context(), "/data", 0o755))
	f.requireMirrorFailure(1, "/data has no snapshot", "push", "/data", "TARGET")
	f.pushNewFile("replacement", "--keep", "1")
	require.Equal(t, []string{"final", "replacement"}, f.listMirroredNames())
}

func TestMirrorPushReplacesBlockThatTargetHasLost(t *testing.T) {
	f := startMirrorFixture(t)
	f.pushNewFile("monday")
	require.NoError(t, f.openTarget().DeleteBlock(t.Context(), block.Sum(generateContents("monday"))))
	f.pushNewFile("tuesday")
	f.requireMirror("verify", "TARGET")
}

func TestMirrorExpiryKeepsLastRestorableSnapshot(t *testing.T) {
	f := startMirrorFixture(t)
	f.pushNewFile("monday")
	f.pushNewFile("tuesday")
	corruptBlock := func(name string) {
		require.NoError(t, f.openTarget().PutBlock(t.Context(), block.Sum(generateContents(name)), []byte("corrupt")))
	}
	corruptBlock("tuesday")
	f.pushNewFile("wednesday", "--keep", "2")
	f.requireMirror("verify", "TARGET")

	corruptBlock("wednesday")
	require.NoError(t, f.files.RemoveAll(t.Context(), "/data/wednesday"))
	require.NoError(t, f.files.Close())
	f.RequireCommand("snapshot", "delete", "/data", "wednesday")
	require.NotZero(t, f.collectGarbage("--retention", "0s"))
	f.waitUntil("two data blocks and two tree blocks remain", func() bool { return f.countBlockCopies() == 3*4 })
	f.requireMirrorFailure(1, "older snapshots were not deleted", "push", "/data", "TARGET", "--keep", "1")
	f.requireMirror("verify", "TARGET", "--snapshot", "tuesday")
}

func TestMirrorPushCreatesNoTargetWhereOneHasDisappeared(t *testing.T) {
	f := startMirrorFixture(t)
	f.pushNewFile("monday")
	require.NoError(t, os.Rename(f.options.Location, f.options.Location+".unmounted"))
	f.createSnapshot("/", "root")
	for _, path := range []string{"/data", "/"} {
		f.requireMirrorFailure(1, "has pushed to "+f.options.Location, "push", path, "TARGET")
	}
	require.NoDirExists(t, f.options.Location)
	require.NoError(t, os.Mkdir(f.options.Location, 0o700))
	f.requireMirrorFailure(1, "has pushed to "+f.options.Location, "push", "/data", "TARGET")
	require.NoFileExists(t, filepath.Join(f.options.Location, "vulcan-mirror.json"))

	f.RequireCommand("mirror", "forget", "/data", f.options.Location)
	f.requireMirrorFailure(2, "is in bits", "push", "/data", "TARGET", "--rate", "100Mb")
	f.requireMirror("push", "/data", "TARGET")
}

func TestMirrorRestoreCreatesPrivateAncestors(t *testing.T) {
	f := startMirrorFixture(t)
	f.pushNewFile("monday")
	f.requireMirror("restore", "TARGET", "/patients/2027/data")
	for _, path := range []string{"/patients", "/patients/2027"} {
		info, err := f.files.Stat(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o700), info.Mode().Perm())
	}
}

// observedTarget calls beforeGet before it reads a block.
type observedTarget struct {
	mirror.Target
	beforeGet func(block.Hash)
}

func (o observedTarget) GetBlock(ctx context.Context, hash block.Hash) ([]byte, error) {
	o.beforeGet(hash)
	return o.Target.GetBlock(ctx, hash)
}

func TestMirrorVerifyIgnoresSnapshotThatIsDeletedMeanwhile(t *testing.T) {
	f := startMirrorFixture(t)
	f.pushNewFile("monday")
	require.NoError(t, f.files.RemoveAll(t.Context(), "/data/monday"))
	f.pushNewFile("tuesday")
	// The deletion precedes the verification of monday, or follows it and removes the base of tuesday.
	for _, precedingBlockCount := range []int64{0, 2} {
		f.requireMirror("push", "/data", "TARGET")
		opened := f.openTarget()
		deleteSnapshot := sync.OnceFunc(func() {
			_, err := mirror.DeleteSnapshots(t.Context(), opened, "", []string{"monday"})
			assert.NoError(t, err)
		})
		observed := observedTarget{opened, func(block.Hash) {
			if precedingBlockCount == 0 {
				deleteSnapshot()
			}
		}}
		result, err := mirror.VerifySnapshots(t.Context(), observed, mirror.Selector{}, func(totals mirror.Totals) {
			if totals.BlockCount == precedingBlockCount {
				deleteSnapshot()
			}
		})
		require.NoError(t, err)
		require.Empty(t, result.Damaged)
		require.Equal(t, []string{"tuesday"}, f.listMirroredNames())
	}
}

func TestMirrorLagsAfterDeletionOfItsNewestSnapshot(t *testing.T) {
	f := startMirrorFixture(t)
	getLagSeconds := func() float64 {
		return decodeOutput[[]struct {
			LagSeconds float64 `json:"lag_seconds"`
		}](t, f.RequireCommand("mirror", "status", "--json"))[0].LagSeconds
	}
	for _, name := range []string{"monday", "tuesday", "wednesday"} {
		f.pushNewFile(name)
	}
	f.requireMirror("delete", "TARGET", "monday")
	require.Zero(t, getLagSeconds())
	f.requireMirror("delete", "TARGET", "wednesday")
	require.Positive(t, getLagSeconds())
	f.requireMirror("push", "/data", "TARGET")
	require.Zero(t, getLagSeconds())
	f.requireMirror("delete", "TARGET", "wednesday", "--config", filepath.Join(t.TempDir(), "absent.toml"))
	knownbug.ExpectFailure(t, "mirror-delete-lag", getLagSeconds() == 0, "a deletion without a cluster leaves no lag")
}

func TestMirrorRestoreSkipsOnlyEntriesWithDamagedBlocks(t *testing.T) {
	f, ctx := startMirrorFixture(t), t.Context()
	for _, path := range []string{"/data", "/data/intact", "/data/lost"} {
		writeFiles(t, f.files, path, 3)
	}
	f.createSnapshot("/data", "monday")
	f.requireMirror("push", "/data", "TARGET")
	opened := f.openTarget()
	root, err := mirror.FindNewestRoot(ctx, opened, mirror.Selector{})
	require.NoError(t, err)
	lost, err := snapshottree.Entries.FindItem(ctx, mirror.NewNodeReader(opened), root.Snapshot.Root, []byte("lost"))
	require.NoError(t, err)
	require.NoError(t, opened.DeleteBlock(ctx, block.Hash(lost.Contents.Hash)))
	require.NoError(t, opened.PutBlock(ctx, block.Sum(generateContents("/data/1")), []byte("corrupt")))

	f.requireMirrorFailure(1, "--skip-damaged restores", "restore", "TARGET", "/copy")
	result := f.RunCommand(f.makeArguments("restore", "TARGET", "/copy", "--skip-damaged", "--json")...)
	require.Equal(t, 3, result.ExitCode, "%+v", result)
	report := decodeOutput[struct {
		FileCount int `json:"file_count"`
		Failures  []struct{ Path string }
	}](t, result.Stdout)
	require.Equal(t, []struct{ Path string }{{"/copy/1"}, {"/copy/lost"}}, report.Failures)
	require.Equal(t, 5, report.FileCount)
	for _, path := range []string{"/data/1", "/data/lost/0", "/data/lost/1", "/data/lost/2"} {
		require.NoError(t, f.files.RemoveAll(ctx, path))
	}
	require.Equal(t, f.computeDigest("/data"), f.computeDigest("/copy"))
}

// fullTarget refuses records until one is deleted.
type fullTarget struct {
	mirror.Target
	hasSpace bool
}

func (f *fullTarget) PutRecord(ctx context.Context, name string, data []byte) error {
	if !f.hasSpace {
		return syscall.ENOSPC
	}
	return f.Target.PutRecord(ctx, name, data)
}

func (f *fullTarget) DeleteRecord(ctx context.Context, name string) error {
	data, _ := f.GetRecord(ctx, name)
	f.hasSpace = f.hasSpace || len(data) > 0
	return f.Target.DeleteRecord(ctx, name)
}

func TestMirrorDeletesSnapshotsAtAFullTarget(t *testing.T) {
	f := startMirrorFixture(t)
	for _, name := range []string{"monday", "tuesday"} {
		f.pushNewFile(name)
		_, err := mirror.DeleteSnapshots(t.Context(), &fullTarget{Target: f.openTarget()}, "", []string{name})
		require.NoError(t, err)
		require.Empty(t, f.listMirroredNames())
		f.RequireCommand("snapshot", "delete", "/data", name)
	}
}
