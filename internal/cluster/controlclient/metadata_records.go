package controlclient

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// FetchMetadataRecords asks those of nodes that are not removed which metadata they have used last, and returns the
// answers by address. It needs no leader. The answer of a node without a record is nil.
func (c *Client) FetchMetadataRecords(
	ctx context.Context, nodes []*controlpb.StorageNode,
) map[string]*controlpb.ClusterMap {
	addresses, records := listStorageAddresses(nodes), make(map[string]*controlpb.ClusterMap)
	responses, _ := callEachNode(ctx, c, addresses, controlpb.GetMetadataRecord, &controlpb.GetMapRequest{})
	for index, response := range responses {
		if response != nil {
			records[addresses[index]] = response.GetMap()
		}
	}
	return records
}

// listStorageAddresses omits removed nodes.
func listStorageAddresses(nodes []*controlpb.StorageNode) (addresses []string) {
	for _, node := range nodes {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}
