package blockclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
)

const (
	longTimeout  = 20 * time.Second
	shortTimeout = 700 * time.Millisecond
)

func (c *fakeCluster) requireGet(part block.Range, blockData []byte) {
	c.t.Helper()
	data, err := c.client.Get(c.t.Context(), part)
	require.NoError(c.t, err)
	require.Equal(c.t, blockData[part.Offset:part.End()], data)
}

func TestCallsSucceedWithTwoFaultyOwners(t *testing.T) {
	for name, breakNode := range map[string]func(*fakeNode){
		"dead":       func(node *fakeNode) { node.endpoint.Close() },
		"paused":     (*fakeNode).pause,
		"hung disk":  func(node *fakeNode) { node.setFault(pauseForever) },
		"full":       func(node *fakeNode) { node.setFault(failWith(fserr.NoSpace)) },
		"overloaded": func(node *fakeNode) { node.setFault(failWith(fserr.Overloaded)) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster(t, 6, longTimeout)
			data, whole := makeBlock(1, 5*block.GroupSize-3)
			for _, owner := range cluster.listCandidates(whole.Hash)[:2] {
				breakNode(owner)
			}
			require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 7))
			require.GreaterOrEqual(t, len(cluster.listStampedIndexes(whole.Hash, 7)), placement.CopyCount)
			cluster.requireGet(whole, data)
			cluster.requireGet(block.Range{
				Hash: whole.Hash, BlockLength: len(data), Offset: block.GroupSize, Length: block.GroupSize,
			}, data)
		})
	}
}

func TestB1PutNeverSucceedsWithTwoCopies(t *testing.T) {
	cluster := newFakeCluster(t, 4, shortTimeout)
	cluster.nodes[0].endpoint.Close()
	cluster.nodes[1].pause()
	data, whole := makeBlock(1, 100)
	fserrtest.RequireKind(t, cluster.client.Put(t.Context(), whole.Hash, data, 1), fserr.Unavailable)
}

func TestPutWaitsForANodeToReturn(t *testing.T) {
	cluster := newFakeCluster(t, 3, longTimeout)
	var callCount atomic.Int32
	cluster.nodes[0].setFault(func(context.Context) error {
		if callCount.Add(1) <= 5 {
			return fserr.New(fserr.Unavailable, "restarting")
		}
		return nil
	})
	data, whole := makeBlock(1, 100)
	require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 1))
	require.Len(t, cluster.listStampedIndexes(whole.Hash, 1), 3)
	require.EqualValues(t, 1, cluster.nodes[1].putCount.Load(), "an acknowledged copy must not be sent again")
}

func TestPutReportsFullNodesBeforeTheTimeout(t *testing.T) {
	cluster := newFakeCluster(t, 6, time.Hour)
	for _, node := range cluster.nodes[:4] {
		node.setFault(failWith(fserr.NoSpace))
	}
	data, whole := makeBlock(1, 100)
	fserrtest.RequireKind(t, cluster.client.Put(t.Context(), whole.Hash, data, 1), fserr.NoSpace)
}

func TestUnresponsiveNodeIsAvoided(t *testing.T) {
	const putCount = 200
	cluster := newFakeCluster(t, 6, longTimeout)
	cluster.nodes[0].pause()
	for seed := range byte(putCount) {
		data, whole := makeBlock(seed, 100)
		require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 1))
	}
	// The node owns half of the blocks.
	require.Less(t, cluster.nodes[0].putCount.Load(), int32(putCount/8))
}

func TestB2CorruptCopiesAreNeverReturned(t *testing.T) {
	cluster := newFakeCluster(t, 3, longTimeout)
	data, whole := makeBlock(1, 3*block.GroupSize)
	part := block.Range{Hash: whole.Hash, BlockLength: len(data), Offset: block.GroupSize, Length: block.GroupSize}
	require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 1))
	for _, node := range cluster.nodes[:2] {
		node.update(func() { node.flipsBit = true })
	}
	for range 10 {
		cluster.requireGet(whole, data)
		cluster.requireGet(part, data)
	}

	cluster.nodes[2].update(func() { cluster.nodes[2].flipsBit = true })
	for _, requested := range []block.Range{whole, part} {
		_, err := cluster.client.Get(t.Context(), requested)
		fserrtest.RequireKind(t, err, fserr.Corrupt)
	}
	for _, node := range cluster.nodes {
		require.Positive(t, node.reportCount.Load())
	}
}

func TestB3GetRefreshesTheMapBeforeFailing(t *testing.T) {
	cluster := newFakeCluster(t, 3, longTimeout)
	data, whole := makeBlock(1, 100)
	_, err := cluster.client.Get(t.Context(), whole)
	fserrtest.RequireKind(t, err, fserr.NotFound)

	cluster.publishMap(placementtest.AddNodes(cluster.record, cluster.startNodes(1)...))
	cluster.nodes[3].update(func() { cluster.nodes[3].blocks[whole.Hash] = data })
	cluster.requireGet(whole, data)
}

