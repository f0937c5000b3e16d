package nodehealth

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// CheckStorageMove keeps a copy of a storage node's disk from replacing the running
// original. A node that has moved repeats its registration until the heartbeat timeout.
func (t *Tracker) CheckStorageMove(
	clusterMap *controlpb.ClusterMap, request *controlpb.RegisterStorageRequest, now time.Duration,
) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, node := range clusterMap.GetStorageNodes() {
		hasMoved := node.Name == request.Name && node.State != stateRemoved && node.Address != request.Address &&
			node.DiskId != "" && node.DiskId == request.DiskId
		if hasMoved && now-t.storage[node.Id].at <= t.heartbeatTimeout {
			return fserr.New(fserr.Unavailable, "storage node %q moves to %s only once it has stopped at %s",
				node.Name, request.Address, node.Address)
		}
	}
	return nil
}
