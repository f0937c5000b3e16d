package placement

import (
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Node is a storage node in a Map. It is immutable.
type Node struct {
	ID      ids.NodeID
	Name    string
	Address string
	// FailureDomain is empty for a node that is a failure domain of its own.
	FailureDomain string
	// Down is a hint that the node's heartbeats have stopped or its probes fail: try it last.
	Down bool
	// IsOutDeferred is set if the node has been down for so long that repair must
	// not count on its copies, although it remains an owner.
	IsOutDeferred bool
	// DiskID changes when the node's disk is replaced.
	DiskID string
	State  controlpb.NodeState
	// RegisteredVersion changes whenever the node restarts, possibly with an
	// empty or old disk.
	RegisteredVersion ids.MapVersion

	record *controlpb.StorageNode
}

func newNode(record *controlpb.StorageNode) *Node {
	return &Node{
		ID:                ids.NodeID(record.Id),
		Name:              record.Name,
		Address:           record.Address,
		FailureDomain:     record.FailureDomain,
		Down:              record.Down,
		IsOutDeferred:     record.IsOutDeferred,
		DiskID:            record.DiskId,
		State:             record.State,
		RegisteredVersion: ids.MapVersion(record.RegisteredVersion),
		record:            record,
	}
}

// SharesDomain reports whether both nodes are in one failure domain.
func (n *Node) SharesDomain(other *Node) bool {
	return n.ID == other.ID || n.FailureDomain != "" && n.FailureDomain == other.FailureDomain
}

// Map is one version of the cluster map. It is immutable and safe for
// concurrent use. Candidate lists are computed on each call, in a few
// microseconds at 600 nodes, and belong to the caller.
type Map struct {
	record *controlpb.ClusterMap
	// nodes[i] describes record.StorageNodes[i].
	nodes []*Node
	// history is ordered newest first, and history[0] is the current layout.
	history []historyEntry
}

type historyEntry struct {
	// version is the map version at which the layout took effect.
	version   ids.MapVersion
	getLayout func() *layout
}

// NewMap returns the Map of a complete record, which it retains.
func NewMap(record *controlpb.ClusterMap) (*Map, error) {
	return new(Map).Apply(record)
}

// Apply returns the result of applying a delta or a complete map to m. It
// returns m if update is nil or not newer.
func (m *Map) Apply(update *controlpb.ClusterMap) (*Map, error) {
	if m.record != nil && update.GetVersion() <= m.record.Version {
		return m, nil
	}
	record, err := m.record.ApplyDelta(update)
	if err != nil {
		return nil, err
	}
	if err := validateLayout(record.Metadata); err != nil {
		return nil, err
	}
	result := &Map{record: record, nodes: make([]*Node, len(record.StorageNodes))}
	for index, node := range record.StorageNodes {
		if index < len(m.nodes) && m.nodes[index].record == node {
			result.nodes[index] = m.nodes[index]
		} else {
			result.nodes[index] = newNode(node)
		}
	}
	result.buildHistory()
	return result, nil
}

func validateLayout(metadata *controlpb.MetadataLayout) error {
	if len(metadata.GetSlotShards()) != ids.SlotCount {
		return fserr.New(fserr.Invalid, "cluster map assigns %d slots, expected %d",
			len(metadata.GetSlotShards()), ids.SlotCount)
	}
	for slot, shard := range metadata.SlotShards {
		if shard == 0 || int(shard) >= len(metadata.Groups) {
			return fserr.New(fserr.Invalid, "cluster map assigns slot %d to unknown shard %d", slot, shard)
		}
	}
	return nil
}

// buildHistory lists the layout at the clean version and every later one.
func (m *Map) buildHistory() {
	versions := []uint64{0}
	for _, node := range m.record.StorageNodes {
		for _, change := range node.Weights {
			if change.Version <= m.record.CleanVersion {
				versions[0] = max(versions[0], change.Version)
			} else {
				versions = append(versions, change.Version)
			}
		}
	}
	slices.Sort(versions)
	for _, version := range slices.Backward(slices.Compact(versions)) {
		m.history = append(m.history, historyEntry{
			version:   ids.MapVersion(version),
			getLayout: sync.OnceValue(func() *layout { return newLayout(m.nodes, ids.MapVersion(version)) }),
		})
	}
}

// Record returns the complete record of the map, which must not be modified.
func (m *Map) Record() *controlpb.ClusterMap { return m.record }

// Version returns the version of the map.
func (m *Map) Version() ids.MapVersion { return ids.MapVersion(m.record.Version) }

// ClusterID returns the random identifier of the cluster.
func (m *Map) ClusterID() string { return m.record.ClusterId }

// RepairVersion returns the version of the last change that requires a repair
// pass: a changed weight, or a storage node that restarted or returned.
func (m *Map) RepairVersion() ids.MapVersion { return ids.MapVersion(m.record.RepairVersion) }

// LayoutVersion returns the version of the last change to any candidate list.
func (m *Map) LayoutVersion() ids.MapVersion { return m.history[0].version }

// DomainCount returns the number of failure domains that have a candidate.
func (m *Map) DomainCount() int { return m.history[0].getLayout().domainCount }

// CandidateCount returns the length of every group's candidate list.
func (m *Map) CandidateCount() int { return min(len(m.history[0].getLayout().members), CandidateCount) }

// AreRedundant reports whether copies of a block on both nodes count as one (B1).
func (m *Map) AreRedundant(a, b *Node) bool {
	return a.ID == b.ID || a.SharesDomain(b) && m.DomainCount() >= CopyCount
}

// CountIndependentCopies returns the number of holders that are not redundant with an earlier one.
func (m *Map) CountIndependentCopies(holders []*Node) (count int) {
	for index, holder := range holders {
		if !slices.ContainsFunc(holders[:index], func(other *Node) bool { return m.AreRedundant(holder, other) }) {
			count++
		}
	}
	return count
}

// GetStorageNodes returns the storage nodes that are not removed, by id.
func (m *Map) GetStorageNodes() []*Node {
	return slices.DeleteFunc(slices.Clone(m.nodes), isRemoved)
}

func isRemoved(node *Node) bool { return node.State == controlpb.NodeState_NODE_STATE_REMOVED }

// GetStorageNode returns the storage node with the given id, or nil.
func (m *Map) GetStorageNode(id ids.NodeID) *Node {
	if id == 0 || int(id) > len(m.nodes) {
		return nil
	}
	return m.nodes[id-1]
}

// GetCandidates returns the nodes to which a block of group may be written, in
// order of preference. The first CopyCount are the owners. Failure domains
// repeat only after each has appeared.
func (m *Map) GetCandidates(group Group) []*Node {
	return m.history[0].getLayout().getCandidates(group, CandidateCount)
}

// GetOwners returns the nodes on which repair keeps the blocks of group. There
// are fewer than CopyCount only if the cluster has fewer nodes.
func (m *Map) GetOwners(group Group) []*Node {
	return m.history[0].getLayout().getCandidates(group, CopyCount)
}

// ListOwnedGroups returns the groups that the storage node id owns, in ascending order.
func (m *Map) ListOwnedGroups(id ids.NodeID) (groups []Group) {
	current := m.history[0].getLayout()
	index := slices.IndexFunc(current.members, func(candidate member) bool { return candidate.node.ID == id })
	if index < 0 {
		return nil
	}
	target := &current.members[index]
	for group := range Group(GroupCount) {
		if !current.isOutranked(target, group) && slices.Contains(m.GetOwners(group), target.node) {
			groups = append(groups, group)
		}
	}
	return groups
}

// GetHolders returns the nodes that are expected to hold a saved block of group (B3): the
// current candidates, then the other candidates of each map since the cluster
// was last clean.
func (m *Map) GetHolders(group Group) []*Node { return m.listHolders(group, CandidateCount) }

func (m *Map) listHolders(group Group, candidateCount int) []*Node {
	holders := m.history[0].getLayout().getHolders(group, candidateCount)
	for _, entry := range m.history[1:] {
		for _, node := range entry.getLayout().getHolders(group, candidateCount) {
			if !isRemoved(node) && !slices.Contains(holders, node) {
				holders = append(holders, node)
			}
		}
	}
	return holders
}

// ListOtherNodes returns the storage nodes that are neither down nor among holders. Until repair has moved them, they
// can have blocks that were placed under a layout which the map lacks: after a restore, or after they were out (B3).
func (m *Map) ListOtherNodes(holders []*Node) []*Node {
	return slices.DeleteFunc(m.GetStorageNodes(), func(node *Node) bool {
		return node.Down || slices.Contains(holders, node)
	})
}

// IsStale reports whether version may predate the last change to the candidate
// list of group. A storage node refuses a put with such a map version (B3).
func (m *Map) IsStale(group Group, version ids.MapVersion) bool {
	return m.hasListChanged(group, CandidateCount, version)
}

func (m *Map) hasListChanged(group Group, candidateCount int, version ids.MapVersion) bool {
	if version >= m.history[0].version {
		return false
	}
	candidates := m.history[0].getLayout().getHolders(group, candidateCount)
	for _, entry := range m.history[1:] {
		if !slices.Equal(candidates, entry.getLayout().getHolders(group, candidateCount)) {
			return true
		}
		if version >= entry.version {
			return false
		}
	}
	return true
}

// GetShard returns the shard that stores slot.
func (m *Map) GetShard(slot ids.Slot) ids.GroupID {
	return ids.GroupID(m.record.Metadata.SlotShards[slot])
}

// GetShards returns the ids of all shards: 1 to the shard count.
func (m *Map) GetShards() []ids.GroupID {
	shards := make([]ids.GroupID, len(m.record.Metadata.Groups)-1)
	for index := range shards {
		shards[index] = ids.GroupID(index + 1)
	}
	return shards
}

// GetReplicaAddresses returns the addresses of the replicas of a shard or the
// control group, the preferred leader first. While a replica moves, the leader
// may be on another node, to which the listed ones redirect.
func (m *Map) GetReplicaAddresses(group ids.GroupID) []string {
	metadata := m.record.Metadata
	var addresses []string
	for _, id := range metadata.ListPlannedMembers(uint32(group)) {
		if node := metadata.FindNode(id); node != nil {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}
