package blockclient

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

const restorationEpoch = 7

func (c *fakeCluster) confirmCopies(whole block.Range) bool {
	result, err := c.client.ConfirmCopies(c.t.Context(),
		CopyRequest{Blocks: []block.Range{whole}, Epoch: restorationEpoch})
	require.NoError(c.t, err)
	return result.HasCopies[0]
}

func listPutCounts(nodes ...*fakeNode) (counts []int32) {
	for _, node := range nodes {
		counts = append(counts, node.putCount.Load())
	}
	return counts
}

// countCopies returns the number of nodes that have hash.
func countCopies(hash block.Hash, nodes ...*fakeNode) (count int) {
	for _, node := range nodes {
		node.update(func() {
			if node.blocks[hash] != nil {
				count++
			}
		})
	}
	return count
}

// The slow owner answers probes and nothing else, so a call that waited for it would fail.
func TestCheckReplacesOnlyTheCopyOfASlowOrFailedNode(t *testing.T) {
	for name, injected := range map[string]fault{"slow": pauseForever, "failed": failWith(fserr.Unavailable)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newSimulatedCluster(t, 4, longTimeout)
				hash, candidates := cluster.storeCopies(0, 1, 2)
				candidates[0].setFault(injected)
				require.True(t, cluster.confirmCopies(block.Range{Hash: hash, BlockLength: 100}))
				require.Equal(t, []int32{0, 0, 1}, listPutCounts(candidates[1:]...))
				require.Len(t, cluster.listStampedIndexes(hash, restorationEpoch), 1)
			})
		})
	}
}

func TestCheckRestoresACachedBlockWithoutAnyHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 6, longTimeout)
		data, whole := makeBlock(1, 100)
		_, candidates := cluster.storeCopies(0, 1, 2)
		for _, node := range candidates[:3] {
			node.pause()
		}
		result, err := cluster.client.ConfirmCopies(t.Context(), CopyRequest{
			Blocks:          []block.Range{whole},
			CopyCachedBlock: func(block.Range) []byte { return append(bufpool.Get(len(data))[:0], data...) },
		})
		require.NoError(t, err)
		require.Equal(t, []bool{true}, result.HasCopies)
		require.Equal(t, placement.CopyCount, countCopies(whole.Hash, candidates[3:]...))
	})
}

func TestLateAnswerEndsARestoration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 4, longTimeout)
		hash, candidates := cluster.storeCopies(0, 1, 2)
		putStarted := make(chan struct{})
		candidates[3].setFault(func(ctx context.Context) error {
			if candidates[3].putCount.Load() == 0 {
				return nil
			}
			close(putStarted)
			return pauseForever(ctx)
		})
		// This node answers only the check, after the put has started.
		candidates[0].setFault(func(ctx context.Context) error {
			if candidates[0].putCount.Load() > 0 {
				return pauseForever(ctx)
			}
			<-putStarted
			return nil
		})
		require.True(t, cluster.confirmCopies(block.Range{Hash: hash, BlockLength: 100}))
		require.Zero(t, countCopies(hash, candidates[3]))
	})
}

func TestUniformlySlowNodesCauseNoRestoration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 6, longTimeout)
		hash, candidates := cluster.storeCopies(0, 1, 2)
		for index, node := range candidates {
			delay := 2 * minRestorationDelay
			if index == 0 {
				delay *= 2
			}
			node.setFault(func(ctx context.Context) error { ctxtime.Sleep(ctx, delay); return nil })
		}
		require.True(t, cluster.confirmCopies(block.Range{Hash: hash, BlockLength: 100}))
		require.Equal(t, make([]int32, len(candidates)), listPutCounts(candidates...))
	})
}

func TestCheckMakesNoCopyOfACodedBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, whole := makeBlock(1, fragment.MinBlockLength)
		cluster := startStripeCluster(t, version.Format8, whole.Hash, placement.MinSafeSpread-1)
		result, err := cluster.client.ConfirmCopies(t.Context(), CopyRequest{
			Blocks:          []block.Range{whole},
			CopyCachedBlock: func(block.Range) []byte { return append(bufpool.Get(len(data))[:0], data...) },
		})
		require.NoError(t, err)
		require.Equal(t, []bool{false}, result.HasCopies)
		require.Zero(t, countCopies(whole.Hash, cluster.nodes...))
	})
}

// startThreeDomains returns a cluster with two nodes per failure domain. Those of the first have the returned block.
func startThreeDomains(t *testing.T, timeout time.Duration) (*fakeCluster, block.Range) {
	cluster := newRackCluster(t, 2, timeout)
	data, whole := makeBlock(1, 100)
	for _, node := range cluster.nodes[:2] {
		node.update(func() { node.blocks[whole.Hash] = data })
	}
	return cluster, whole
}

