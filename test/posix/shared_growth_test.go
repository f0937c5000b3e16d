package posix

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// pinnedPageCache can neither evict nor write the last page of the view pinnedViewID.
type pinnedPageCache struct {
	openfile.PageCache
	pinnedViewID atomic.Uint64
}

func (c *pinnedPageCache) EvictPage(_ context.Context, viewID uint64, _ int64, onEviction func()) {
	if viewID != c.pinnedViewID.Load() {
		onEviction()
	}
}

func (*pinnedPageCache) CanWaitForInodeLock(context.Context, uint64) bool      { return false }
func (*pinnedPageCache) InvalidateAttributes(uint64)                           {}
func (*pinnedPageCache) InvalidatePages(uint64, int64, int64)                  {}
func (*pinnedPageCache) RaiseSize(uint64, int64)                               {}
func (*pinnedPageCache) LowerSize(context.Context, uint64, func() int64) error { return nil }

// Two coherent views get one working copy if the first follows an append between the lookup and the open of the second.
func TestGrowthWaitsForTheLastPageOfEachView(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1})
	ctx, path := t.Context(), cluster.Mounts[0]+"/log"
	saveFile(t, path, "1")
	client, err := fsclient.New(ctx, fsclient.NewOptions(cluster.NewAdminEndpoint(t)))
	require.NoError(t, err)
	defer client.Close()
	state, err := client.Meta.GetState(ctx, ids.Inode(statPath(t, path).Ino))
	require.NoError(t, err)
	cache := new(pinnedPageCache)
	file := openfile.NewTable(client, cache, nil).AcquireFile(state)
	defer file.Release()
	selectView := func(id uint64) *openfile.View {
		view, err := file.SelectView(ctx, openfile.ViewRequest{Kind: openfile.CoherentView, NewID: id})
		require.NoError(t, err)
		require.Equal(t, id, view.ID)
		return view
	}
	openReader := func(view *openfile.View) *openfile.Handle {
		handle, err := view.Open(ctx, openfile.OpenRequest{Flags: os.O_RDONLY, Route: openfile.AfterLookup})
		require.NoError(t, err)
		return handle
	}
	getSize := func(handle *openfile.Handle) int {
		attributes, err := handle.Stat(ctx)
		require.NoError(t, err)
		return int(attributes.Size)
	}

	first := openReader(selectView(1))
	defer first.Close(ctx)
	cache.pinnedViewID.Store(1)
	appendToFile(t, path, "2")
	require.NoError(t, file.Refresh(ctx))
	secondView := selectView(2)
	cache.pinnedViewID.Store(0)
	require.Equal(t, 2, getSize(first))
	second := openReader(secondView)
	defer second.Close(ctx)

	cache.pinnedViewID.Store(secondView.ID)
	appendToFile(t, path, "3")
	require.Equal(t, 3, getSize(first))
	require.Equal(t, 2, getSize(second), "the size includes the padding of the pinned page")
	cache.pinnedViewID.Store(0)
	require.Equal(t, 3, getSize(second))
}
