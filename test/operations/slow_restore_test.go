package operations

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestSlowRestoreOfOneFileAdvancesItsPin(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{
		StorageCount: 3,
		Configure: func(_ localcluster.Node, file *config.File) {
			file.Meta.GCInterval.Duration = 100 * time.Millisecond
		},
	}), t}
	files, ctx := f.Connect(t), t.Context()
	contents := make([]byte, 2*block.MaxSize+1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	require.NoError(t, files.Mkdir(ctx, "/data", 0o755))
	require.NoError(t, files.WriteFile(ctx, "/data/file", contents, 0o644))
	require.NoError(t, files.WriteFile(ctx, "/copy", nil, 0o644))
	core := clientcore.Get(files)
	store := snapshot.NewStore(core)
	created, err := store.CreateSnapshot(ctx,
		snapshot.Request{Directory: lookupTopDirectory(t, files, "data"), Path: "/data", Name: "s"})
	require.NoError(t, err)

	const epochsPerBlock = 3
	var stamps []ids.Epoch
	source := store.GetSource()
	source.StoreBlock = func(ctx context.Context, hash block.Hash, length int, epoch ids.Epoch) error {
		stamps = append(stamps, epoch)
		endEpoch := core.Session.GetEpoch() + epochsPerBlock
		f.waitUntil("the epoch advances", func() bool { return core.Session.GetEpoch() >= endEpoch })
		return core.Blocks.Stamp(ctx, hash, length, epoch)
	}
	destination := &namespacepb.Attributes{Inode: lookupTopDirectory(t, files, "copy")}
	for entry, err := range snapshottree.Entries.ReadItems(ctx, store.ReadNode, created.Root, nil) {
		require.NoError(t, err)
		_, err = store.RestoreContents(ctx, source, forkjoin.NewPool(1), entry, destination)
		require.NoError(t, err)
	}
	require.Len(t, stamps, 3)
	require.Greater(t, stamps[2], stamps[0])
	restored, err := f.Connect(t).ReadFile(ctx, "/copy")
	require.NoError(t, err)
	require.Equal(t, block.Sum(contents), block.Sum(restored))
}
