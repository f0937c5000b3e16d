package blockclient

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// newRackCluster returns a cluster of three racks, each with rackSize consecutive nodes.
func newRackCluster(t *testing.T, rackSize int, timeout time.Duration) *fakeCluster {
	cluster := newSimulatedCluster(t, 3*rackSize, timeout)
	record := cluster.record.CloneVT()
	for index, node := range record.StorageNodes {
		node.FailureDomain = fmt.Sprint("rack", index/rackSize)
		node.Weights[0].FailureDomain = node.FailureDomain
	}
	cluster.publishMap(record)
	cluster.cachedMap.Store(cluster.latestMap.Load())
	return cluster
}

func (c *fakeCluster) requirePutsInRacks(rackCount int) {
	c.t.Helper()
	for seed := range byte(20) {
		data, whole := makeBlock(seed, 100)
		require.NoError(c.t, c.client.Put(c.t.Context(), whole.Hash, data, 1))
		indexes, racks := c.listStampedIndexes(whole.Hash, 1), map[string]bool{}
		for _, index := range indexes {
			racks[c.record.StorageNodes[index].FailureDomain] = true
		}
		require.GreaterOrEqual(c.t, len(indexes), placement.CopyCount)
		require.Len(c.t, racks, rackCount)
	}
}

func TestB1CopiesAreInDistinctFailureDomains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newRackCluster(t, 2, 2*time.Second)
		cluster.nodes[0].endpoint.Close()
		cluster.requirePutsInRacks(3)
	})
}

func TestB1PutUsesBothRacksThatRemain(t *testing.T) {
	for name, breakNode := range map[string]func(*fakeNode){
		"dead":         func(node *fakeNode) { node.endpoint.Close() },
		"unresponsive": (*fakeNode).pause,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newRackCluster(t, 4, longTimeout)
				for _, node := range cluster.nodes[:4] {
					breakNode(node)
				}
				cluster.requirePutsInRacks(2)
			})
		})
	}
}

func TestB1LostRacksDoNotLowerTheNumberOfCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newRackCluster(t, 2, shortTimeout)
		for _, node := range cluster.nodes[:4] {
			node.endpoint.Close()
		}
		data, whole := makeBlock(1, 100)
		fserrtest.RequireKind(t, cluster.client.Put(t.Context(), whole.Hash, data, 1), fserr.Unavailable)
	})
}

func TestB1FullRackIsNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newRackCluster(t, 2, 2*time.Second)
		for _, node := range cluster.nodes[:2] {
			node.setFault(failWith(fserr.NoSpace))
		}
		data, whole := makeBlock(1, 100)
		fserrtest.RequireKind(t, cluster.client.Put(t.Context(), whole.Hash, data, 1), fserr.NoSpace)
	})
}

func TestPutDoesNotWaitForAFullRackThatNothingFrees(t *testing.T) {
	for _, isFreeingSpace := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newRackCluster(t, 2, longTimeout)
			record := cluster.record.CloneVT()
			record.IsFull, record.IsFreeingSpace = true, isFreeingSpace
			cluster.publishMap(record)
			for _, node := range cluster.nodes[:2] {
				node.setFault(failWith(fserr.NoSpace))
			}
			data, whole := makeBlock(1, 100)
			startTime := time.Now()
			fserrtest.RequireKind(t, cluster.client.Put(t.Context(), whole.Hash, data, 1), fserr.NoSpace)
			require.Equal(t, isFreeingSpace, time.Since(startTime) >= time.Second)
		})
	}
}
