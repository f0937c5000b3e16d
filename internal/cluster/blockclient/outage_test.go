package blockclient

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
)

func TestOneFullNodeDoesNotTurnAnOutageIntoNoSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 6, time.Second)
		cluster.nodes[0].setFault(failWith(fserr.NoSpace))
		for _, node := range cluster.nodes[2:] {
			node.endpoint.Close()
		}
		data, whole := makeBlock(1, 100)
		fserrtest.RequireKind(t, cluster.client.Put(t.Context(), whole.Hash, data, 1), fserr.Unavailable)
	})
}

func TestPutSpansThreeRacksAfterAllConnectionsWereReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rackSize = 3
		cluster := newRackCluster(t, rackSize, longTimeout)
		var hasRecovered atomic.Bool
		for index, node := range cluster.nodes {
			node.setFault(func(ctx context.Context) error {
				if !hasRecovered.Load() {
					return fserr.New(fserr.Unavailable, "injected")
				}
				if index >= rackSize {
					ctxtime.Sleep(ctx, 200*time.Millisecond)
				}
				return ctx.Err()
			})
		}
		// The fault ends between two passes, once every node has failed.
		cluster.client.options.Maps = refreshObserver{cluster, func() {
			hasFewPuts := func(n *fakeNode) bool { return n.putCount.Load() < 3 }
			hasRecovered.Store(!slices.ContainsFunc(cluster.nodes, hasFewPuts))
		}}
		data, whole := makeBlock(1, 100)
		require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 1))
		racks := make(map[int]bool)
		for _, index := range cluster.listStampedIndexes(whole.Hash, 1) {
			racks[index/rackSize] = true
		}
		require.Len(t, racks, 3)
	})
}

func TestAbsentBlockIsUnavailableWhileANodeThatIsOutMayHaveIt(t *testing.T) {
	for isEvacuated, expected := range map[bool]fserr.Kind{false: fserr.Unavailable, true: fserr.NotFound} {
		cluster := newFakeCluster(t, 4, longTimeout)
		record := placementtest.SetWeight(cluster.record, 1, 0)
		record.CleanVersion = record.Version
		record.StorageNodes[0].Out, record.StorageNodes[0].IsEvacuated = true, isEvacuated
		cluster.publishMap(record)
		_, whole := makeBlock(1, 100)
		_, err := cluster.client.Get(t.Context(), whole)
		fserrtest.RequireKind(t, err, expected)
	}
}

type refreshObserver struct {
	*fakeCluster
	onRefresh func()
}

func (o refreshObserver) RefreshMap(ctx context.Context) (*placement.Map, error) {
	o.onRefresh()
	return o.fakeCluster.RefreshMap(ctx)
}
