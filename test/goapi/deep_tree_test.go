package goapi

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestWalkOfADeepTreeAllocatesLinearMemory(t *testing.T) {
	const depth, nameBytes = 1200, 255
	const allPathBytes = depth * depth * nameBytes / 2
	ctx, name := t.Context(), strings.Repeat("d", nameBytes)
	connected := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3}).Connect(t)
	// A path is limited, so the tree grows at its top, by one chain at a time.
	const chainLength = 10
	require.NoError(t, connected.Mkdir(ctx, "/tree", 0o755))
	for range depth / chainLength {
		chain := "/next" + strings.Repeat("/"+name, chainLength-1)
		require.NoError(t, connected.MkdirAll(ctx, chain, 0o755))
		require.NoError(t, connected.Rename(ctx, "/tree", chain+"/"+name))
		require.NoError(t, connected.Rename(ctx, "/next", "/tree"))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	usage, err := connected.DiskUsage(ctx, "/tree")
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Equal(t, client.Usage{DirectoryCount: depth + 1}, usage)
	t.Logf("allocated %d bytes", after.TotalAlloc-before.TotalAlloc)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(allPathBytes/2))
}
