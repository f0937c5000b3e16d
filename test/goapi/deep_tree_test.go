package goapi

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/migration"
	"github.com/vulcan-fs/vulcan/internal/tools/treedigest"
)

func TestWalkOfADeepTreeAllocatesLinearMemory(t *testing.T) {
	const depth, nameBytes = 1200, 255
	const allPathBytes = depth * depth * nameBytes / 2
	ctx, name := t.Context(), strings.Repeat("d", nameBytes)
	connected := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3}).Connect(t)
	// A path is limited, so the tree grows at its top, by one chain at a time.
	const chainLength = 10
	require.NoError(t, connected.Mkdir(ctx, "/tree", 0o755))
	bottom, err := connected.Create(ctx, "/tree/file")
	require.NoError(t, err)
	defer bottom.Close()
	for range depth / chainLength {
		chain := "/next" + strings.Repeat("/"+name, chainLength-1)
		require.NoError(t, connected.MkdirAll(ctx, chain, 0o755))
		require.NoError(t, connected.Rename(ctx, "/tree", chain+"/"+name))
		require.NoError(t, connected.Rename(ctx, "/next", "/tree"))
	}
	requireLinearMemory := func(command string, run func() error) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.NoError(t, run(), command)
		runtime.ReadMemStats(&after)
		t.Logf("%s allocated %d bytes", command, after.TotalAlloc-before.TotalAlloc)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(allPathBytes/2), command)
	}
	requireLinearMemory("du", func() error {
		usage, err := connected.DiskUsage(ctx, "/tree")
		require.Equal(t, client.Usage{DirectoryCount: depth + 1, FileCount: 1}, usage)
		return err
	})

	_, err = connected.CreateSnapshot(ctx, "/tree", "old", client.SnapshotOptions{})
	require.NoError(t, err)
	_, err = bottom.Write([]byte("new"))
	require.NoError(t, errors.Join(err, bottom.Close()))
	_, err = connected.CreateSnapshot(ctx, "/tree", "new", client.SnapshotOptions{})
	require.NoError(t, err)
	var changes []client.SnapshotChange
	requireLinearMemory("snapshot diff", func() error {
		return connected.DiffSnapshots(ctx, "/tree", "old", "new", func(change client.SnapshotChange) error {
			changes = append(changes, change)
			return nil
		})
	})
	bottomPath := strings.Repeat(name+"/", depth) + "file"
	require.Equal(t, []client.SnapshotChange{{Kind: "modified", Path: bottomPath}}, changes)

	requireLinearMemory("digest", func() error {
		root, err := treedigest.FindPath(ctx, connected, "/tree")
		require.NoError(t, err)
		_, err = treedigest.ComputeDigest(ctx, root, func(int) {})
		return err
	})
	requireLinearMemory("get --archive", func() error {
		result, err := migration.Get(ctx, connected, []string{"/tree"}, t.TempDir(), migration.Options{
			WorkerCount: 1, Parallelism: 1, ReportBytes: func(int) {}, ReportFailure: func(string, error) {},
		})
		require.Equal(t, migration.Result{FileCount: 1, DirectoryCount: depth + 1, Bytes: 3}, result)
		return err
	})
	requireLinearMemory("seal", func() error {
		_, err := connected.Seal(ctx, "/tree")
		return err
	})
	requireLinearMemory("unseal", func() error { return connected.Unseal(ctx, "/tree") })
}
