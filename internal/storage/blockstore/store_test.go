package blockstore

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

const testDirectory = "/data/node"

// testStore is a Store that closes with the test and can be reopened.
type testStore struct {
	*Store
	t *testing.T
}

func openStore(t *testing.T, options Options) *testStore {
	t.Helper()
	if options.Directory == "" {
		options.Directory = testDirectory
	}
	opened, err := Open(options)
	require.NoError(t, err)
	store := &testStore{opened, t}
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// reopen closes the store, calls change and opens it again.
func (store *testStore) reopen(change func()) {
	store.t.Helper()
	require.NoError(store.t, store.Close())
	change()
	var err error
	store.Store, err = Open(store.options)
	require.NoError(store.t, err)
}

func (store *testStore) putBlocks(stamp ids.Epoch, blocks ...storagetest.Block) {
	store.t.Helper()
	for _, written := range blocks {
		_, err := store.Put(written.Hash, written.Data, stamp, written.Hash[0]%2 == 0)
		require.NoError(store.t, err)
	}
}

func (store *testStore) deleteBlocks(blocks ...storagetest.Block) {
	store.t.Helper()
	for _, deleted := range blocks {
		_, err := store.Delete([]block.Hash{deleted.Hash}, func(Info) bool { return true })
		require.NoError(store.t, err)
	}
}

func skipPacing(context.Context, int) error { return nil }

func (store *testStore) compactFully() {
	store.t.Helper()
	require.NoError(store.t, store.Compact(store.t.Context(), 0, skipPacing))
}

func (store *testStore) requireBlocks(minStamp ids.Epoch, blocks ...storagetest.Block) {
	store.t.Helper()
	for _, expected := range blocks {
		info, err := store.Verify(expected.Hash)
		require.NoError(store.t, err)
		require.GreaterOrEqual(store.t, info.Stamp, minStamp)
		data, err := store.Read(store.t.Context(), expected.Hash, 0, 0)
		require.NoError(store.t, err)
		require.True(store.t, slices.Equal(expected.Data, data))
	}
}

func (store *testStore) sumSegmentBytes() (total int64) {
	sizes, err := store.files.listSizes()
	require.NoError(store.t, err)
	for _, size := range sizes {
		total += size
	}
	return total
}

func TestWholeBlocksAndRangesSurviveARestart(t *testing.T) {
	store := openStore(t, Options{Directory: t.TempDir()})
	var blocks []storagetest.Block
	const fillsPage = pageSize - segmentHeaderSize - recordHeaderSize
	for _, length := range []int{fillsPage, 1, block.GroupSize, block.GroupSize + 1, chunkBytes, block.MaxSize} {
		for _, hint := range []CacheHint{KeepCached, BypassCache} {
			written := storagetest.MakeBlock(len(blocks), length)
			_, err := store.Put(written.Hash, written.Data, 3, hint)
			require.NoError(t, err)
			blocks = append(blocks, written)
			store.requireBlocks(3, written)
		}
	}
	store.reopen(func() {})
	store.requireBlocks(3, blocks...)
	for _, expected := range blocks {
		offset, length := block.AlignRange(len(expected.Data)-1, 1, len(expected.Data))
		payload, err := store.Read(t.Context(), expected.Hash, offset, length)
		require.NoError(t, err)
		data, err := block.VerifyPayload(expected.Hash, len(expected.Data), offset, length, payload)
		require.NoError(t, err)
		require.Equal(t, expected.Data[offset:], data)
	}
	require.Zero(t, store.GetRebuildCount())
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem()})
	stored, other := storagetest.MakeBlock(1, 3*block.GroupSize), storagetest.MakeBlock(2, block.MaxSize+1)
	_, err := store.Put(other.Hash, stored.Data, 1, BypassCache)
	fserrtest.RequireKind(t, err, fserr.Corrupt)
	_, err = store.Put(other.Hash, other.Data, 1, BypassCache)
	fserrtest.RequireKind(t, err, fserr.Invalid)
	_, err = store.Put(block.Sum(nil), nil, 1, BypassCache)
	fserrtest.RequireKind(t, err, fserr.Invalid)
	_, err = store.Read(t.Context(), other.Hash, 0, 0)
	fserrtest.RequireKind(t, err, fserr.NotFound)

	store.putBlocks(1, stored)
	for _, invalid := range [][2]int{{1, 10}, {block.GroupSize, 0}, {2 * block.GroupSize, 2 * block.GroupSize}} {
		_, err = store.Read(t.Context(), stored.Hash, invalid[0], invalid[1])
		fserrtest.RequireKind(t, err, fserr.Invalid)
	}
}

