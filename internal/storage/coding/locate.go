package coding

import (
	"context"
	"math/bits"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// locateFragments asks all holders for their fragments of tasks, which may be on their way to other owners.
// It asks all other nodes for the blocks that the holders cannot decode (B3).
func (pass *Pass) locateFragments(ctx context.Context, tasks []*task) {
	for _, t := range tasks {
		t.fragmentMasks = make(map[ids.NodeID]uint32)
	}
	pass.queryFragmentMasks(ctx, tasks, pass.clusterMap.GetStripeHolders)
	undecodable := selectTasks(tasks, func(t *task) bool {
		return bits.OnesCount32(t.decodableMask) < fragment.DataCount
	})
	pass.queryFragmentMasks(ctx, undecodable, func(group placement.Group) []*placement.Node {
		return pass.clusterMap.ListOtherNodes(pass.clusterMap.GetStripeHolders(group))
	})
}

func (pass *Pass) queryFragmentMasks(
	ctx context.Context, tasks []*task, listNodes func(placement.Group) []*placement.Node,
) {
	asked, groupNodes := make(map[ids.NodeID][]*task), make(map[placement.Group][]*placement.Node)
	for _, t := range tasks {
		group := placement.GetGroup(t.Hash)
		if groupNodes[group] == nil {
			groupNodes[group] = listNodes(group)
		}
		for _, node := range groupNodes[group] {
			asked[node.ID] = append(asked[node.ID], t)
		}
	}
	callEachNode(ctx, pass, asked, storagepb.MaxBatchCount,
		func(ctx context.Context, node *placement.Node, batch []*task) error {
			var hashes []byte
			for _, t := range batch {
				hash := t.GetBlockHash()
				hashes = append(hashes, hash[:]...)
			}
			replicas, err := pass.fetchReplicas(ctx, node, hashes)
			if err != nil {
				return err
			}
			pass.mu.Lock()
			defer pass.mu.Unlock()
			for position, t := range batch {
				t.recordReplica(node.ID, replicas[position])
			}
			return nil
		})
}

func (t *task) recordReplica(id ids.NodeID, replica *storagepb.Replica) {
	if replica.FragmentMask != 0 {
		t.fragmentMasks[id] = replica.FragmentMask
	}
	// The column of a corrupt fragment may be intact.
	t.decodableMask |= replica.FragmentMask | replica.CorruptFragmentMask
	if replica.State != storagepb.ReplicaState_REPLICA_STATE_ABSENT {
		t.blockLength, t.decodableMask = int(replica.Length), 1<<fragment.Count-1
	}
}

// isUndecodable reports whether locateFragments has found neither a copy nor enough fragments. It needs blockLength.
func (t *task) isUndecodable() bool {
	mask := t.decodableMask
	for index := range fragment.DataCount {
		if fragment.GetSliceLength(t.blockLength, index) == 0 {
			mask |= 1 << index
		}
	}
	return t.fragmentMasks != nil && bits.OnesCount32(mask) < fragment.DataCount
}

// computeSpread returns the size of the matching of matchHolders.
func (t *task) computeSpread(hasOwnFragment func(owner) bool) int {
	_, spread := t.matchHolders(hasOwnFragment)
	return spread
}

// matchHolders returns a maximum matching between the indexes and the nodes that have them. 0 is no node.
func (t *task) matchHolders(hasOwnFragment func(owner) bool) (matched [fragment.Count]ids.NodeID, spread int) {
	masks := make(map[ids.NodeID]uint32, fragment.Count)
	for id, mask := range t.fragmentMasks {
		masks[id] = mask
	}
	for index, target := range t.fragmentOwners {
		if hasOwnFragment(target) {
			masks[target.ID] |= 1 << index
		}
	}
	var visitedMask uint32
	var matchNode func(id ids.NodeID) bool
	matchNode = func(id ids.NodeID) bool {
		for index := range matched {
			if bit := uint32(1) << index; masks[id]&^visitedMask&bit != 0 {
				if visitedMask |= bit; matched[index] == 0 || matchNode(matched[index]) {
					matched[index] = id
					return true
				}
			}
		}
		return false
	}
	for id := range masks {
		if visitedMask = 0; matchNode(id) {
			spread++
		}
	}
	return matched, spread
}
