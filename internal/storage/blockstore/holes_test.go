package blockstore

import (
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func (store *testStore) sumAllocatedBytes() (total int64) {
	sizes, err := store.files.listSizes()
	require.NoError(store.t, err)
	for id := range sizes {
		var status syscall.Stat_t
		require.NoError(store.t, syscall.Stat(store.files.getPath(id), &status))
		total += status.Blocks * 512
	}
	return total
}

func TestShortLivedBlocksCauseLittleCopyingOnAStoreThatIs80PercentFull(t *testing.T) {
	const capacityBytes, blockLength, putCount = 128 << 20, 1 << 20, 200
	store := openStore(t, Options{Directory: t.TempDir(), CapacityBytes: capacityBytes, SegmentBytes: 8 << 20})
	live := storagetest.MakeBlocks(capacityBytes*80/100/blockLength, blockLength)
	store.putBlocks(1, live...)
	initialBytes, random := store.GetActivity().WrittenBytes, rand.New(rand.NewPCG(1, 2))
	for index := range putCount {
		deleted := storagetest.MakeBlock(1000+index, blockLength)
		store.putBlocks(1, deleted)
		if replacedIndex := random.IntN(2 * len(live)); replacedIndex < len(live) {
			live[replacedIndex], deleted = deleted, live[replacedIndex]
		}
		if store.deleteBlocks(deleted); index%4 == 0 {
			usage, err := store.GetUsage()
			require.NoError(t, err)
			require.NoError(t, store.Compact(t.Context(), usage.AvailableBytes/4, skipPacing))
		}
	}
	amplification := float64(store.GetActivity().WrittenBytes-initialBytes) / (putCount * blockLength)
	t.Logf("write amplification: %.2f", amplification)
	require.Less(t, amplification, 1.3)
	require.Less(t, store.sumAllocatedBytes(), int64(capacityBytes*85/100))
	store.requireBlocks(1, live...)
}

func TestRebuildOmitsPunchedBlocksAndKeepsABlockOfZeros(t *testing.T) {
	const blockLength = 300_001
	store := openStore(t, Options{Directory: t.TempDir()})
	blocks := storagetest.MakeBlocks(20, blockLength)
	zeroData := make([]byte, blockLength)
	blocks = append(blocks, storagetest.Block{Hash: block.Sum(zeroData), Data: zeroData})
	store.putBlocks(1, blocks...)
	store.deleteBlocks(blocks[:5]...)
	store.reopen(func() {}) // The pending holes are durable.
	require.NoError(t, store.Compact(t.Context(), 1<<30, skipPacing))
	store.reopen(func() {}) // So is their size.
	for range 2 {
		usage, err := store.GetUsage()
		require.NoError(t, err)
		require.InDelta(t, store.sumAllocatedBytes(), usage.LiveBytes+usage.GarbageBytes, blockLength/4)
		require.Less(t, usage.GarbageBytes, int64(blockLength/4))
		store.requireBlocks(1, blocks[5:]...)
		for _, deleted := range blocks[:5] {
			_, err := store.Lookup(deleted.Hash)
			require.True(t, fserr.Is(err, fserr.NotFound), "%v", err)
		}
		store.reopen(func() { require.NoError(t, os.RemoveAll(store.getIndexPath())) })
		require.NoError(t, store.Compact(t.Context(), 1<<30, skipPacing))
	}
}

func TestRecordThatIsReplayedTwiceIsNotPunched(t *testing.T) {
	store := openStore(t, Options{Directory: t.TempDir()})
	blocks := storagetest.MakeBlocks(6, minPunchedBlockBytes)
	store.putBlocks(1, blocks...)
	// A crash during recovery can leave entries for records that the index does not cover.
	segments := store.index.copySegments()
	require.NoError(t, store.index.update(func(update *indexUpdate) error {
		for id := range segments {
			update.coverSegment(id, segmentHeaderSize)
		}
		return nil
	}))
	store.reopen(func() {})
	store.compactFully()
	store.requireBlocks(1, blocks...)
}

func TestPendingHoleDoesNotOutliveItsSegment(t *testing.T) {
	store := openStore(t, Options{Directory: t.TempDir()})
	blocks := storagetest.MakeBlocks(2, minPunchedBlockBytes)
	store.putBlocks(1, blocks[0])
	store.deleteBlocks(blocks[0])
	require.NoError(t, store.compactRound(t.Context(), []segmentID{1}, skipPacing))
	store.reopen(func() {})
	store.putBlocks(1, blocks[1]) // It gets the same segment id and offset.
	store.compactFully()
	store.requireBlocks(1, blocks[1])
}

func TestReadReturnsNoZerosOfARecordThatIsFreedMeanwhile(t *testing.T) {
	var beforeRead atomic.Pointer[func()]
	store := openStore(t, Options{Directory: t.TempDir(), FS: errorfs.Wrap(vfs.Default,
		errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
				if action := beforeRead.Swap(nil); action != nil {
					(*action)()
				}
			}
			return nil
		}))})
	blocks := storagetest.MakeBlocks(2, minPunchedBlockBytes)
	for _, written := range blocks { // One segment has both, so that it is punched and not removed.
		_, err := store.Put(written.Hash, written.Data, 1, BypassCache)
		require.NoError(t, err)
	}
	beforeRead.Store(new(func() {
		store.deleteBlocks(blocks[0])
		require.NoError(t, store.Compact(t.Context(), math.MaxInt64, skipPacing))
	}))
	_, err := store.Read(t.Context(), blocks[0].Hash, 0, 0)
	require.True(t, fserr.Is(err, fserr.NotFound), "the read returned the error %v", err)
}
