package control

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// A leader logs for how long storage nodes have not been up, and its successor continues from there. Otherwise repeated
// elections would delay the repair of a dead node without bound. An outdated downtime can only start a repair early.

const downtimeLogInterval = time.Second

func (l *leader) runDowntimeLogging() {
	for ctxtime.Sleep(l.ctx, downtimeLogInterval) {
		downtimes := l.listDowntimes(l.getHealth())
		if downtimes == nil || len(downtimes.Nanoseconds)+len(l.state.storageDowntimes.Load().GetNanoseconds()) == 0 {
			continue
		}
		err := l.proposeTimers(&controlpb.Command{StorageDowntimes: downtimes})
		l.logFailure("log the downtimes of storage nodes", err)
	}
}

// listDowntimes returns nil until the nodes have had time to find this leader. It lists no node while most are down,
// because the fault may then be this leader's.
func (l *leader) listDowntimes(current nodehealth.Snapshot) *controlpb.StorageDowntimes {
	now, faults := l.getElapsed(), l.storageFaults.Load()
	if now <= nodehealth.MaxHeartbeatTimeout {
		return nil
	}
	downtimes := &controlpb.StorageDowntimes{Nanoseconds: make(map[uint32]int64)}
	if !membership.CanTakeNodesOut(current.Storage) {
		return downtimes
	}
	for _, storage := range current.Storage {
		if node := storage.Node; !storage.IsUp && !node.Out && !node.IsRemoved() {
			downtime := storage.GetDowntime(faults[nodehealth.FaultSubject{NodeID: node.Id}], now)
			downtimes.Nanoseconds[node.Id] = int64(max(downtime, storage.InheritedDowntime))
		}
	}
	return downtimes
}

// inheritDowntimes must precede the first tick. logged may be nil.
func (l *leader) inheritDowntimes(clusterMap *controlpb.ClusterMap, logged *controlpb.StorageDowntimes) {
	for _, node := range clusterMap.GetStorageNodes() {
		downtime := time.Duration(logged.GetNanoseconds()[node.Id])
		if !node.Down { // It may have returned after the entry.
			downtime = min(downtime, l.policy.DownTimeout)
		}
		if downtime > 0 {
			l.nodes.InheritDowntime(node.Id, downtime)
		}
	}
}