func TestB3GetTriesTheCandidatesOfOlderMaps(t *testing.T) {
	cluster := newFakeCluster(t, 3, longTimeout)
	data, whole := makeBlock(1, 100)
	require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 1))
	record := placementtest.AddNodes(cluster.record, cluster.startNodes(3)...)
	for nodeID := 1; nodeID <= 3; nodeID++ {
		record = placementtest.SetWeight(record, nodeID, 0)
	}
	cluster.publishMap(record)
	cluster.cachedMap.Store(cluster.latestMap.Load())
	cluster.requireGet(whole, data)
}

func TestB3UnreachableNodeIsNotProofOfAbsence(t *testing.T) {
	cluster := newFakeCluster(t, 3, shortTimeout)
	cluster.nodes[0].pause()
	_, whole := makeBlock(1, 100)
	_, err := cluster.client.Get(t.Context(), whole)
	fserrtest.RequireKind(t, err, fserr.Unavailable)
}

func TestB3PutWithAStaleMapIsRepeatedOnTheNewCandidates(t *testing.T) {
	t.Run("acknowledged before the map refresh", func(t *testing.T) { checkPutWithStaleMap(t, 0) })
	t.Run("acknowledged after the map refresh", func(t *testing.T) { checkPutWithStaleMap(t, 200*time.Millisecond) })
}

func checkPutWithStaleMap(t *testing.T, formerOwnerDelay time.Duration) {
	cluster := newFakeCluster(t, 3, longTimeout)
	cluster.publishMap(placementtest.SetWeight(placementtest.AddNodes(cluster.record, cluster.startNodes(1)...), 1, 0))
	// Node 0 is no longer a candidate, but does not know it and acknowledges.
	for _, node := range cluster.nodes[1:] {
		node.update(func() { node.minMapVersion = cluster.record.Version })
	}
	cluster.nodes[0].setFault(func(ctx context.Context) error { ctxtime.Sleep(ctx, formerOwnerDelay); return nil })
	cluster.nodes[3].setFault(func(ctx context.Context) error {
		ctxtime.Sleep(ctx, 2*formerOwnerDelay)
		return ctx.Err()
	})
	data, whole := makeBlock(1, 100)
	require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 1))
	require.Subset(t, cluster.listStampedIndexes(whole.Hash, 1), []int{1, 2, 3})
}

func TestStampRaisesThreeCopies(t *testing.T) {
	cluster := newFakeCluster(t, 3, longTimeout)
	data, whole := makeBlock(1, 100)
	fserrtest.RequireKind(t, cluster.client.Stamp(t.Context(), whole.Hash, len(data), 1), fserr.NotFound)

	cluster.nodes[0].update(func() { cluster.nodes[0].blocks[whole.Hash] = data })
	require.NoError(t, cluster.client.Stamp(t.Context(), whole.Hash, len(data), 2))
	require.Len(t, cluster.listStampedIndexes(whole.Hash, 2), 3, "missing copies are uploaded")

	require.NoError(t, cluster.client.Stamp(t.Context(), whole.Hash, len(data), 3))
	require.Len(t, cluster.listStampedIndexes(whole.Hash, 3), 3)
}

func TestGetsSpreadOverTheOwners(t *testing.T) {
	cluster := newFakeCluster(t, 3, longTimeout)
	data, whole := makeBlock(1, 100)
	require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 1))
	for range 300 {
		cluster.requireGet(whole, data)
	}
	for _, node := range cluster.nodes {
		require.Positive(t, node.getCount.Load())
	}
}

func TestGetPrefersAConnectedOwnerAtEqualLoad(t *testing.T) {
	cluster := newFakeCluster(t, 3, longTimeout)
	tracker, owners := cluster.client.gets, cluster.GetMap().GetOwners(0)
	connected := owners[1]
	_, whole := makeBlock(1, 100)
	_, err := cluster.client.fetchFromNode(t.Context(), connected, whole, getOptions{})
	fserrtest.RequireKind(t, err, fserr.NotFound)
	for range 20 {
		tracker.sortByLoad(owners, whole.BlockLength)
		require.Same(t, connected, owners[0])
	}
	tracker.beginAttempt(connected.ID, time.Now())
	tracker.sortByLoad(owners, whole.BlockLength)
	require.NotSame(t, connected, owners[0])
}

func TestCancellationEndsACall(t *testing.T) {
	cluster := newFakeCluster(t, 3, time.Hour)
	ctx, cancel := context.WithCancel(t.Context())
	cluster.nodes[0].setFault(func(ctx context.Context) error {
		cancel()
		return pauseForever(ctx)
	})
	data, whole := makeBlock(1, 100)
	require.ErrorIs(t, cluster.client.Put(ctx, whole.Hash, data, 1), context.Canceled)
}
