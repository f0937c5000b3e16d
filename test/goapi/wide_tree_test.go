package goapi

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/treedigest"
)

func measureLiveHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first collection keeps the contents of pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestWalkOfALargeDirectoryKeepsOnePage(t *testing.T) {
	const linkCount, targetBytes = 6000, 3000
	ctx, localPath, target := t.Context(), t.TempDir(), strings.Repeat("t", targetBytes)
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3})
	creator := cluster.Connect(t)
	require.NoError(t, creator.Mkdir(ctx, "/tree", 0o755))
	var creations errgroup.Group
	creations.SetLimit(64)
	for index := range linkCount {
		creations.Go(func() error { return creator.Symlink(ctx, target, fmt.Sprint("/tree/", index)) })
		require.NoError(t, os.Symlink(target, fmt.Sprint(localPath, "/", index)))
	}
	require.NoError(t, creations.Wait())

	connected := cluster.Connect(t)
	tree := clientcore.GetTree(connected)
	state, err := tree.ResolvePath(ctx, "/tree", treeclient.NoFollowLink)
	require.NoError(t, err)
	initialBytes := measureLiveHeapBytes()
	var visitCount atomic.Int64
	getWalkBytes := sync.OnceValue(func() int64 { return measureLiveHeapBytes() - initialBytes })
	require.NoError(t, tree.NewWalk().VisitChildren(ctx, treeclient.Node{State: state},
		func(context.Context, treeclient.Node) error {
			getWalkBytes()
			visitCount.Add(1)
			return nil
		}))
	require.EqualValues(t, linkCount, visitCount.Load())
	require.Less(t, getWalkBytes(), int64(linkCount*targetBytes/2))

	computeDigest := func(root treedigest.Node, err error) block.Hash {
		require.NoError(t, err)
		digest, err := treedigest.ComputeDigest(ctx, root, func(int) {})
		require.NoError(t, err)
		return digest
	}
	_, err = connected.CreateSnapshot(ctx, "/tree", "s", client.SnapshotOptions{})
	require.NoError(t, err)
	expected := computeDigest(treedigest.FindPath(ctx, nil, localPath))
	require.Equal(t, expected, computeDigest(treedigest.FindPath(ctx, connected, "/tree")))
	require.Equal(t, expected, computeDigest(treedigest.FindSnapshot(ctx, connected, nil, "/tree", "s")))
}