// The caller's Stamp would wait for the full domain twice more.
func TestCheckReportsARestorationThatHasTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, whole := startThreeDomains(t, time.Second)
		for _, node := range cluster.nodes[4:] {
			node.setFault(failWith(fserr.NoSpace))
		}
		_, err := cluster.client.ConfirmCopies(t.Context(), CopyRequest{Blocks: []block.Range{whole}})
		require.Error(t, err)
	})
}

// Two copies in one domain count once, so the restoration needs both other domains.
func TestB1RestorationUsesThreeFailureDomains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, whole := startThreeDomains(t, longTimeout)
		require.True(t, cluster.confirmCopies(whole))
		for nodes := range slices.Chunk(cluster.nodes, 2) {
			require.Positive(t, countCopies(whole.Hash, nodes...))
		}
	})
}

func TestB1CheckCountsTwoCopiesInOneDomainOnlyIfAnotherIsLost(t *testing.T) {
	closeNode := func(node *fakeNode) { node.endpoint.Close() }
	for name, test := range map[string]struct {
		breakNode   func(*fakeNode)
		brokenCount int
	}{
		"healthy": {closeNode, 0}, "one dead node": {closeNode, 1},
		"dead rack": {closeNode, 2}, "unresponsive rack": {(*fakeNode).pause, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, whole := startThreeDomains(t, longTimeout)
				data, _ := makeBlock(1, 100)
				cluster.nodes[2].update(func() { cluster.nodes[2].blocks[whole.Hash] = data })
				lastRack := cluster.nodes[4:]
				for _, node := range lastRack[:test.brokenCount] {
					test.breakNode(node)
				}
				if test.brokenCount < len(lastRack) {
					require.True(t, cluster.confirmCopies(whole))
					require.Positive(t, countCopies(whole.Hash, lastRack...))
					return
				}
				closeNode(cluster.nodes[3]) // It could take the copy of a holder that happens to be late.
				require.True(t, cluster.confirmCopies(whole))
				require.Equal(t, make([]int32, len(cluster.nodes)), listPutCounts(cluster.nodes...))
			})
		})
	}
}

func TestCheckAndStampAskTheNodesOfThePutFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 4, longTimeout)
		data, whole := makeBlock(1, 100)
		candidates := cluster.listCandidates(whole.Hash)
		candidates[0].setFault(failWith(fserr.NoSpace))
		require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 1))
		var holders []*fakeNode
		for _, node := range cluster.client.locations.listExpectedHolders(cluster.GetMap(), whole.Hash) {
			holders = append(holders, cluster.nodes[node.ID-1])
		}
		require.Equal(t, candidates[1:], holders)
	})
}

func TestLocationCacheIsBounded(t *testing.T) {
	clusterMap := newFakeCluster(t, 4, longTimeout).GetMap()
	var cache locationCache
	for index := range 3 * locationsPerGeneration {
		hash := block.Sum([]byte{byte(index), byte(index >> 8)})
		cache.recordHolders(clusterMap, hash, clusterMap.GetCandidates(placement.GetGroup(hash))[1:])
	}
	require.Equal(t, 2*locationsPerGeneration, len(cache.current)+len(cache.previous))
}

// Without trials, a stamp could pass the slow node only after minStalledDelay, and would then put three copies.
func TestStampReplacesOnlyTheCopyOfASlowNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 4, longTimeout)
		cluster.client.trialBudget.SetBurst(0)
		hash, candidates := cluster.storeCopies(0, 1, 2)
		candidates[0].setFault(pauseForever)
		require.NoError(t, cluster.client.Stamp(t.Context(), hash, 100, restorationEpoch))
		require.Equal(t, []int32{0, 0, 1}, listPutCounts(candidates[1:]...))
		require.Len(t, cluster.listStampedIndexes(hash, restorationEpoch), placement.CopyCount)
	})
}

// Otherwise each stamp of a clone would wait for the same machine again.
func TestCheckRemembersASlowMachineAndThenAsksAllCandidatesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 4, longTimeout)
		hash, candidates := cluster.storeCopies(0, 1, 2)
		owners, now := cluster.GetMap().GetOwners(placement.GetGroup(hash)), time.Now()
		candidates[0].pause()
		// This ping never ends, because the server of a fake node would answer a real one.
		cluster.client.machines.pings[owners[0].ID] = &ping{startTime: now.Add(time.Hour), lateTime: now}
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		countFirstQueries := func() int {
			cluster.client.locations.recordHolders(cluster.GetMap(), hash, owners)
			check := cluster.client.newCopyCheck([]block.Range{{Hash: hash}}, 0)
			check.askNodes(ended, check.takeFirstNodes)
			return len(check.queries)
		}
		require.Equal(t, placement.CopyCount, countFirstQueries())
		require.True(t, cluster.confirmCopies(block.Range{Hash: hash, BlockLength: 100}))
		require.Equal(t, len(candidates), countFirstQueries())
	})
}