func TestDedupPutRaisesTheStampWithoutASecondCopy(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem()})
	written := storagetest.MakeBlock(1, 100_000)
	for _, step := range [][2]ids.Epoch{{5, 5}, {9, 9}, {7, 9}} {
		stamp, err := store.Put(written.Hash, written.Data, step[0], BypassCache)
		require.NoError(t, err)
		require.Equal(t, step[1], stamp)
	}
	require.Less(t, store.index.getTotal().size, int64(101_000))
}

func TestRaiseStampsAcknowledgesOnlyGoodCopies(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, Options{FS: fs})
	blocks := storagetest.MakeBlocks(3, 1000)
	store.putBlocks(1, blocks[:2]...)
	storagetest.FlipBit(t, fs, testDirectory, blocks[1].Data, 0)
	_, err := store.Verify(blocks[1].Hash)
	fserrtest.RequireKind(t, err, fserr.Corrupt)
	stamped, err := store.RaiseStamps([]Info{
		{Hash: blocks[0].Hash, Stamp: 4}, {Hash: blocks[1].Hash, Stamp: 4}, {Hash: blocks[2].Hash, Stamp: 4},
	})
	require.NoError(t, err)
	require.Equal(t, []bool{true, false, false}, stamped)
	store.requireBlocks(4, blocks[0])
}

func TestPutReplacesACorruptCopy(t *testing.T) {
	written := storagetest.MakeBlock(1, 3*block.GroupSize)
	for name, offset := range map[string]int{"data": 70_000, "hash tree": -1} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			store := openStore(t, Options{FS: fs})
			store.putBlocks(8, written)
			storagetest.FlipBit(t, fs, testDirectory, written.Data, offset)
			store.putBlocks(2, written)
			store.requireBlocks(8, written)
		})
	}
}

func TestVerifyReportsCorruptionOnceAndClearsATransientOne(t *testing.T) {
	fs := vfs.NewMem()
	var reported []block.Hash
	store := openStore(t, Options{FS: fs, OnCorrupt: func(hash block.Hash) { reported = append(reported, hash) }})
	written := storagetest.MakeBlock(1, 1000)
	store.putBlocks(1, written)
	storagetest.FlipBit(t, fs, testDirectory, written.Data[:500], 999)
	for range 2 {
		info, err := store.Verify(written.Hash)
		fserrtest.RequireKind(t, err, fserr.Corrupt)
		require.True(t, info.Corrupt)
	}
	require.Equal(t, []block.Hash{written.Hash}, reported)

	storagetest.FlipBit(t, fs, testDirectory, written.Data[:500], 999)
	store.requireBlocks(1, written)
	info, err := store.Lookup(written.Hash)
	require.NoError(t, err)
	require.False(t, info.Corrupt)
}

// A put with a stamp at the horizon must survive a concurrent sweep, whether
// the sweep runs before, during or after the put's fsync.
func TestPutIsAtomicAgainstDeletion(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem(), SegmentBytes: 4096})
	written := storagetest.MakeBlock(1, 500)
	for horizon := ids.Epoch(1); horizon < 500; horizon++ {
		var sweeper sync.WaitGroup
		sweeper.Go(func() {
			_, err := store.Delete([]block.Hash{written.Hash}, func(info Info) bool { return info.Stamp < horizon })
			assert.NoError(t, err)
		})
		store.putBlocks(horizon, written)
		sweeper.Wait()
		store.requireBlocks(horizon, written)
	}
}

func TestListingCoversEveryBlockInOrder(t *testing.T) {
	store := openStore(t, Options{FS: vfs.NewMem()})
	blocks := storagetest.MakeBlocks(300, 10)
	store.putBlocks(1, blocks...)
	var expectedHashes, listed []block.Hash
	var expectedGroups []placement.Group
	for _, written := range blocks {
		expectedHashes, expectedGroups = append(expectedHashes, written.Hash),
			append(expectedGroups, placement.GetGroup(written.Hash))
		isStored, err := store.HasMark(placement.GetMark(written.Hash))
		require.NoError(t, err)
		require.True(t, isStored)
		isStored, err = store.HasMark(placement.GetMark(written.Hash) - 1)
		require.NoError(t, err)
		require.False(t, isStored)
	}
	for page, err := range store.ListPages(0, placement.GroupCount-1, 100) {
		require.NoError(t, err)
		require.Len(t, page, 100)
		for _, info := range page {
			listed = append(listed, info.Hash)
		}
	}
	require.Equal(t, slices.SortedFunc(slices.Values(expectedHashes), block.Hash.Compare), listed)
	groups, err := store.ListGroups()
	require.NoError(t, err)
	require.Equal(t, slices.Compact(slices.Sorted(slices.Values(expectedGroups))), groups)
}

