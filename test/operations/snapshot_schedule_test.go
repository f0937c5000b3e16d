package operations

import (
	"context"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestClientCredentialsCannotRemoveScheduledSnapshot(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1}), t}
	ctx, mountConfig := t.Context(), f.GetConfigPath(f.ListNodes(localcluster.RoleMount)[0])
	files, err := client.Connect(ctx, client.Options{ConfigFile: mountConfig})
	require.NoError(t, err)
	defer files.Close()
	core := clientcore.Get(files)
	writeFiles(t, files, "/data", 1)
	store, directory := snapshot.NewStore(core), lookupTopDirectory(t, files, "data")
	readSeries := func() *snapshotpb.Series {
		series, err := store.ReadSeries(ctx, directory)
		require.NoError(t, err)
		return series
	}
	f.scheduleOnce("/data")
	f.RequireCommand("snapshot", "run")
	scheduled := readSeries()

	const futureName = "auto-20990101T000000Z"
	_, err = files.CreateSnapshot(ctx, "/data", futureName, client.SnapshotOptions{})
	require.ErrorIs(t, err, syscall.EINVAL)
	shard := core.Control.GetMap().GetShard(ids.Inode(directory).Slot())
	for _, update := range []*snapshotpb.Update{
		{Id: 1, Action: &snapshotpb.Update_Delete{Delete: scheduled.Snapshots[0].Name}},
		{Id: 1, Action: &snapshotpb.Update_Compact{Compact: true}},
		{Id: 1, Action: &snapshotpb.Update_Publish{Publish: &snapshotpb.Publication{
			Snapshot: &snapshotpb.Snapshot{Name: futureName, Root: scheduled.Snapshots[0].Root},
		}}},
		{Id: scheduled.MarkSets[0], Action: &snapshotpb.Update_AddMarks{AddMarks: new(snapshotpb.MarkChunk)}},
	} {
		// This changes only the revision, which would otherwise equal the ID of the mark set.
		require.NoError(t, store.DeleteSnapshots(ctx, directory, "absent"))
		update.Directory, update.ExpectedRevision = directory, readSeries().Revision
		_, err := leaderclient.Call(ctx, core.Control.GetRouter(), shard, snapshotpb.UpdateSeries, update)
		require.True(t, fserr.Is(err, fserr.Denied), "%v: %v", update, err)
	}

	writeFiles(t, files, "/data/added", 1)
	_, err = files.CreateSnapshot(ctx, "/data", "own", client.SnapshotOptions{})
	require.NoError(t, err)
	require.Greater(t, readSeries().PinnedBytes, scheduled.PinnedBytes)
	require.NoError(t, files.DeleteSnapshot(ctx, "/data", "own"))
	f.RequireCommand("snapshot", "run")
	require.Equal(t, scheduled.PinnedBytes, readSeries().PinnedBytes)
	require.Len(t, readSeries().Snapshots, 1)
}

func TestOwnersSnapshotsLeaveRoomForTheSchedule(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1}), t}
	ctx, mountConfig := t.Context(), f.GetConfigPath(f.ListNodes(localcluster.RoleMount)[0])
	files, err := client.Connect(ctx, client.Options{ConfigFile: mountConfig})
	require.NoError(t, err)
	defer files.Close()
	require.NoError(t, files.Mkdir(ctx, "/data", 0o755))
	f.RequireCommand("quota", "set", "/data", "--bytes", "1MiB")
	f.scheduleOnce("/data")
	rewriteFile := func(contents string) {
		require.NoError(t, files.WriteFile(ctx, "/data/file", []byte(strings.Repeat(contents, 450<<10)), 0o644))
	}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		require.NoError(t, err)
		rewriteFile(name)
		_, err = files.CreateSnapshot(ctx, "/data", name, client.SnapshotOptions{})
	}
	require.ErrorIs(t, err, syscall.EDQUOT)

	// Long names stand for the thousands of snapshots that fill the record of a series.
	core, directory := clientcore.Get(files), lookupTopDirectory(t, files, "data")
	shard := core.Control.GetMap().GetShard(ids.Inode(directory).Slot())
	for id, nameBytes := uint64(1), 256<<10; nameBytes > 0; id++ {
		series, err := snapshot.NewStore(core).ReadSeries(ctx, directory)
		require.NoError(t, err)
		filler := &snapshotpb.Snapshot{Name: strings.Repeat("x", nameBytes), Root: series.Snapshots[3].Root}
		_, err = leaderclient.Call(ctx, core.Control.GetRouter(), shard, snapshotpb.UpdateSeries, &snapshotpb.Update{
			Id: id, Directory: directory, ExpectedRevision: series.Revision, Path: series.Path,
			Action: &snapshotpb.Update_Publish{Publish: &snapshotpb.Publication{
				Snapshot: filler, Project: series.Project, Epoch: math.MaxUint64,
			}},
		})
		if err != nil {
			require.True(t, fserr.Is(err, fserr.Invalid), "%v", err)
			nameBytes /= 2
		}
	}
	require.Equal(t, 1, decodeOutput[snapshot.RunResult](t, f.RequireCommand("snapshot", "run", "--json")).CreatedCount)
}

