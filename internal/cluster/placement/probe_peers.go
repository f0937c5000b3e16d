package placement

import (
	"cmp"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const (
	// proberCount is the number of nodes that are chosen to probe each node.
	proberCount = 3
	// proberWindow bounds the search for probers, and so the number of nodes that
	// choose the same one from a small failure domain.
	proberWindow = 32
)

// ListProbePeers returns the nodes with which the storage node id exchanges test
// transfers: its probers, and the nodes whose prober it is. The relation is
// symmetric, and a node has about six peers whatever the size of the cluster.
func (m *Map) ListProbePeers(id ids.NodeID) (peers []*Node) {
	// Ids follow the racks, so the ring mixes them.
	ring := m.GetStorageNodes()
	slices.SortFunc(ring, func(a, b *Node) int { return cmp.Compare(mixBits(uint64(a.ID)), mixBits(uint64(b.ID))) })
	for index, node := range ring {
		if probers := selectProbers(ring, index); node.ID == id {
			peers = append(peers, probers...)
		} else if slices.Contains(probers, m.GetStorageNode(id)) {
			peers = append(peers, node)
		}
	}
	slices.SortFunc(peers, func(a, b *Node) int { return cmp.Compare(a.ID, b.ID) })
	return slices.Compact(peers)
}

// selectProbers returns successors of ring[index] that are not down. It prefers
// distinct failure domains, and then any but the node's own.
func selectProbers(ring []*Node, index int) []*Node {
	node, probers := ring[index], make([]*Node, 0, proberCount)
	for _, isEligible := range []func(*Node) bool{
		func(other *Node) bool {
			return !other.SharesDomain(node) && !slices.ContainsFunc(probers, other.SharesDomain)
		},
		func(other *Node) bool { return !other.SharesDomain(node) },
		func(*Node) bool { return true },
	} {
		for offset := 1; offset < min(len(ring), proberWindow) && len(probers) < proberCount; offset++ {
			other := ring[(index+offset)%len(ring)]
			if !other.Down && isEligible(other) && !slices.Contains(probers, other) {
				probers = append(probers, other)
			}
		}
	}
	return probers
}
