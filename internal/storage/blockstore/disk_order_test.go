package blockstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func TestDiskOrderIsARotationOfTheWriteOrder(t *testing.T) {
	store, err := Open(Options{Directory: "/data", FS: vfs.NewMem(), SegmentBytes: 10_000})
	require.NoError(t, err)
	defer store.Close()
	var written, listed []block.Hash
	for index := range 100 {
		added := storagetest.MakeBlock(index, 1000)
		_, err := store.Put(added.Hash, added.Data, 1, KeepCached)
		require.NoError(t, err)
		written = append(written, added.Hash)
	}
	for info, err := range store.ListInDiskOrder() {
		require.NoError(t, err)
		listed = append(listed, info.Hash)
	}
	startIndex := slices.Index(written, listed[0])
	require.Equal(t, slices.Concat(written[startIndex:], written[:startIndex]), listed)
}
