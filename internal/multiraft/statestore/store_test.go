package statestore

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// setMachine stores each command as a key.
type setMachine ids.GroupID

func (setMachine) Load(pebble.Reader) error { return nil }

func (m setMachine) Apply(batch *pebble.Batch, _ uint64, command []byte) (any, error) {
	return nil, batch.Set(append(GetKeyPrefix(ids.GroupID(m)), command...), command, nil)
}

func newTestOptions(files vfs.FS) Options {
	return Options{
		FS: files, Directory: "/", CacheBytes: 1 << 20, MemTableBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
	}
}

func openTestStore(t *testing.T, files vfs.FS) *Store {
	store, err := Open(newTestOptions(files))
	require.NoError(t, err)
	store.stagedFileBytes = 10
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func addKeys(t *testing.T, store *Store, group ids.GroupID, keys ...string) {
	job := &Job{
		Group: group, State: AppliedState{
			ReplicaID: 1, Index: uint64(len(keys)), Term: 1, Configuration: new(multiraftpb.Configuration),
		},
	}
	for _, key := range keys {
		job.Commands = append(job.Commands, Command{Data: []byte(key)})
	}
	require.NoError(t, store.RunJob(job, setMachine(group)))
}

func listKeys(t *testing.T, reader pebble.Reader, group ids.GroupID) (keys []string) {
	iterator, err := reader.NewIter(&pebble.IterOptions{
		LowerBound: GetKeyPrefix(group), UpperBound: makeKey(group, endTag),
	})
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		keys = append(keys, string(iterator.Value()))
	}
	require.NoError(t, iterator.Close())
	return keys
}

func TestSnapshotReplacesOneGroupAtomicallyAndDurably(t *testing.T) {
	files := vfs.NewCrashableMem()
	source, destination := openTestStore(t, vfs.NewMem()), openTestStore(t, files)
	addKeys(t, source, 2, "b", "d", "f", "h", "j")
	addKeys(t, destination, 2, "a", "e", "z")
	addKeys(t, destination, 3, "neighbour")
	earlier := destination.GetDB().NewSnapshot()
	defer earlier.Close()

	reader, err := source.OpenSnapshot(2)
	require.NoError(t, err)
	defer reader.Close()
	staged, err := destination.StageSnapshot(2, reader.State)
	require.NoError(t, err)
	for isLast := false; !isLast; {
		var page []byte
		page, isLast, err = reader.ReadPage(nil, 1)
		require.NoError(t, err)
		require.NoError(t, staged.AddPage(page))
	}
	require.NoError(t, staged.Finish())
	require.Greater(t, len(staged.paths), 1)
	require.NoError(t, destination.RunJob(&Job{Kind: JobInstall, Group: 2, Snapshot: staged}, setMachine(2)))

	require.Equal(t, []string{"a", "e", "z"}, listKeys(t, earlier, 2))
	require.Equal(t, []string{"neighbour"}, listKeys(t, destination.GetDB(), 3))
	recovered := openTestStore(t, files.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, []string{"b", "d", "f", "h", "j"}, listKeys(t, recovered.GetDB(), 2))
	state, err := recovered.ReadAppliedState(2)
	require.NoError(t, err)
	require.EqualValues(t, 5, state.Index)
}

func TestMalformedSnapshotPageIsRefused(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	foreignPage := appendField(appendField(nil, GetKeyPrefix(3)), nil)
	for _, page := range [][]byte{foreignPage, appendField(nil, GetKeyPrefix(2)), {0xff}, {200, 1}} {
		staged, err := store.StageSnapshot(2, AppliedState{})
		require.NoError(t, err)
		require.True(t, fserr.Is(staged.AddPage(page), fserr.Invalid), "page %q", page)
		staged.Discard()
	}
}

// A process that is killed between the write and the sync of Pebble's manifest
// leaves a state that the next Open reads but a power loss would undo. Recovery
// relies on pebble.Open writing a new manifest, which Pebble does not document.
func TestOpenMakesTheRecoveredStateDurable(t *testing.T) {
	files := vfs.NewCrashableMem()
	var skipsSync atomic.Bool
	killed, err := Open(newTestOptions(manifestSyncSkipper{files, &skipsSync}))
	require.NoError(t, err)
	addKeys(t, killed, 1, "a")
	require.NoError(t, killed.Flush())
	skipsSync.Store(true)
	addKeys(t, killed, 1, "b", "c")
	require.NoError(t, killed.Flush())
	require.NoError(t, killed.Close())
	require.Equal(t, []string{"a"}, listKeys(t, openTestStore(t, files.CrashClone(vfs.CrashCloneCfg{})).GetDB(), 1))

	require.Equal(t, []string{"a", "b", "c"}, listKeys(t, openTestStore(t, files).GetDB(), 1))
	recovered := openTestStore(t, files.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, []string{"a", "b", "c"}, listKeys(t, recovered.GetDB(), 1))
}

// manifestSyncSkipper ignores the syncs of manifests while skipsSync is set.
type manifestSyncSkipper struct {
	vfs.FS
	skipsSync *atomic.Bool
}

func (files manifestSyncSkipper) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := files.FS.Create(name, category)
	if err == nil && strings.HasPrefix(files.PathBase(name), "MANIFEST") {
		file = manifestFile{file, files.skipsSync}
	}
	return file, err
}

type manifestFile struct {
	vfs.File
	skipsSync *atomic.Bool
}

func (file manifestFile) Sync() error {
	if file.skipsSync.Load() {
		return nil
	}
	return file.File.Sync()
}