func TestCompactionFreesSpaceUnderConcurrentReads(t *testing.T) {
	store := openStore(t, Options{Directory: t.TempDir(), SegmentBytes: 200_000})
	blocks := storagetest.MakeBlocks(120, 20_000)
	store.putBlocks(1, blocks...)
	kept := blocks[:20]
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	readers.Go(func() {
		for position := 0; ctx.Err() == nil; position++ {
			_, err := store.Verify(kept[position%len(kept)].Hash)
			assert.NoError(t, err)
		}
	})
	for round := range 5 {
		garbage := blocks[20+20*round:][:20]
		store.putBlocks(ids.Epoch(2+round), kept...) // Stamp records are garbage in the segments too.
		store.deleteBlocks(garbage...)
		store.compactFully()
	}
	stop()
	readers.Wait()
	store.requireBlocks(6, kept...)
	require.InEpsilon(t, 20*20_000, store.sumSegmentBytes(), 0.03)

	store.deleteBlocks(kept...)
	store.compactFully()
	require.Zero(t, store.sumSegmentBytes())
}

func TestCompactionLeavesGarbageThatIsCostlyAndTolerated(t *testing.T) {
	segments := map[segmentID]segmentState{
		1: {size: 1016, liveBytes: 900, liveCount: 9},
		2: {size: 1016, liveBytes: 700, liveCount: 7},
		3: {size: 1016, liveBytes: 100, liveCount: 1},
		4: {size: 1016},
		5: {size: 1016, liveBytes: 1000, liveCount: 10},
	}
	require.Equal(t, []segmentID{4, 3}, selectVictims(segments, 1<<30))
	require.Equal(t, []segmentID{4, 3, 2}, selectVictims(segments, 399))
	require.Equal(t, []segmentID{4, 3, 2, 1}, selectVictims(segments, 0))
}

func TestFullStoreRefusesPutsAndCanFreeItself(t *testing.T) {
	const capacityBytes = 8 << 20
	store := openStore(t, Options{FS: vfs.NewMem(), CapacityBytes: capacityBytes})
	var stored []storagetest.Block
	var refused storagetest.Block
	for seed := 0; refused.Data == nil; seed++ {
		written := storagetest.MakeBlock(seed, 100_000)
		if _, err := store.Put(written.Hash, written.Data, 1, BypassCache); err == nil {
			stored = append(stored, written)
		} else {
			fserrtest.RequireKind(t, err, fserr.NoSpace)
			refused = written
		}
	}
	store.putBlocks(2, stored...) // Dedup puts need no space beyond the reserve.

	store.deleteBlocks(stored[0], stored[len(stored)-1])
	require.NoError(t, store.Compact(t.Context(), 0, func(_ context.Context, byteCount int) error {
		require.LessOrEqual(t, store.sumSegmentBytes()+int64(byteCount), int64(capacityBytes))
		return nil
	}))
	store.putBlocks(2, refused)
	store.requireBlocks(2, append(stored[1:len(stored)-1], refused)...)
}

func TestPutsStopBeforeASharedDiskIsFull(t *testing.T) {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 100 << 20})
	store := openStore(t, Options{FS: fs})
	written := storagetest.MakeBlock(1, 10)
	_, err := store.Put(written.Hash, written.Data, 1, BypassCache)
	fserrtest.RequireKind(t, err, fserr.NoSpace)
}

func TestEveryCopyOfAOneGroupBlockIsCached(t *testing.T) {
	require.NotEqual(t, writeDirect, appenderModes[selectAppender(block.GroupSize, BypassCache)])
}

func TestOtherUsersCanReadNeitherBlocksNorHashes(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(Options{Directory: directory})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	for _, name := range []string{segmentDirectoryName, "index"} {
		info, err := vfs.Default.Stat(vfs.Default.PathJoin(directory, name))
		require.NoError(t, err)
		require.EqualValues(t, 0o700, info.Mode().Perm(), name)
	}
}
