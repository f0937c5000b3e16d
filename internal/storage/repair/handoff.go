package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/throttle"
)

// A handoff moves a block that this node took in place of an owner. It has three copies already, and puts skip
// owners mostly when the cluster is overloaded, so a busy node postpones it.
const (
	// A group waits between half of maxHandoffDelay and all of it, so that the moves do not coincide.
	maxHandoffDelay = 5 * time.Minute
	// A pause of the load starts the handoffs after at most maxHandoffPause. A pass cannot yield when the load
	// resumes, so they start in up to handoffBatchCount batches, one per handoffCheckInterval.
	maxHandoffPause      = 15 * time.Second
	handoffBatchCount    = 10
	minHandoffBatchSize  = 8
	handoffCheckInterval = time.Second
)

// handoffQueue holds the groups with postponed handoffs. It is safe for concurrent use.
type handoffQueue struct {
	// added holds a value after an addition.
	added chan struct{}

	mu        sync.Mutex
	deadlines map[placement.Group]time.Time
	// batchSize does not fall until the queue is empty.
	batchSize int
}

func (queue *handoffQueue) addGroup(group placement.Group) {
	queue.mu.Lock()
	defer queue.mu.Unlock()
	if _, isQueued := queue.deadlines[group]; !isQueued {
		queue.deadlines[group] = time.Now().Add(maxHandoffDelay - rand.N(maxHandoffDelay/2))
		watch.Notify(queue.added)
	}
}

func (queue *handoffQueue) hasGroup(group placement.Group) bool {
	queue.mu.Lock()
	defer queue.mu.Unlock()
	_, isQueued := queue.deadlines[group]
	return isQueued
}

// takeGroups removes and returns the groups whose deadline has passed, and a batch of those that isReady accepts.
// isReady may be nil.
func (queue *handoffQueue) takeGroups(isReady func(placement.Group) bool) (groups []placement.Group, isEmpty bool) {
	queue.mu.Lock()
	defer queue.mu.Unlock()
	queue.batchSize = max(queue.batchSize, len(queue.deadlines)/handoffBatchCount, minHandoffBatchSize)
	now := time.Now()
	for group, deadline := range queue.deadlines {
		if !deadline.After(now) || isReady != nil && len(groups) < queue.batchSize && isReady(group) {
			groups = append(groups, group)
			delete(queue.deadlines, group)
		}
	}
	if len(queue.deadlines) == 0 {
		queue.batchSize = 0
	}
	return groups, len(queue.deadlines) == 0
}

// ObserveWrite must follow each put and stamp. It schedules the handoff of a
// block that this node took in place of an owner.
func (repairer *Repairer) ObserveWrite(group placement.Group) {
	clusterMap := repairer.getMap()
	if repairer.isOwner(clusterMap, group) {
		return
	}
	if repairer.isFirstOfItsDomain(clusterMap.GetCandidates(group)) {
		repairer.handoffs.addGroup(group)
		return
	}
	// The block may lack a failure domain (B1), or readers find this copy only through an older map (B3).
	repairer.MarkDirty(group)
	if clusterMap.DomainCount() >= placement.CopyCount {
		repairer.fallbackWrites.addWrite(group)
	}
}

// isFirstOfItsDomain reports whether this node is among candidates, and no earlier one shares its failure domain.
// Otherwise a writer may have put two copies into that domain, because it could not reach a third.
func (repairer *Repairer) isFirstOfItsDomain(candidates []*placement.Node) bool {
	rank := slices.IndexFunc(candidates, repairer.isSelf)
	return rank >= 0 && !slices.ContainsFunc(candidates[:rank], candidates[rank].SharesDomain)
}

// scheduleHandoffs makes each queued group dirty at its deadline, or earlier while the node has no load.
func (repairer *Repairer) scheduleHandoffs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-repairer.handoffs.added:
		}
		for isEmpty := false; !isEmpty && ctxtime.Sleep(ctx, handoffCheckInterval); {
			var isReady func(placement.Group) bool
			if !repairer.options.Throttle.IsLoaded(maxHandoffPause) {
				isReady = repairer.hasOnlyFastOwners
			}
			var groups []placement.Group
			if groups, isEmpty = repairer.handoffs.takeGroups(isReady); len(groups) > 0 {
				repairer.addDirty(groups, rebalancingRound)
				watch.Notify(repairer.dirtySignal)
			}
		}
	}
}

func (repairer *Repairer) hasOnlyFastOwners(group placement.Group) bool {
	return !slices.ContainsFunc(repairer.getMap().GetOwners(group), func(owner *placement.Node) bool {
		return repairer.options.SlowNodes.Contains(owner.ID)
	})
}

// mayPostponeHandoffs reports whether the node has load, and nothing waits for every block to be on its owners:
// neither the end of a drain, nor the evacuation of a node that is out, nor the fallback copies of an outage.
func (repairer *Repairer) mayPostponeHandoffs(clusterMap *placement.Map) bool {
	// The longer pause lets the holders finish their batches.
	return repairer.options.Throttle.IsLoaded(throttle.MaxLoadPause) &&
		!slices.ContainsFunc(clusterMap.Record().StorageNodes, func(node *controlpb.StorageNode) bool {
			return node.State == controlpb.NodeState_NODE_STATE_DRAINING ||
				!node.IsRemoved() && (node.IsOutDeferred || node.Out && !node.IsEvacuated)
		})
}
