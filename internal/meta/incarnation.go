package meta

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// A restore keeps the cluster id and reuses node ids, but creates another Raft cluster. A node must
// neither serve the clients of another Raft cluster than that of its data directory, nor register there.

// bindToStoredIncarnation binds the endpoint before the first map arrives, because shards serve without one.
func (n *Node) bindToStoredIncarnation() {
	if stored := n.previousMembership; stored.RaftClusterID != 0 && stored.RaftClusterID == n.host.GetClusterID() {
		n.options.Endpoint.BindCluster(stored.BootstrapID)
		n.verifiedRaftClusterID.Store(stored.RaftClusterID)
	}
}

// getVerifiedNodeID returns the node's id, or 0 if it has none. It fails unless the control leader is in the Raft
// cluster of that id: a node that started empty can have its map from one restore and its id from another.
func (n *Node) getVerifiedNodeID(ctx context.Context) (ids.NodeID, error) {
	nodeID, raftClusterID := n.host.GetNodeID(), n.host.GetClusterID()
	if raftClusterID == 0 {
		return 0, nil
	}
	if raftClusterID != n.verifiedRaftClusterID.Load() {
		request := &controlpb.GetMapRequest{RaftClusterId: raftClusterID, Linearizable: true, IsHeaderOnly: true}
		if _, err := controlclient.Call(ctx, n.client, controlpb.GetMap, request); err != nil {
			return 0, err
		}
		n.verifiedRaftClusterID.Store(raftClusterID)
	}
	return nodeID, nil
}

// DescribeIncarnation returns the incarnation to which the node belongs, or the zero
// value, and the addresses of its nodes. It needs no cluster map.
func (n *Node) DescribeIncarnation() (_ rpc.Incarnation, metaAddresses, storageAddresses []string) {
	if n.verifiedRaftClusterID.Load() == 0 && n.client.GetMap() == nil {
		return rpc.Incarnation{}, nil, nil
	}
	current := n.buildMembership()
	return rpc.Incarnation{ClusterID: current.ClusterID, RestoredNs: current.RestoredNs},
		current.MetaAddresses, current.StorageAddresses
}
