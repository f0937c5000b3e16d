package operations

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/s3server"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror/target"
)

// mirrorFixture runs commands on one target.
type mirrorFixture struct {
	fixture
	files   *client.Client
	options target.Options
}

func startMirrorFixture(t *testing.T) mirrorFixture {
	f, directory := startFixture(t, 3), t.TempDir()
	return mirrorFixture{f, f.Connect(t), target.Options{
		Location: filepath.Join(directory, "target"), KeyFile: filepath.Join(directory, "key"), CanInitialize: true,
	}}
}

// makeArguments replaces TARGET in arguments.
func (f mirrorFixture) makeArguments(arguments ...string) []string {
	arguments[slices.Index(arguments, "TARGET")] = f.options.Location
	if f.options.S3Endpoint != "" {
		arguments = append(arguments, "--s3-endpoint", f.options.S3Endpoint)
	}
	return slices.Concat([]string{"mirror"}, arguments, []string{"--key-file", f.options.KeyFile})
}

func (f mirrorFixture) requireMirror(arguments ...string) string {
	f.t.Helper()
	return f.RequireCommand(f.makeArguments(arguments...)...)
}

func (f mirrorFixture) requireMirrorFailure(exitCode int, expectedText string, arguments ...string) {
	f.t.Helper()
	result := f.RunCommand(f.makeArguments(arguments...)...)
	require.Equal(f.t, exitCode, result.ExitCode, "%+v", result)
	require.Contains(f.t, result.Stdout+result.Stderr, expectedText)
}

func (f mirrorFixture) openTarget() *target.Target {
	opened, err := target.Open(f.t.Context(), f.options)
	require.NoError(f.t, err)
	return opened
}

// createSnapshot returns the digest of the snapshot.
func (f mirrorFixture) createSnapshot(path, name string) string {
	f.RequireCommand("snapshot", "create", path, name)
	return f.computeDigest(path)
}

func (f fixture) computeDigest(path string) string {
	return regexp.MustCompile(`[0-9a-f]{64}`).FindString(f.RequireCommand("digest", path))
}

