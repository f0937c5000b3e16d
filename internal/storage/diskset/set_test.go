package diskset

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

const testBlockBytes = 10_000

// fixture is a file system in memory that injects faults under /a.
type fixture struct {
	t           *testing.T
	memory      vfs.FS
	injectFault atomic.Pointer[func(errorfs.Op) error]
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return &fixture{t: t, memory: vfs.NewMem()}
}

func newOptions(fileSystem vfs.FS, directories ...string) Options {
	store := blockstore.Options{FS: fileSystem, CapacityBytes: 16 << 20, Logger: slog.New(slog.DiscardHandler)}
	return Options{Directories: directories, Store: store}
}

// startSet returns a running set and a function that closes it.
func (f *fixture) startSet(clusterID string, directories ...string) (*Set, func()) {
	set, err := Open(newOptions(errorfs.Wrap(f.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if inject := f.injectFault.Load(); inject != nil && strings.HasPrefix(operation.Path, "/a") {
			return (*inject)(operation)
		}
		return nil
	})), directories...))
	require.NoError(f.t, err)
	require.NoError(f.t, set.BindCluster(clusterID))
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	running.Go(func() { set.Run(ctx) })
	closeSet := sync.OnceFunc(func() {
		cancel()
		running.Wait()
		require.NoError(f.t, set.Close())
	})
	f.t.Cleanup(closeSet)
	return set, closeSet
}

func (f *fixture) putBlocks(set *Set, blockCount int, stamp ids.Epoch) {
	for index := range blockCount {
		added := storagetest.MakeBlock(index, testBlockBytes)
		_, err := set.Put(added.Hash, added.Data, stamp, blockstore.KeepCached)
		require.NoError(f.t, err)
	}
}

func (f *fixture) listBlocks(set *Set) (blocks []blockstore.Info) {
	for page, err := range set.ListPages(0, placement.GroupCount-1, 7) {
		require.NoError(f.t, err)
		blocks = append(blocks, page...)
	}
	return blocks
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, time.Minute, 20*time.Millisecond)
}

func countCopies(set *Set) int {
	usage, _ := set.GetUsage()
	return int(usage.BlockCount)
}

func TestDisksFillEvenlyAndStoreEachBlockOnce(t *testing.T) {
	f := newFixture(t)
	set, _ := f.startSet("cluster", "/a", "/b", "/c")
	f.putBlocks(set, 2400, 1)
	f.putBlocks(set, 2400, 2)
	require.Equal(t, 2400, countCopies(set))
	for _, status := range set.ListDisks() {
		require.InEpsilon(t, 800, status.BlockCount, 0.15)
	}
	blocks := f.listBlocks(set)
	require.Len(t, blocks, 2400)
	require.True(t, slices.IsSortedFunc(blocks, func(left, right blockstore.Info) int {
		return bytes.Compare(left.Hash[:], right.Hash[:])
	}))

	var err error
	for index := 2400; err == nil; index++ {
		added := storagetest.MakeBlock(index, testBlockBytes)
		_, err = set.Put(added.Hash, added.Data, 1, blockstore.KeepCached)
	}
	require.True(t, fserr.Is(err, fserr.NoSpace), "%v", err)
	for _, status := range set.ListDisks() {
		require.Less(t, status.AvailableBytes, int64(10*testBlockBytes))
	}
}

func TestFailedDiskIsDetachedAndItsReplacementAttached(t *testing.T) {
	f := newFixture(t)
	set, _ := f.startSet("cluster", "/a", "/b")
	f.putBlocks(set, 50, 1)
	survivorCount := int(set.ListDisks()[1].BlockCount)
	changed := set.WatchDisks()
	f.injectFault.Store(new(func(errorfs.Op) error { return syscall.EIO }))
	<-changed
	require.Len(t, f.listBlocks(set), survivorCount)
	require.Contains(t, set.ListDisks()[0].Fault, "input/output error")
	require.Empty(t, set.GetCondition().Fault)
	usage, err := set.GetUsage()
	require.NoError(t, err)
	require.EqualValues(t, 32<<20, usage.CapacityBytes)

	f.waitUntil(func() bool { // In memory, locks go by path.
		lock, err := f.memory.Lock("/a/" + blockstore.LockFileName)
		return err == nil && lock.Close() == nil
	})
	require.NoError(t, f.memory.RemoveAll("/a"))
	f.injectFault.Store(nil)
	f.waitUntil(func() bool { return set.ListDisks()[0].Fault == "" })
	f.putBlocks(set, 50, 1)
	require.Positive(t, set.ListDisks()[0].BlockCount)
	identity, err := set.slots[0].readIdentity()
	require.NoError(t, err)
	require.Equal(t, set.GetIdentity(), identity)
}

