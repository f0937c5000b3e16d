package blockcache

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

type sourceFunc func() []byte

func (get sourceFunc) Get(context.Context, block.Range) ([]byte, error) { return get(), nil }

func TestPurgeEmptiesDiskOncePerErasureAndDropsEarlierFetches(t *testing.T) {
	data, options := []byte("genome"), DiskOptions{Directory: t.TempDir()}
	whole := block.Range{Hash: block.Sum(data), BlockLength: len(data), Length: len(data)}
	duringFetch := func() {}
	disk, err := OpenDisk(sourceFunc(func() []byte { duringFetch(); return slices.Clone(data) }), options)
	require.NoError(t, err)
	defer disk.Close()
	fetchBlock := func() {
		_, err := disk.Get(t.Context(), whole)
		require.NoError(t, err)
	}
	require.NoError(t, disk.Purge(1))
	fetchBlock()
	require.NoError(t, disk.Purge(1))
	require.FileExists(t, disk.getPath(whole.Hash))
	require.NoError(t, disk.Purge(2))
	require.NoFileExists(t, disk.getPath(whole.Hash))

	duringFetch = func() { require.NoError(t, disk.Purge(3)) }
	fetchBlock()
	require.NoFileExists(t, disk.getPath(whole.Hash))
}