// writeSparseFile writes one random KiB at each of offsets.
func writeSparseFile(t *testing.T, files *client.Client, path string, offsets ...int64) {
	file, err := files.OpenFile(t.Context(), path, os.O_CREATE|os.O_WRONLY, 0o640)
	require.NoError(t, err)
	for _, offset := range offsets {
		contents := make([]byte, 1<<10)
		rand.Read(contents)
		_, err := file.WriteAt(contents, offset)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
}

func TestMirrorSendsNewBlocksToS3AndRestoresRootOfEmptyCluster(t *testing.T) {
	f := startMirrorFixture(t)
	f.options.Location, f.options.S3Endpoint = "s3://"+s3server.Bucket+"/site", s3server.Start(t).Endpoint
	f.requireMirrorFailure(1, "has no snapshot", "push", "/", "TARGET")
	writeFiles(t, f.files, "/data", 20)
	writeSparseFile(t, f.files, "/sparse", 0, 20<<20)
	firstDigest := f.createSnapshot("/", "first")
	require.Contains(t, f.RunCommand(f.makeArguments("push", "/", "TARGET")...).Stderr, "off site")

	require.NoError(t, f.files.WriteFile(t.Context(), "/data/3", []byte("changed"), 0o600))
	require.NoError(t, f.files.Rename(t.Context(), "/data/4", "/moved"))
	secondDigest := f.createSnapshot("/", "second")
	f.RequireCommand("snapshot", "delete", "/", "first")
	f.collectGarbage("--retention", "0s")
	require.Contains(t, f.requireMirror("push", "/", "TARGET"), "pushed 1 snapshot in 3 blocks")
	require.Contains(t, f.requireMirror("push", "/", "TARGET"), "pushed 0 snapshots in 0 blocks")
	require.NoError(t, f.KillNodes(f.Nodes))
	require.Contains(t, f.requireMirror("verify", "TARGET"), "checked 2 snapshots")

	f.Cluster = testcluster.Start(t, testcluster.Options{StorageCount: 3})
	f.requireMirror("restore", "TARGET", "/")
	require.Equal(t, secondDigest, f.computeDigest("/"))
	f.requireMirrorFailure(1, "not empty", "restore", "TARGET", "/")
	f.requireMirror("restore", "TARGET", "/old/tree", "--snapshot", "first")
	require.Equal(t, firstDigest, f.computeDigest("/old/tree"))
	f.RequireCommand("fsck")
}

// failingTarget fails every change after the first remainingCount, as if its process were killed.
type failingTarget struct {
	*target.Target
	remainingCount atomic.Int64
}

var errInterrupted = errors.New("interrupted")

func (f *failingTarget) runChange(change func() error) error {
	if f.remainingCount.Add(-1) < 0 {
		return errInterrupted
	}
	return change()
}

func (f *failingTarget) PutBlock(ctx context.Context, hash block.Hash, data []byte) error {
	return f.runChange(func() error { return f.Target.PutBlock(context.WithoutCancel(ctx), hash, data) })
}

func (f *failingTarget) DeleteBlock(ctx context.Context, hash block.Hash) error {
	return f.runChange(func() error { return f.Target.DeleteBlock(context.WithoutCancel(ctx), hash) })
}

func (f *failingTarget) PutRecord(ctx context.Context, name string, data []byte) error {
	return f.runChange(func() error { return f.Target.PutRecord(ctx, name, data) })
}

func (f *failingTarget) DeleteRecord(ctx context.Context, name string) error {
	return f.runChange(func() error { return f.Target.DeleteRecord(ctx, name) })
}

func countTargetBlocks(t *testing.T, opened *target.Target) (count int) {
	for _, err := range opened.ListBlocks(t.Context()) {
		require.NoError(t, err)
		count++
	}
	return count
}

func TestMirrorStaysCompleteWhenInterruptedAtEveryRequest(t *testing.T) {
	f, ctx := startMirrorFixture(t), t.Context()
	writeFiles(t, f.files, "/data", 3)
	writeFiles(t, f.files, "/data/nested", 2)
	writeSparseFile(t, f.files, "/data/sparse", 0, 8<<20, 16<<20)
	f.createSnapshot("/data", "first")
	require.NoError(t, f.files.RemoveAll(ctx, "/data/nested/1"))
	writeSparseFile(t, f.files, "/data/sparse", 12<<20)
	digest := f.createSnapshot("/data", "second")
	parent := filepath.Dir(f.options.Location)
	for changeCount, isComplete := int64(0), false; !isComplete; changeCount++ {
		f.options.Location = filepath.Join(parent, fmt.Sprint(changeCount))
		opened := f.openTarget()
		pushTwice := func(target mirror.Target) (err error) {
			for retainedCount := 2; retainedCount > 0 && err == nil; retainedCount-- {
				push, pushErr := mirror.NewPush(ctx, f.files, "/data")
				require.NoError(t, pushErr)
				push.Target, push.Location, push.RetainedCount = target, "target", retainedCount
				_, err = mirror.PushSnapshots(ctx, push)
			}
			return err
		}
		failing := &failingTarget{Target: opened}
		failing.remainingCount.Store(changeCount)
		err := pushTwice(failing)
		if isComplete = err == nil; !isComplete {
			require.ErrorIs(t, err, errInterrupted)
		}
		result, err := mirror.VerifySnapshots(ctx, opened, mirror.Selector{}, nil)
		if err != nil {
			require.ErrorContains(t, err, "has no snapshot")
		}
		require.Empty(t, result.Damaged, "after %d changes", changeCount)

		_, err = mirror.RemoveLocks(ctx, opened)
		require.NoError(t, errors.Join(err, pushTwice(opened)))
		result, err = mirror.VerifySnapshots(ctx, opened, mirror.Selector{}, nil)
		require.NoError(t, err)
		require.Empty(t, result.Damaged)
		require.EqualValues(t, result.BlockCount, countTargetBlocks(t, opened))
		root, err := mirror.FindNewestRoot(ctx, opened, mirror.Selector{})
		require.NoError(t, err)
		_, err = mirror.RestoreRoot(ctx, opened, root, f.files, fmt.Sprint("/restored", changeCount), nil)
		require.NoError(t, err)
		require.Equal(t, digest, f.computeDigest(fmt.Sprint("/restored", changeCount)))
	}
}

// confirmationBytes is the nonce and the tag of the empty record that confirms a root. No restore needs that record.
const confirmationBytes = 12 + 16

func TestMirrorThatLostItsNewestRootRestoresNoOlderSnapshot(t *testing.T) {
	f := startMirrorFixture(t)
	writeFiles(t, f.files, "/data", 1)
	f.createSnapshot("/data", "first")
	writeFiles(t, f.files, "/data/later", 1)
	digest := f.createSnapshot("/data", "second")
	f.requireMirror("push", "/data", "TARGET")
	opened := f.openTarget()
	newest, err := mirror.FindNewestRoot(t.Context(), opened, mirror.Selector{})
	require.NoError(t, err)
	require.NoError(t, opened.DeleteRecord(t.Context(), newest.ID))

	f.requireMirrorFailure(10, "the target has lost it", "verify", "TARGET")
	f.requireMirrorFailure(1, "the target has lost it", "restore", "TARGET", "/restored")
	f.requireMirror("push", "/data", "TARGET")
	f.requireMirror("restore", "TARGET", "/restored")
	require.Equal(t, digest, f.computeDigest("/restored"))

	require.NoError(t, opened.DeleteRecord(t.Context(), newest.ID))
	f.requireMirror("delete", "TARGET", newest.ID)
	f.requireMirror("verify", "TARGET")

	f.requireMirror("push", "/data", "TARGET")
	for _, record := range []string{newest.ID, "confirmed-" + newest.ID} {
		require.NoError(t, opened.DeleteRecord(t.Context(), record))
	}
	f.requireMirrorFailure(1, "the target has lost the snapshot", "restore", "TARGET", "/older")
	f.requireMirror("restore", "TARGET", "/older", "--snapshot", "first")
	isIntact := f.RunCommand(f.makeArguments("verify", "TARGET")...).ExitCode == 0
	knownbug.ExpectFailure(t, "missing-mirror-record", isIntact, "a target without both records passes")
}

func TestDamagedMirrorFailsVerifyAndRestoreUntilItIsRepaired(t *testing.T) {
	f := startMirrorFixture(t)
	writeFiles(t, f.files, "/data", 2)
	digest := f.createSnapshot("/data", "s")
	f.requireMirror("push", "/data", "TARGET")
	damages := []func(path string) error{os.Remove, func(path string) error { return os.Truncate(path, 60) }}
	const reserveBytes = 256 << 10 // No snapshot needs that record.
	damageCount := 0
	require.NoError(t, filepath.WalkDir(f.options.Location, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Dir(path) == f.options.Location {
			return err
		}
		if info, err := entry.Info(); err != nil || info.Size() == confirmationBytes || info.Size() > reserveBytes {
			return err
		}
		for _, damage := range damages {
			require.NoError(t, damage(path))
			require.NotZero(t, f.RunCommand(f.makeArguments("verify", "TARGET")...).ExitCode)
			f.requireMirrorFailure(1, "target", "restore", "TARGET", "/restored")
			_, err = f.files.Stat(t.Context(), "/restored")
			require.ErrorIs(t, err, fs.ErrNotExist)
			f.requireMirror("push", "/data", "TARGET", "--repair")
			damageCount++
		}
		return nil
	}))
	require.Equal(t, 4*len(damages), damageCount, "two data blocks, a tree block and a root")
	f.requireMirror("restore", "TARGET", "/restored")
	require.Equal(t, digest, f.computeDigest("/restored"))
}

