package storage

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

func (node *Node) handlePurge(ctx context.Context, request *storagepb.PurgeRequest) (*storagepb.PurgeResponse, error) {
	if err := node.checkNodeID(ctx, request.NodeId); err != nil {
		return nil, err
	}
	response := new(storagepb.PurgeResponse)
	for index, err := range node.store.Purge(ctx, node.throttle.Wait) {
		disk := &storagepb.PurgedDisk{Directory: node.options.DataDirectories[index]}
		if err != nil {
			disk.Problem = err.Error()
		}
		response.Disks = append(response.Disks, disk)
	}
	return response, nil
}
