package controlclient

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// ListMetadataRecords asks the storage nodes of current which metadata they have used last. It needs no leader. It
// also returns the addresses of the nodes that do not answer. A node that has never had a map answers with nil.
func (c *Client) ListMetadataRecords(
	ctx context.Context, current *controlpb.ClusterMap,
) (records []*controlpb.ClusterMap, absentAddresses []string) {
	var addresses []string
	for _, node := range current.GetStorageNodes() {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			addresses = append(addresses, node.Address)
		}
	}
	responses, _ := callNodes(ctx, c, addresses, controlpb.GetMetadataRecord, &controlpb.GetMapRequest{})
	for index, response := range responses {
		if response == nil {
			absentAddresses = append(absentAddresses, addresses[index])
		} else {
			records = append(records, response.Map)
		}
	}
	return records, absentAddresses
}