func TestKilledPushKeepsItsSnapshotLagsAndResumes(t *testing.T) {
	f := startMirrorFixture(t)
	const fileCount = 100
	writeFiles(t, f.files, "/data", fileCount)
	f.RequireCommand("snapshot", "schedule", "/data", "--every", "1s", "--keep", "1")
	f.RequireCommand("snapshot", "run")
	opened := f.openTarget()
	push := exec.CommandContext(t.Context(), f.Executable,
		f.makeArguments("push", "/data", "TARGET", "--rate", "20KiB", "--config", f.GetAdminConfigPath())...)
	require.NoError(t, push.Start())
	f.waitUntil("blocks arrive", func() bool { return countTargetBlocks(t, opened) > 1 })
	f.requireMirrorFailure(1, fmt.Sprint("locked by process ", push.Process.Pid), "delete", "TARGET")
	require.NoError(t, push.Process.Kill())
	require.Error(t, push.Wait())

	countSnapshots := func() int {
		f.RequireCommand("snapshot", "run")
		snapshots, err := f.files.ListSnapshots(t.Context(), "/data")
		require.NoError(t, err)
		return len(snapshots)
	}
	f.waitUntil("the unfinished snapshot outlasts its expiry", func() bool { return countSnapshots() == 2 })
	f.RequireCommand("snapshot", "schedule", "/data", "--remove")
	hasLag := func() bool {
		return slices.ContainsFunc(f.ListNodes(localcluster.RoleMeta), func(node localcluster.Node) bool {
			return !regexp.MustCompile(`(?m)^vulcan_meta_mirror_lag_seconds 0$`).
				MatchString(testcluster.ScrapeMetrics(t, node))
		})
	}
	f.waitUntil("the metric shows a lag", hasLag)

	presentCount := countTargetBlocks(t, opened)
	result := decodeOutput[mirror.PushResult](t, f.requireMirror("push", "/data", "TARGET", "--json", "--keep", "1"))
	require.EqualValues(t, fileCount+1-presentCount, result.BlockCount)
	f.waitUntil("the lag is 0", func() bool { return !hasLag() })
	f.requireMirror("delete", "TARGET", result.Snapshots[0])
	require.Zero(t, countTargetBlocks(t, opened))
	f.RequireCommand("mirror", "forget", "/data", f.options.Location)
	require.Equal(t, "[]\n", f.RequireCommand("mirror", "status", "--json"))
}

func TestClientCredentialsCannotPush(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 1}), t.TempDir()
	cluster.RequireCommand("snapshot", "create", "/", "s")
	result := cluster.RunCommand("mirror", "push", "/", directory+"/target", "--key-file", directory+"/key",
		"--config", cluster.GetConfigPath(cluster.ListNodes(localcluster.RoleMount)[0]))
	require.Contains(t, result.Stderr, "only an administrator")
}