// newStoreWithoutTree returns a store that finds no top tree block of the oldest snapshot of directory.
func newStoreWithoutTree(t *testing.T, files *client.Client, directory uint64) *snapshot.Store {
	store := snapshot.NewStore(clientcore.Get(files))
	series, err := store.ReadSeries(t.Context(), directory)
	require.NoError(t, err)
	readNode := store.ReadNode
	store.ReadNode = func(ctx context.Context, reference *snapshotpb.BlockReference) (*snapshotpb.Node, error) {
		if reference.EqualVT(series.Snapshots[0].Root.Contents) {
			reference = &snapshotpb.BlockReference{Hash: make([]byte, len(reference.Hash)), Length: reference.Length}
		}
		return readNode(ctx, reference)
	}
	return store
}

func TestSnapshotIsCreatedAfterOneThatHasLostItsTree(t *testing.T) {
	f := startFixture(t, 3)
	files, ctx := f.Connect(t), t.Context()
	writeFiles(t, files, "/data", 1)
	f.RequireCommand("snapshot", "create", "/data", "lost")
	directory := lookupTopDirectory(t, files, "data")
	store := newStoreWithoutTree(t, files, directory)
	writeFiles(t, files, "/data/added", 1)
	_, err := store.CreateSnapshot(ctx, snapshot.Request{Directory: directory, Path: "/data", Name: "new"})
	require.NoError(t, err)

	expectedDigest := f.computeDigest("/data")
	require.NoError(t, files.RemoveAll(ctx, "/data/0"))
	require.NoError(t, files.Close())
	f.collectGarbage("--retention", "0s")
	f.RequireCommand("snapshot", "restore", "/data", "new", "--to", "/copy")
	require.Equal(t, expectedDigest, f.computeDigest("/copy"))

	files = f.Connect(t)
	store, tree := newStoreWithoutTree(t, files, directory), clientcore.GetTree(files).AsRoot()
	f.scheduleOnce("/data")
	result, err := store.RunSchedules(ctx, tree)
	require.Equal(t, 1, result.CreatedCount)
	knownbug.ExpectFailure(t, "storage3-6", err != nil, "a schedule fails beside a snapshot without its tree")
	require.ErrorContains(t, err, `snapshot "lost" lacks a block of its tree`)
	require.NoError(t, store.DeleteSnapshots(ctx, directory, "lost"))
	_, err = store.RunSchedules(ctx, tree)
	require.NoError(t, err)
}

func TestScheduleIgnoresOtherSnapshotWithItsName(t *testing.T) {
	f := startFixture(t, 3)
	files, ctx := f.Connect(t), t.Context()
	writeFiles(t, files, "/data", 1)
	store := snapshot.NewStore(clientcore.Get(files))
	cut, err := store.TakeCut(ctx, 2*time.Second)
	require.NoError(t, err)
	defer cut.Close()
	export, err := store.ExportTree(ctx, cut, lookupTopDirectory(t, files, "data"), nil)
	require.NoError(t, err)
	name := snapshotpb.FormatScheduledName(time.Now().Truncate(100000 * time.Hour))
	_, err = store.PublishExport(ctx, export, snapshot.Request{Path: "/data", Name: name})
	require.NoError(t, err)

	f.scheduleOnce("/data")
	require.Contains(t, f.RequireCommand("snapshot", "run"), "created: 1")
	require.Contains(t, f.RequireCommand("snapshot", "run"), "created: 0")
	created, err := files.FindSnapshot(ctx, "/data", name+".2")
	require.NoError(t, err)
	require.True(t, created.IsScheduled)
}
