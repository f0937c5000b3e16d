package operations

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func (f fixture) replaceMetadataNodesWithShards(shardCount uint16) {
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		f.editConfig(f.GetConfigPath(node), func(file *config.File) { file.Meta.ShardCount = shardCount })
	}
	f.replaceMetadataNodes()
}

func (f fixture) getProjectUsage() client.QuotaAmount {
	files := f.Connect(f.t)
	defer files.Close()
	quotas, err := files.ListQuotas(f.t.Context())
	require.NoError(f.t, err)
	require.Len(f.t, quotas, 1)
	return quotas[0].Usage
}

func startFixtureWithShards(t *testing.T, shardCount uint16) fixture {
	t.Parallel()
	return fixture{testcluster.Start(t, testcluster.Options{
		StorageCount: 3,
		Configure: func(node localcluster.Node, file *config.File) {
			configureNode(node, file)
			file.Meta.ShardCount = shardCount
		},
	}), t}
}

func (f fixture) restoreIntoShards(path string, shardCount uint16) {
	f.replaceMetadataNodesWithShards(shardCount)
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()
}

func TestRestoreIntoMoreShardsKeepsEverything(t *testing.T) {
	checkGrowthKeepsEverything(t, 12, func(f fixture, _ *client.File) string {
		path, id := f.createBackup()
		f.replaceMetadataNodesWithShards(7)
		require.Contains(t, f.RunCommand("backup", "restore", path).Stderr, "or with a multiple of that")
		f.restoreIntoShards(path, 12)
		return id
	})
}

// checkGrowthKeepsEverything fills 2 shards, of which grow must make shardCount. grow returns the id of a backup,
// and ends the lock of lockedFile.
func checkGrowthKeepsEverything(t *testing.T, shardCount int, grow func(f fixture, lockedFile *client.File) string) {
	const runCount, fileCount, fileLimit = 16, 3, 1000
	f := startFixtureWithShards(t, 2)
	files, ctx := f.Connect(t), t.Context()
	require.NoError(t, files.Mkdir(ctx, "/project", 0o755))
	require.NoError(t, files.SetQuota(ctx, "/project", client.QuotaAmount{Files: fileLimit}))
	forEachRun := func(visit func(run string)) {
		for index := range runCount {
			visit(fmt.Sprint("/project/run", index))
		}
	}
	forEachRun(func(run string) {
		for _, suffix := range []string{"", "-early", "-late", "-snapshot"} {
			writeFiles(t, files, run+suffix, fileCount)
		}
		require.NoError(t, files.SetXattr(ctx, run+"/0", "user.sample", []byte(run)))
		require.NoError(t, files.Link(ctx, run+"/0", run+"-link"))
		f.RequireCommand("snapshot", "create", run+"-snapshot", "first")
		require.NoError(t, files.RemoveAll(ctx, run+"-early"))
	})
	f.collectGarbage() // History is now both in batches and in the queue.
	forEachRun(func(run string) { require.NoError(t, files.RemoveAll(ctx, run+"-late")) })
	held, err := files.OpenFile(ctx, "/project/run0/1", os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, held.Lock(client.LockExclusive))
	f.requireHealthy()
	usage := f.getProjectUsage()

	id := grow(f, held)
	f.requireHealthy()
	files = f.Connect(t)
	require.Len(t, clientcore.Get(files).Control.GetMap().GetShards(), shardCount)
	require.NotContains(t, f.RequireCommand("backup", "list"), "partial")
	f.RequireCommand("backup", "release", id)
	require.Zero(t, f.collectGarbage())
	f.RequireCommand("fsck")
	require.Equal(t, usage, f.getProjectUsage())
	require.Contains(t, f.RequireCommand("quota", "list"), " 1,000 ")
	held, err = files.OpenFile(ctx, "/project/run0/1", os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, held.Lock(client.LockExclusive))
	require.NoError(t, held.Close())

	forEachRun(func(run string) {
		value, err := files.GetXattr(ctx, run+"-link", "user.sample")
		require.NoError(t, err)
		require.Equal(t, run, string(value))
		f.requireFiles(run, fileCount)
		for _, deleted := range []string{run + "-early", run + "-late"} {
			f.RequireCommand("restore", deleted)
			f.requireFiles(deleted, fileCount)
		}
		require.NoError(t, files.Rename(ctx, run, run+"-snapshot/moved"))
	})

	entries, err := files.ReadDir(ctx, "/project")
	require.NoError(t, err)
	for _, entry := range entries {
		if name := "/project/" + entry.Name(); strings.HasSuffix(name, "-snapshot") {
			require.NoError(t, files.RemoveAll(ctx, name+"/moved"))
			for index := range fileCount {
				require.NoError(t, files.Unlink(ctx, fmt.Sprint(name, "/", index)))
			}
		} else {
			require.NoError(t, files.RemoveAll(ctx, name))
		}
	}
	require.NoError(t, files.Close())
	f.collectGarbage("--retention", "0s")
	f.waitUntil("only the directories with snapshots count", func() bool {
		return f.getProjectUsage() == client.QuotaAmount{Files: 1 + runCount}
	})
	forEachRun(func(run string) {
		f.RequireCommand("snapshot", "restore", run+"-snapshot", "first", "--to", run+"-restored")
		f.RequireCommand("snapshot", "delete", run+"-snapshot", "first")
	})
	files = f.Connect(t)
	forEachRun(func(run string) {
		contents, err := files.ReadFile(ctx, run+"-restored/2")
		require.NoError(t, err)
		require.Equal(t, generateContents(run+"-snapshot/2"), contents)
	})
	require.NoError(t, files.RemoveAll(ctx, "/project"))
	require.NoError(t, files.Close())
	f.waitUntil("all blocks are collected", func() bool {
		f.collectGarbage("--retention", "0s")
		return f.countBlockCopies() == 0
	})
	f.RequireCommand("fsck")
}
