package storage

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func TestCompactionIsThrottledUnlessTheDiskIsAlmostFull(t *testing.T) {
	const blockLength, usableBlockCount = 64 << 10, 96
	for usedPercent, isThrottlingExpected := range map[int]bool{85: true, 97: false} {
		store, err := blockstore.Open(blockstore.Options{
			Directory: dataDirectory, FS: vfs.NewMem(), CapacityBytes: 8 << 20,
		})
		require.NoError(t, err)
		for index, stored := range storagetest.MakeBlocks(usableBlockCount*usedPercent/100, blockLength) {
			_, err := store.Put(stored.Hash, stored.Data, 1, blockstore.KeepCached)
			require.NoError(t, err)
			_, err = store.Delete([]block.Hash{stored.Hash}, func(blockstore.Info) bool { return index%4 == 0 })
			require.NoError(t, err)
		}
		var isThrottled bool
		require.NoError(t, compactDisk(t.Context(), store, false, func(context.Context, int) error {
			isThrottled = true
			return nil
		}))
		require.Equal(t, isThrottlingExpected, isThrottled, "%d%% used", usedPercent)
		require.NoError(t, store.Close())
	}
}
