package repair

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func (cluster *codingCluster) setUsedPercent(usedPercent int64) {
	for _, node := range cluster.nodes {
		node.usedPercent.Store(usedPercent)
	}
}

func (cluster *codingCluster) stampBlock(epoch ids.Epoch) bool {
	isStamped := []bool{false}
	holder := cluster.getCopyOwners()[0]
	holder.coder.StampStripes(cluster.t.Context(), []block.Hash{coldBlock.Hash}, epoch, isStamped)
	return isStamped[0]
}

func (cluster *codingCluster) takeNodesOut(nodes ...*codingNode) {
	for _, node := range nodes {
		node.isKilled.Store(true)
		cluster.setWeight(node, 0, cluster.nodes...)
	}
}

// runLivePasses runs one pass on each live node, and returns how many copies and fragments those nodes then have.
func (cluster *codingCluster) runLivePasses() (copyCount, fragmentCount int) {
	live := slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *codingNode) bool { return node.isKilled.Load() })
	for _, node := range live {
		node.runOnePass()
	}
	for _, node := range live {
		if fragmentCount += bits.OnesCount32(node.getFragmentMask(coldBlock.Hash)); node.hasCopy() {
			copyCount++
		}
	}
	return copyCount, fragmentCount
}

func TestRepairMakesCopiesOfStripeOnlyIfAllOwnersHaveSpareSpace(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		cluster.setUsedPercent(50)
		cluster.takeNodesOut(cluster.getStripe()[:3]...)
		fullest := cluster.getCopyOwners()[2]
		fullest.usedPercent.Store(61)
		copyCount, _ := cluster.runLivePasses()
		require.Zero(t, copyCount)
		require.Positive(t, fullest.GetStatus().DegradedCount)
		cluster.requireTolerance(1, cluster.nodes)
		fullest.usedPercent.Store(59)
		copyCount, _ = cluster.runLivePasses()
		require.Equal(t, 3, copyCount)
	})
}

func TestShortStripeBuildsOnlyNeededFragmentsWithoutSpareSpace(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		cluster.setUsedPercent(70)
		cluster.takeNodesOut(cluster.getStripe()[:2]...)
		cluster.runLivePasses()
		_, neededCount := cluster.runLivePasses()
		require.LessOrEqual(t, neededCount, 14, "nine fragments remain, and five owners build theirs")
		cluster.requireTolerance(2, cluster.nodes)
		cluster.setUsedPercent(50)
		_, completeCount := cluster.runLivePasses()
		require.Less(t, neededCount, completeCount)
	})
}

func TestOutageInFullClusterKeepsTheOriginalStripe(t *testing.T) {
	for absentCount := 2; absentCount <= 3; absentCount++ {
		t.Run(fmt.Sprint(absentCount), func(t *testing.T) {
			runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
				cluster.convertAll()
				cluster.setUsedPercent(70)
				stripe := cluster.getStripe()
				cluster.takeNodesOut(stripe[:absentCount]...)
				cluster.runLivePasses()
				cluster.runLivePasses()
				for index, node := range stripe {
					require.NotZero(t, node.getFragmentMask(coldBlock.Hash)&(1<<index), "fragment %d", index)
				}
			})
		})
	}
}

func TestStampCountsTenFragmentsAndRepairReachesTheEleventh(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		cluster.repairAll()
		cluster.setUsedPercent(10)
		absent := cluster.getCandidates()[5]
		absent.isKilled.Store(true)
		require.True(t, cluster.stampBlock(youngStamp))
		cluster.sweepWithoutMarks()
		cluster.requireRecords(0, 10)
		absent.isKilled.Store(false)
		cluster.repairAll()
		cluster.sweepWithoutMarks()
		cluster.requireRecords(0, 11)
	})
}

func TestStampOfUnsafeStripeAsksForCopies(t *testing.T) {
	for killedCount := 2; killedCount <= 4; killedCount++ {
		t.Run(fmt.Sprint(killedCount), func(t *testing.T) {
			runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
				cluster.convertAll()
				for _, node := range cluster.getCandidates()[5:][:killedCount] {
					node.isKilled.Store(true)
				}
				cluster.setUsedPercent(50)
				require.False(t, cluster.stampBlock(youngStamp))
				cluster.setUsedPercent(60)
				require.False(t, cluster.stampBlock(youngStamp))
			})
		})
	}
}

func TestStampBuildsFragmentsThatRepairHasNotMoved(t *testing.T) {
	runCodingCluster(t, 22, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		cluster.setUsedPercent(10)
		for _, node := range cluster.getCandidates()[5:] {
			cluster.setWeight(node, 0, cluster.nodes...)
		}
		require.True(t, cluster.stampBlock(youngStamp))
		cluster.sweepWithoutMarks()
		cluster.requireRecords(0, 11)
	})
}

func TestConversionUsesTheReserveOfFullNodes(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		// One node with a copy and one without are full.
		for _, node := range []*codingNode{cluster.getCandidates()[1], cluster.getCandidates()[5]} {
			for seed, length := 2, block.MaxSize; length >= block.GroupSize; seed++ {
				filler := storagetest.MakeBlock(seed, length)
				if _, err := node.store.Put(filler.Hash, filler.Data, youngStamp, blockstore.BypassCache); err != nil {
					fserrtest.RequireKind(t, err, fserr.NoSpace)
					length /= 2
				}
			}
		}
		cluster.convertAll()
		cluster.requireRecords(0, 11)
	})
}

func TestStampOfStripeDoesNotWaitForHungReread(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		holder := cluster.getCopyOwners()[0]
		stripe := cluster.getStripe()
		hungNode := stripe[(slices.Index(stripe, holder)+1)%len(stripe)]
		// The caller's timeout is that of a client.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var callCount atomic.Int32
		hungNode.onCall.Store(new(func(context.Context) {
			if callCount.Add(1) > 1 { // The first call is the query.
				<-ctx.Done()
			}
		}))
		isStamped := []bool{false}
		holder.coder.StampStripes(ctx, []block.Hash{coldBlock.Hash}, youngStamp, isStamped)
		require.NoError(t, ctx.Err())
		require.True(t, isStamped[0])
	})
}

// The rereads outlast the timeout of a query, like those behind a long queue on hard disks.
func TestStampOfStripeWaitsForSlowRereads(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		holder := cluster.getCopyOwners()[0]
		for _, node := range cluster.getStripe()[:3] {
			var callCount atomic.Int32
			node.onCall.Store(new(func(context.Context) {
				if callCount.Add(1) == 2 { // The first call is the query.
					time.Sleep(11 * time.Second)
				}
			}))
		}
		isStamped := []bool{false}
		holder.coder.StampStripes(t.Context(), []block.Hash{coldBlock.Hash}, youngStamp, isStamped)
		require.True(t, isStamped[0])
	})
}
