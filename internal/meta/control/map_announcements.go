package control

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const mapAnnouncementInterval = 3 * time.Second

// runMapAnnouncements sends the map to the metadata nodes without heartbeats. A node without
// replicas cannot otherwise find a control group whose addresses have all changed.
func (l *leader) runMapAnnouncements() {
	for ctxtime.Sleep(l.ctx, mapAnnouncementInterval) {
		ctx, cancel := context.WithTimeout(l.ctx, mapAnnouncementInterval)
		current, pool := l.getHealth(), l.shards.client.Endpoint().Pool
		var calls sync.WaitGroup
		for index, node := range current.ClusterMap.GetMetadata().GetNodes() {
			if current.IsMetadataUp[index] || node.State == controlpb.NodeState_NODE_STATE_REMOVED {
				continue
			}
			calls.Go(func() {
				if _, err := controlpb.AnnounceMap.Call(ctx, pool, node.Address, current.ClusterMap); err != nil {
					l.logger.Debug("cannot announce the cluster map", "node", node.Name, "error", err)
				}
			})
		}
		calls.Wait()
		cancel()
	}
}

// receiveAnnouncedMap installs no first map, because only that binds the endpoint against other clusters.
func (s *Service) receiveAnnouncedMap(
	_ context.Context, clusterMap *controlpb.ClusterMap,
) (_ *controlpb.GetMapResponse, err error) {
	if s.options.Client.GetMap() != nil {
		err = s.options.Client.ApplyMap(clusterMap)
	}
	return &controlpb.GetMapResponse{}, err
}