func TestPutOnAHungDiskCompletesOnAnother(t *testing.T) {
	f := newFixture(t)
	set, _ := f.startSet("cluster", "/a", "/b")
	f.injectFault.Store(new(func(errorfs.Op) error {
		<-t.Context().Done()
		return nil
	}))
	f.putBlocks(set, 50, 1)
	require.Contains(t, set.ListDisks()[0].Fault, "no write")
	require.Len(t, f.listBlocks(set), 50)
}

func TestFatalIndexErrorDetachesOnlyItsDisk(t *testing.T) {
	f := newFixture(t)
	set, _ := f.startSet("cluster", "/a", "/b")
	f.putBlocks(set, 50, 1)
	f.injectFault.Store(new(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "MANIFEST") {
			return syscall.EIO
		}
		return nil
	}))
	for _, info := range f.listBlocks(set) {
		_, err := set.Delete([]block.Hash{info.Hash}, func(blockstore.Info) bool { return true })
		require.NoError(t, err)
	}
	require.Error(t, set.ForEachDisk(t.Context(), func(ctx context.Context, store *blockstore.Store) error {
		return store.Compact(ctx, 0, func(context.Context, int) error { return nil }) // This flushes the index.
	}))
	f.waitUntil(func() bool { return strings.Contains(set.ListDisks()[0].Fault, "MANIFEST") })
	f.putBlocks(set, 50, 1)
}

func TestDuplicateKeepsTheGoodCopyAndTheHighestStamp(t *testing.T) {
	f := newFixture(t)
	for directory, stamp := range map[string]ids.Epoch{"/a": 9, "/b": 3} {
		set, closeSet := f.startSet("cluster", directory)
		f.putBlocks(set, 20, stamp)
		closeSet()
	}
	storagetest.FlipBit(t, f.memory, "/a", storagetest.MakeBlock(0, testBlockBytes).Data, 50)
	storagetest.FlipBit(t, f.memory, "/b", storagetest.MakeBlock(1, testBlockBytes).Data, 50)
	set, _ := f.startSet("cluster", "/a", "/b")
	f.waitUntil(func() bool { return countCopies(set) == 20 })
	blocks := f.listBlocks(set)
	require.Len(t, blocks, 20)
	for _, listed := range blocks {
		info, err := set.Verify(listed.Hash)
		require.NoError(t, err)
		require.EqualValues(t, 9, info.Stamp)
	}
}

func TestDisksOfDifferentClustersAreRefused(t *testing.T) {
	f := newFixture(t)
	for directory, clusterID := range map[string]string{"/a": "first", "/b": "second"} {
		_, closeSet := f.startSet(clusterID, directory)
		closeSet()
	}
	_, err := Open(newOptions(f.memory, "/a", "/b"))
	require.ErrorContains(t, err, `"/b" belongs to cluster second`)

	f.injectFault.Store(new(func(errorfs.Op) error { return syscall.EIO }))
	set, _ := f.startSet("second", "/a", "/b")
	f.injectFault.Store(nil)
	f.waitUntil(func() bool { return strings.Contains(set.ListDisks()[0].Fault, "belongs to cluster first") })
}

func TestUnmountedAndAliasedDirectoriesAreNotUsed(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	unmounted, mounted, alias := filepath.Join(root, "a", "data"), filepath.Join(root, "b"), filepath.Join(root, "c")
	require.NoError(t, os.Mkdir(mounted, 0o700))
	require.NoError(t, os.Symlink(mounted, alias))
	options := newOptions(vfs.Default, unmounted, mounted, alias)
	options.InventoryPath = filepath.Join(root, "inventory")
	previous := &inventory{path: options.InventoryPath}
	require.NoError(t, previous.saveEntry(unmounted, inventoryEntry{filepath.Dir(unmounted), 123}))

	set, err := Open(options)
	require.NoError(t, err)
	defer set.Close()
	require.Len(t, set.attached.Load(), 1)
	require.Contains(t, set.ListDisks()[0].Fault, "is not mounted")
	require.EqualValues(t, 123, set.ListDisks()[0].CapacityBytes)
	require.NoDirExists(t, unmounted)
}

func TestUsageOfAnOnlyDiskIsNotPolled(t *testing.T) {
	set, _ := newFixture(t).startSet("cluster", "/a")
	initialUsage := set.attached.Load()[0].lastUsage.Load()
	time.Sleep(4 * faultCheckInterval)
	require.Same(t, initialUsage, set.attached.Load()[0].lastUsage.Load())
}
