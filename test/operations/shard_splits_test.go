package operations

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func (f fixture) growShards(shardCount int) {
	f.t.Helper()
	output := f.RequireCommand("shard", "grow", "--count", fmt.Sprint(shardCount), "--json")
	require.EqualValues(f.t, shardCount, decodeOutput[map[string]float64](f.t, output)["shard_count"])
}

func TestSplitsKeepEverything(t *testing.T) {
	checkGrowthKeepsEverything(t, 5, func(f fixture, lockedFile *client.File) string {
		_, id := f.createBackup()
		f.growShards(5)
		require.NoError(t, lockedFile.Close())
		return id
	})
}

func TestBackupOfSplitShardsRestoresIntoMoreShards(t *testing.T) {
	checkGrowthKeepsEverything(t, 6, func(f fixture, _ *client.File) string {
		f.growShards(3)
		path, id := f.createBackup()
		f.restoreIntoShards(path, 6)
		return id
	})
}

func TestSplitsKeepLocksOpenFilesAndWriters(t *testing.T) {
	f := startFixtureWithShards(t, 1)
	holder, other, ctx := f.Connect(t), f.Connect(t), t.Context()
	var unlinkedFiles []*client.File
	for index := range 2 * directoryCount {
		directory := fmt.Sprint("/", index)
		writeFiles(t, holder, directory, 3)
		locked, err := holder.OpenFile(ctx, directory+"/0", os.O_RDWR, 0)
		require.NoError(t, err)
		defer locked.Close()
		require.NoError(t, locked.Lock(client.LockExclusive))
		unlinked, err := holder.OpenFile(ctx, directory+"/1", os.O_RDONLY, 0)
		require.NoError(t, err)
		defer unlinked.Close()
		require.NoError(t, other.Unlink(ctx, directory+"/1"))
		unlinkedFiles = append(unlinkedFiles, unlinked)
		_, err = other.Stat(ctx, directory+"/2")
		require.NoError(t, err)
	}
	stopWriter := f.startWriter("/written")
	f.growShards(4)
	writtenCount := stopWriter()
	require.Zero(t, f.collectGarbage("--retention", "0s"))

	for index, unlinked := range unlinkedFiles {
		directory := fmt.Sprint("/", index)
		contender, err := other.OpenFile(ctx, directory+"/0", os.O_RDWR, 0)
		require.NoError(t, err)
		require.ErrorIs(t, contender.TryLock(client.LockShared), syscall.EAGAIN)
		require.NoError(t, contender.Close())
		expected := generateContents(directory + "/1")
		contents := make([]byte, len(expected))
		_, err = unlinked.ReadAt(contents, 0)
		require.NoError(t, err)
		require.Equal(t, expected, contents)
		require.NoError(t, holder.Unlink(ctx, directory+"/2"))
		_, err = other.Stat(ctx, directory+"/2")
		require.ErrorIs(t, err, syscall.ENOENT)
	}
	f.requireFiles("/written", writtenCount)
	f.requireHealthy()
}

func TestBackupsAndSnapshotsSucceedDuringGrowth(t *testing.T) {
	f := startFixtureWithShards(t, 1)
	writeFiles(t, f.Connect(t), "/data", 3)
	results := make(chan testcluster.Result, 1)
	go func() { results <- f.RunCommand("shard", "grow", "--count", "5") }()
	for index := 0; len(results) == 0; index++ {
		_, id := f.createBackup()
		f.RequireCommand("snapshot", "create", "/data", fmt.Sprint("number", index))
		f.RequireCommand("backup", "release", id)
	}
	require.Zero(t, (<-results).ExitCode)
	f.requireHealthy()
}

func TestSplitKeepsCodedBlocksOfDeletedSnapshotTrees(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{
		MetaCount: 1, StorageCount: 12,
		Configure: func(node localcluster.Node, file *config.File) {
			localcluster.AssignRacks(12)(node, file)
			file.Meta.ShardCount = 1
		},
	}), t}
	files, ctx, contents := f.Connect(t), t.Context(), make([][]byte, 2*directoryCount)
	for index := range contents {
		directory := fmt.Sprint("/", index)
		contents[index] = make([]byte, 1<<20)
		rand.Read(contents[index])
		require.NoError(t, files.Mkdir(ctx, directory, 0o755))
		require.NoError(t, files.WriteFile(ctx, directory+"/file", contents[index], 0o644))
		f.RequireCommand("snapshot", "create", directory, "first")
		require.NoError(t, files.RemoveAll(ctx, directory))
	}
	require.NoError(t, files.Close())
	require.Zero(t, f.collectGarbage("--retention", "0s"))
	f.RequireCommand("coding", "enable", "--after", "0s")
	require.Contains(t, f.RequireCommand("coding", "status", "--wait", "1m"), "Coded:     16 MiB")

	f.growShards(3)
	f.collectGarbage("--retention", "0s")
	f.RequireCommand("fsck")
	for index, expected := range contents {
		directory := fmt.Sprint("/", index)
		f.RequireCommand("snapshot", "restore", directory, "first", "--to", directory)
		require.True(t, string(expected) == f.RequireCommand("cat", directory+"/file"), "contents of %s", directory)
	}
}

