package placement

import (
	"cmp"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const (
	// witnessCount is the number of nodes that are chosen to probe each node.
	witnessCount = 3
	// witnessWindow bounds the search for witnesses, and so the number of nodes that
	// choose the same one from a small failure domain.
	witnessWindow = 32
)

// ListProbePeers returns the nodes with which the storage node id exchanges test
// transfers: its witnesses, and the nodes whose witness it is. The relation is
// symmetric, and a node has about six peers whatever the size of the cluster.
func (m *Map) ListProbePeers(id ids.NodeID) (peers []*Node) {
	// Ids follow the racks, so the ring mixes them.
	ring := m.GetStorageNodes()
	slices.SortFunc(ring, func(a, b *Node) int { return cmp.Compare(mixBits(uint64(a.ID)), mixBits(uint64(b.ID))) })
	for index, node := range ring {
		if witnesses := selectWitnesses(ring, index); node.ID == id {
			peers = append(peers, witnesses...)
		} else if slices.Contains(witnesses, m.GetStorageNode(id)) {
			peers = append(peers, node)
		}
	}
	slices.SortFunc(peers, func(a, b *Node) int { return cmp.Compare(a.ID, b.ID) })
	return slices.Compact(peers)
}

// selectWitnesses returns successors of ring[index] that are not down. It prefers
// distinct failure domains, and then any but the node's own.
func selectWitnesses(ring []*Node, index int) []*Node {
	node, witnesses := ring[index], make([]*Node, 0, witnessCount)
	for _, isEligible := range []func(*Node) bool{
		func(other *Node) bool {
			return !other.SharesDomain(node) && !slices.ContainsFunc(witnesses, other.SharesDomain)
		},
		func(other *Node) bool { return !other.SharesDomain(node) },
		func(*Node) bool { return true },
	} {
		for offset := 1; offset < min(len(ring), witnessWindow) && len(witnesses) < witnessCount; offset++ {
			other := ring[(index+offset)%len(ring)]
			if !other.Down && isEligible(other) && !slices.Contains(witnesses, other) {
				witnesses = append(witnesses, other)
			}
		}
	}
	return witnesses
}
