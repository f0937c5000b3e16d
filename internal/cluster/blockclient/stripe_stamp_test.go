package blockclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// startStripeCluster returns a cluster with format, in which fragmentCount owners of hash show their fragments.
func startStripeCluster(t *testing.T, format version.Format, hash block.Hash, fragmentCount int) *fakeCluster {
	return addStripe(newFakeCluster(t, placement.MinCodingNodeCount, longTimeout), format, hash, fragmentCount)
}

func addStripe(cluster *fakeCluster, format version.Format, hash block.Hash, fragmentCount int) *fakeCluster {
	record := placementtest.AddNodes(cluster.record)
	record.Coding, record.ClusterFormat = &controlpb.Coding{IsEnabled: true}, uint32(format)
	cluster.publishMap(record)
	cluster.cachedMap.Store(cluster.latestMap.Load())
	stripe := cluster.GetMap().GetStripe(placement.GetGroup(hash))
	for index, owner := range stripe[:fragmentCount] {
		node := cluster.nodes[owner.ID-1]
		node.update(func() { node.fragmentMask = 1 << index })
	}
	return cluster
}

func TestB1CheckCountsTenFragmentsAsThreeCopies(t *testing.T) {
	_, whole := makeBlock(1, fragment.MinBlockLength)
	for _, fragmentCount := range []int{9, 10, 11} {
		cluster := startStripeCluster(t, version.Format8, whole.Hash, fragmentCount)
		require.NoError(t, cluster.client.Stamp(t.Context(), whole.Hash, whole.Length, fakeFragmentStamp))
		require.Equal(t, fragmentCount >= 10, cluster.confirmCopies(whole), "fragmentCount=%d", fragmentCount)
	}
}

// No node has a copy of the block whole, as after the loss of an upload.
func TestB1CheckIgnoresStripeThatIsOlderThanThePuts(t *testing.T) {
	_, whole := makeBlock(1, fragment.MinBlockLength)
	cluster := startStripeCluster(t, version.Format8, whole.Hash, fragment.Count)
	data, other := makeBlock(2, 100)
	for _, epoch := range []ids.Epoch{fakeFragmentStamp, fakeFragmentStamp + 1} {
		require.NoError(t, cluster.client.Put(t.Context(), other.Hash, data, epoch))
		require.Equal(t, epoch == fakeFragmentStamp, cluster.confirmCopies(whole), "epoch=%d", epoch)
		require.True(t, cluster.client.IsStored(t.Context(), whole.Hash))
	}
}

// The fake nodes refuse ordinary stamps and gets, so only the stamp of the stripe can succeed.
func TestStampAsksOneHolderOfStripeBeforeItPutsCopies(t *testing.T) {
	_, whole := makeBlock(1, fragment.MinBlockLength)
	for _, format := range []version.Format{version.Format7, version.Format8} {
		cluster := startStripeCluster(t, format, whole.Hash, fragment.Count)
		err := cluster.client.Stamp(t.Context(), whole.Hash, whole.Length, 1)
		require.Equal(t, format == version.Format8, err == nil, "format=%d: %v", format, err)
	}
}

func TestStampsOfStripesAreBoundedAndAskOneHolderEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, stampDuration = 3 * maxStripeStampCount, 15 * time.Second
		_, whole := makeBlock(1, fragment.MinBlockLength)
		cluster := newSimulatedCluster(t, placement.MinCodingNodeCount, longTimeout)
		addStripe(cluster, version.Format8, whole.Hash, fragment.Count)
		for _, node := range cluster.nodes {
			node.stampDuration.Store(int64(stampDuration))
		}
		startTime := time.Now()
		var calls errgroup.Group
		for range callCount {
			calls.Go(func() error { return cluster.client.Stamp(t.Context(), whole.Hash, whole.Length, 1) })
		}
		require.NoError(t, calls.Wait())
		require.Equal(t, 3*stampDuration, time.Since(startTime))
		var stampCount int32
		for _, node := range cluster.nodes {
			stampCount += node.stampCount.Load()
		}
		require.EqualValues(t, callCount, stampCount)
	})
}
