package repair

import (
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

// editNodes gives all nodes the next map, in which edit has changed the records of edited.
func (cluster *testCluster) editNodes(edit func(*controlpb.StorageNode), edited ...*testNode) {
	next := placementtest.AddNodes(cluster.record)
	for _, node := range edited {
		edit(next.StorageNodes[node.options.NodeID-1])
	}
	cluster.setMap(next, cluster.nodes...)
}

func recordRestart(node *controlpb.StorageNode) { node.RegisteredVersion++ }

func TestPassCompletesWhileANodeKeepsRestarting(t *testing.T) {
	cluster, blocks := newTestCluster(t, 3), storagetest.MakeBlocks(100, 10)
	for _, written := range blocks {
		putCopies(written, 1, cluster.nodes[:2]...)
	}
	var mapMu sync.Mutex
	cluster.nodes[0].onGet.Store(new(func(block.Hash) {
		mapMu.Lock()
		defer mapMu.Unlock()
		cluster.editNodes(recordRestart, cluster.nodes[1])
	}))
	require.True(t, cluster.nodes[0].runOnePass())
	for _, written := range blocks {
		cluster.requireCopies(written, 1, cluster.nodes...)
	}
	require.Equal(t, Status{CleanVersion: 1}, cluster.nodes[0].GetStatus(), "the restarts need another pass")
}

func TestInterruptedPassKeepsFinishedGroupsAndRounds(t *testing.T) {
	cluster := newTestCluster(t, 3)
	for _, written := range storagetest.MakeBlocks(100, 10) {
		putCopies(written, 1, cluster.nodes...)
	}
	putCopies(target, 1, cluster.nodes[:2]...)
	source, passEnded := cluster.nodes[0], make(chan struct{})
	defer close(passEnded)
	source.onGet.Store(new(func(block.Hash) {
		cluster.setMap(placementtest.SetWeight(cluster.record, 2, 2), source)
		<-passEnded
	}))
	require.False(t, source.runOnePass())
	require.Equal(t, map[placement.Group]round{placement.GetGroup(target.Hash): twoCopiesRound}, source.takeDirty())
}

// The trap of B4: between the two maps the owner may have dropped its copy on the
// word of the caller.
func TestOwnerRefusesAnOfferFromBeforeItsGroupChangedAndChangedBack(t *testing.T) {
	cluster := newTestCluster(t, 4)
	owner := cluster.getCandidates(target)[0]
	id := int(owner.options.NodeID)
	putCopies(target, 1, owner)
	cluster.setMap(placementtest.SetWeight(placementtest.SetWeight(cluster.record, id, 0), id, 1), owner)
	request := &storagepb.OfferRequest{NodeId: uint32(id), MapVersion: 1, Hashes: target.Hash[:], Stamps: []uint64{1}}
	_, err := owner.HandleOffer(t.Context(), request)
	fserrtest.RequireKind(t, err, fserr.StaleMap)
}

func TestDropIsVoidIfAnOwnerRestartedAfterConfirmation(t *testing.T) {
	cluster := newTestCluster(t, 4)
	candidates := cluster.getCandidates(target)
	putCopies(target, 1, candidates...)
	candidates[0].onRead.Store(new(sync.OnceFunc(func() { cluster.editNodes(recordRestart, candidates[1]) })))
	require.False(t, candidates[3].runOnePass())
	cluster.requireCopies(target, 1, candidates...)
}

func TestDeferredOutageRepairsOnlyBlocksWithOneCopy(t *testing.T) {
	cluster := newTestCluster(t, 6)
	candidates := cluster.getCandidates(target)
	survivor := candidates[0]
	putCopies(target, 1, candidates[:3]...)
	require.True(t, survivor.runOnePass())
	deferOut := func(node *controlpb.StorageNode) { node.Down, node.IsOutDeferred = true, true }

	cluster.editNodes(deferOut, candidates[1])
	require.NoError(t, survivor.planGroups(survivor.getMap()))
	require.Empty(t, slices.Collect(maps.Keys(survivor.takeDirty())))
	survivor.MarkDirty(placement.GetGroup(target.Hash))
	require.False(t, survivor.runOnePass())
	cluster.requireCopies(target, 1, candidates[:3]...)

	cluster.editNodes(deferOut, candidates[2])
	require.False(t, survivor.runOnePass())
	cluster.requireCopies(target, 1, candidates[:4]...)
	require.Zero(t, survivor.GetStatus().DegradedCount)
}