func TestGrowthWaitsForExclusionAndOutlastsItsCommand(t *testing.T) {
	f := startFixtureWithShards(t, 1)
	control, ctx := clientcore.Get(f.Connect(t)).Control, t.Context()
	require.NoError(t, control.ExcludeSplits(ctx, "erasure", func() {}, func() error {
		_, err := controlclient.Call(ctx, control, controlpb.GrowShards, &controlpb.GrowShardsRequest{ShardCount: 2})
		f.waitUntil("status shows why the growth waits", func() bool {
			return strings.Contains(f.RunCommand("status").Stdout, "(erasure) excludes splits")
		})
		return err
	}))
	f.waitUntil("the growth completes", func() bool {
		return strings.Contains(f.RunCommand("status").Stdout, "nodes up, 2 shards")
	})
	f.growShards(2)
}

func TestSplitCompletesAfterDeclaredLoss(t *testing.T) {
	f := startFixtureWithShards(t, 1)
	files, ctx := f.Connect(t), t.Context()
	for index := range directoryCount {
		writeFiles(t, files, fmt.Sprint("/", index), 1)
	}
	f.requireHealthy()
	control := clientcore.Get(files).Control
	_, err := controlclient.Call(ctx, control, controlpb.GrowShards, &controlpb.GrowShardsRequest{ShardCount: 2})
	require.NoError(t, err)
	f.waitUntil("the split is planned", func() bool {
		status, err := control.GetStatus(ctx)
		return err == nil && (status.Growth.GetTarget() != 0 || status.ShardCount == 2)
	})

	f.continueFromFirstDisk()
	f.waitUntilStatusContains("nodes up, 2 shards")
	f.requireHealthy()
	for index := range directoryCount {
		f.requireFiles(fmt.Sprint("/", index), 1)
	}
}

// With four nodes, the control group continues from meta0, and the shards from the current meta3.
func TestRecoveryRestoresSplitsThatOnlyTheControlGroupLost(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{
		MetaCount: 4, StorageCount: 3,
		Configure: func(_ localcluster.Node, file *config.File) { file.Meta.ShardCount = 1 },
	}), t}
	files, nodes := f.Connect(t), f.ListNodes(localcluster.RoleMeta)
	for index := range directoryCount {
		writeFiles(t, files, fmt.Sprint("/", index), 1)
	}
	f.requireHealthy()
	require.NoError(t, f.KillNodes(nodes[:1]))
	f.growShards(3)
	for index := range directoryCount {
		writeFiles(t, files, fmt.Sprint("/later", index), 1)
	}
	control := clientcore.Get(files).Control
	_, err := control.RefreshMap(t.Context())
	require.NoError(t, err)
	// Without meta1, an entry commits only if meta3 has the whole log.
	require.NoError(t, f.KillNodes(nodes[1:2]))
	for _, shard := range control.GetMap().GetShards() {
		_, err := leaderclient.Call(t.Context(), control.GetRouter(), shard, namespacepb.SetQuota,
			&namespacepb.SetQuotaRequest{Group: uint32(shard), ProjectChange: &namespacepb.ProjectChange{Root: 1}})
		require.NoError(t, err)
	}

	f.continueFromFirstDisk()
	f.waitUntilStatusContains("nodes up, 3 shards")
	f.growShards(4)
	f.RequireCommand("fsck")
	for index := range directoryCount {
		f.requireFiles(fmt.Sprint("/", index), 1)
		f.requireFiles(fmt.Sprint("/later", index), 1)
	}
}

func TestEraseAfterSplitsLeavesNoNameInAnySource(t *testing.T) {
	base := startFixtureWithShards(t, 1)
	f := newErasureFixture(mirrorFixture{fixture: base, files: base.Connect(t)})
	arguments := []string{"--receipt", f.receiptPath}
	for index := range directoryCount {
		path := fmt.Sprint("/", index, "/", f.canaries[0])
		require.NoError(t, f.files.Mkdir(t.Context(), fmt.Sprint("/", index), 0o755))
		f.writeRevision(path, 10_000)
		f.writeRevision(path, 10_000)
		arguments = append(arguments, path)
	}
	f.collectGarbage() // This moves the history into batches, which a split copies whole.
	f.growShards(4)
	require.NotEmpty(t, f.findCanaries())
	f.runErase(0, arguments...)
	require.Empty(t, f.findCanaries())
}
