package repair

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// A handoff moves a block that this node took in place of an owner. It has three copies already, and puts skip
// owners mostly when the cluster is overloaded, so a busy node postpones it.
const (
	// A group waits between half of maxHandoffDelay and all of it, so that the moves do not coincide.
	maxHandoffDelay = 5 * time.Minute
	// sharedDomainHandoffDelay replaces maxHandoffDelay if two copies may be in one failure domain.
	sharedDomainHandoffDelay = time.Minute
	handoffCheckInterval     = time.Second
	// maxSlowNodeWait bounds the wait of one page of moves for a slow node.
	maxSlowNodeWait = 20 * time.Second
)

// handoffQueue holds the groups with postponed handoffs. It is safe for concurrent use.
type handoffQueue struct {
	// added holds a value after an addition.
	added chan struct{}

	mu        sync.Mutex
	deadlines map[placement.Group]time.Time
}

func (queue *handoffQueue) addGroup(group placement.Group, maxDelay time.Duration) {
	queue.mu.Lock()
	defer queue.mu.Unlock()
	if _, isQueued := queue.deadlines[group]; !isQueued {
		queue.deadlines[group] = time.Now().Add(maxDelay - rand.N(maxDelay/2))
		watch.Notify(queue.added)
	}
}

func (queue *handoffQueue) hasGroup(group placement.Group) bool {
	queue.mu.Lock()
	defer queue.mu.Unlock()
	_, isQueued := queue.deadlines[group]
	return isQueued
}

// takeGroups removes and returns the groups whose deadline is not after dueTime.
func (queue *handoffQueue) takeGroups(dueTime time.Time) (groups []placement.Group, remainingCount int) {
	queue.mu.Lock()
	defer queue.mu.Unlock()
	maps.DeleteFunc(queue.deadlines, func(group placement.Group, deadline time.Time) bool {
		if deadline.After(dueTime) {
			return false
		}
		groups = append(groups, group)
		return true
	})
	return groups, len(queue.deadlines)
}

// ObserveWrite must follow each put and stamp. It schedules the handoff of a
// block that this node took in place of an owner.
func (repairer *Repairer) ObserveWrite(group placement.Group) {
	clusterMap := repairer.getMap()
	if repairer.isOwner(clusterMap, group) {
		return
	}
	candidates, maxDelay := clusterMap.GetCandidates(group), sharedDomainHandoffDelay
	if rank := slices.IndexFunc(candidates, repairer.isSelf); rank < 0 {
		// Readers find this copy only through an older map, so the next pass must cover it (B3).
		repairer.addDirty([]placement.Group{group})
	} else if !slices.ContainsFunc(candidates[:rank], candidates[rank].SharesDomain) {
		maxDelay = maxHandoffDelay
	}
	repairer.handoffs.addGroup(group, maxDelay)
}

// scheduleHandoffs makes each queued group dirty at its deadline, or as soon as the node is idle.
func (repairer *Repairer) scheduleHandoffs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-repairer.handoffs.added:
		}
		for remainingCount := 1; remainingCount > 0 && ctx.Err() == nil; {
			repairer.options.Throttle.WaitUntilIdle(ctx, handoffCheckInterval)
			dueTime := time.Now()
			if !repairer.options.Throttle.IsBusy() {
				dueTime = dueTime.Add(maxHandoffDelay)
			}
			var groups []placement.Group
			if groups, remainingCount = repairer.handoffs.takeGroups(dueTime); len(groups) > 0 {
				repairer.MarkDirty(groups...)
			}
		}
	}
}

// mayPostponeHandoffs reports whether the node is busy, and nothing waits for every block to be on its owners:
// neither the end of a drain, nor the evacuation of a node that is out, nor the fallback copies of an outage.
func (repairer *Repairer) mayPostponeHandoffs(clusterMap *placement.Map) bool {
	return repairer.options.Throttle.IsBusy() &&
		!slices.ContainsFunc(clusterMap.Record().StorageNodes, func(node *controlpb.StorageNode) bool {
			return node.State == controlpb.NodeState_NODE_STATE_DRAINING ||
				!node.IsRemoved() && (node.IsOutDeferred || node.Out && !node.IsEvacuated)
		})
}

// waitForSlowNodes delays moves of blocks that have all their copies while this node or target is slow.
// A slow node that drains does not wait for itself.
func (repairer *Repairer) waitForSlowNodes(ctx context.Context, target *placement.Node) {
	ctx, cancel := context.WithTimeout(ctx, maxSlowNodeWait)
	defer cancel()
	self, slow := repairer.getMap().GetStorageNode(repairer.options.NodeID), repairer.options.SlowNodes
	for slow.Contains(target.ID) || slow.Contains(self.ID) && self.State == controlpb.NodeState_NODE_STATE_ACTIVE {
		if !ctxtime.Sleep(ctx, handoffCheckInterval) {
			return
		}
	}
}
