package blockclient

import (
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// locationsPerGeneration bounds a locationCache to about 1.5 MiB.
const locationsPerGeneration = 7000

// locationCache has the three nodes on which this client last saw a block, if those are not its owners. A check or a
// stamp then does not wait for the owner that the put has bypassed. An entry is only a hint. The zero value is ready.
type locationCache struct {
	mu                sync.Mutex
	current, previous map[block.Hash][placement.CopyCount]ids.NodeID
}

// recordHolders notes that the placement.CopyCount holders have a copy of hash.
func (l *locationCache) recordHolders(clusterMap *placement.Map, hash block.Hash, holders []*placement.Node) {
	areOwners := haveSameNodes(holders, clusterMap.GetOwners(placement.GetGroup(hash)))
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.previous, hash)
	if areOwners {
		delete(l.current, hash)
		return
	}
	if l.current == nil || len(l.current) == locationsPerGeneration {
		l.previous, l.current = l.current, make(map[block.Hash][placement.CopyCount]ids.NodeID)
	}
	var holderIDs [placement.CopyCount]ids.NodeID
	for index := range holderIDs {
		holderIDs[index] = holders[index].ID
	}
	l.current[hash] = holderIDs
}

// listExpectedHolders returns the recorded holders of hash that are still candidates, or else its owners.
func (l *locationCache) listExpectedHolders(clusterMap *placement.Map, hash block.Hash) []*placement.Node {
	l.mu.Lock()
	holderIDs, isRecorded := l.current[hash]
	if !isRecorded {
		holderIDs, isRecorded = l.previous[hash]
	}
	l.mu.Unlock()
	if !isRecorded {
		return clusterMap.GetOwners(placement.GetGroup(hash))
	}
	return slices.DeleteFunc(clusterMap.GetCandidates(placement.GetGroup(hash)), func(node *placement.Node) bool {
		return !slices.Contains(holderIDs[:], node.ID)
	})
}

func haveSameNodes(nodes, others []*placement.Node) bool {
	return len(nodes) == len(others) &&
		!slices.ContainsFunc(nodes, func(node *placement.Node) bool { return !containsNode(others, node) })
}
