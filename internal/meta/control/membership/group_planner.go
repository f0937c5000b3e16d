package membership

import (
	"cmp"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// minConcurrentMoves is the number of groups that may move concurrently in a small
// cluster. A larger one allows one per metadata node.
const minConcurrentMoves = 4

// groupPlanner decides which metadata nodes host and lead each Raft group. It changes
// one replica of a group at a time, so the map always names a node that can
// redirect a client to the leader. Each voluntary move raises the number of
// failure domains of its group or evens the load, so planning terminates.
type groupPlanner struct {
	layout *controlpb.MetadataLayout
	isUp   []bool
	// replicaCounts and leaderCounts are keyed by node id.
	replicaCounts, leaderCounts map[uint32]int
	// targetSize is the number of replicas that each group should have.
	targetSize      int
	areDrainsPaused bool

	load *LeaderLoad
	// nodeRates has the requests per second of each node's leaders. Above overloadRate a node is overloaded.
	nodeRates    map[uint32]float64
	overloadRate float64
}

// RebalanceGroups plans the next step of every group that needs one. It returns the
// shards whose leaders it moves off overloaded nodes.
func (e *Editor) RebalanceGroups(current nodehealth.Snapshot, load *LeaderLoad) (movedShards []int) {
	planner := newGroupPlanner(e.Next.Metadata, current, load)
	moveBudget := max(minConcurrentMoves, len(planner.layout.Nodes))
	for id := range current.Groups {
		if !current.IsGroupSettled(id) {
			moveBudget--
		}
	}
	applyPlan := func(id int, planned []uint32) {
		planner.nodeRates[planner.getExpectedLeader(id, current)] -= load.getRate(id)
		planner.countGroup(planner.layout.Groups[id].NodeIds, -1)
		planner.layout = e.EditMetadata()
		planner.layout.Groups[id].NodeIds = planned
		planner.countGroup(planned, 1)
		planner.nodeRates[planner.getExpectedLeader(id, current)] += load.getRate(id)
		moveBudget--
	}
	for id, group := range planner.layout.Groups {
		// A removed node may be the reason why its group does not settle.
		planned := planner.replaceMember(group.NodeIds, stateRemoved)
		if planned == nil && moveBudget > 0 && current.IsGroupSettled(id) {
			planned = planner.planStep(id, group.NodeIds)
		}
		if planned != nil {
			applyPlan(id, planned)
		}
	}
	moveShard := func(id int, planned []uint32) {
		applyPlan(id, planned)
		movedShards = append(movedShards, id)
	}
	for _, node := range planner.layout.Nodes {
		if slices.Contains(load.diagnosis.OverloadedIDs, node.Id) {
			planner.isolateHottestShard(node.Id, current, moveShard)
		} else if id, planned := planner.offloadNode(node.Id, current); planned != nil {
			moveShard(id, planned)
		}
	}
	return movedShards
}

func newGroupPlanner(layout *controlpb.MetadataLayout, current nodehealth.Snapshot, load *LeaderLoad) *groupPlanner {
	planner := &groupPlanner{
		layout: layout, isUp: current.IsMetadataUp, load: load,
		replicaCounts: make(map[uint32]int), leaderCounts: make(map[uint32]int), nodeRates: make(map[uint32]float64),
	}
	planner.measureLoad(current)
	for _, group := range layout.Groups {
		planner.countGroup(group.NodeIds, 1)
	}
	planner.targetSize, planner.areDrainsPaused = GetTargetGroupSize(layout), areDrainsPaused(layout)
	return planner
}

// GetTargetGroupSize returns the number of replicas that each group can have on the nodes that accept replicas.
func GetTargetGroupSize(layout *controlpb.MetadataLayout) int {
	nodeCount := countActiveNodes(layout)
	if areDrainsPaused(layout) {
		nodeCount = min(len(slices.DeleteFunc(slices.Clone(layout.GetNodes()), (*controlpb.MetadataNode).IsRemoved)),
			minMetadataNodeCount)
	}
	return min(int(layout.GetReplicaCount()), nodeCount)
}

// areDrainsPaused reports whether the groups need the draining nodes, because others were since removed.
func areDrainsPaused(layout *controlpb.MetadataLayout) bool {
	return countActiveNodes(layout) < minMetadataNodeCount
}

func countActiveNodes(layout *controlpb.MetadataLayout) (activeCount int) {
	for _, node := range layout.GetNodes() {
		if node.State == stateActive {
			activeCount++
		}
	}
	return activeCount
}

func (p *groupPlanner) countGroup(members []uint32, increment int) {
	p.leaderCounts[members[0]] += increment
	for _, id := range members {
		p.replicaCounts[id] += increment
	}
}

// planStep returns the next members of a settled group, or nil.
func (p *groupPlanner) planStep(group int, members []uint32) []uint32 {
	if planned := p.replaceMember(members, stateDraining); planned != nil && !p.areDrainsPaused {
		return planned
	}
	if len(members) < p.targetSize {
		return p.addMember(members, members)
	}
	if slices.ContainsFunc(members, func(id uint32) bool { return !p.canLead(id) }) {
		return nil
	}
	if len(members) > p.targetSize {
		return p.dropFollower(members)
	}
	if planned := p.balanceReplicas(members); planned != nil {
		return planned
	}
	return p.balanceLeaders(group, members)
}

func (p *groupPlanner) isEligible(id uint32) bool {
	state := p.layout.FindNode(id).State
	return (state == stateActive || state == stateDraining && p.areDrainsPaused) && p.isUp[id-1]
}

func (p *groupPlanner) canLead(id uint32) bool {
	return p.isEligible(id) && p.layout.FindNode(id).Impairment == ""
}

// replaceMember returns members with one node of the given state replaced, or
// dropped if the group has a surplus. It returns nil if neither is possible.
func (p *groupPlanner) replaceMember(members []uint32, state controlpb.NodeState) []uint32 {
	index := slices.IndexFunc(members, func(id uint32) bool { return p.layout.FindNode(id).State == state })
	if index < 0 {
		return nil
	}
	remaining := slices.Delete(slices.Clone(members), index, index+1)
	if len(remaining) >= max(p.targetSize, 1) {
		return remaining
	}
	return p.addMember(remaining, members)
}

// addMember returns members plus the eligible node outside excluded that adds a
// failure domain and has the fewest replicas, or nil if there is none.
func (p *groupPlanner) addMember(members, excluded []uint32) []uint32 {
	var best []uint32
	for _, node := range p.layout.Nodes {
		if !p.isEligible(node.Id) || slices.Contains(excluded, node.Id) {
			continue
		}
		candidate := append(slices.Clip(members), node.Id)
		if best == nil || cmp.Or(
			cmp.Compare(p.countDomains(best), p.countDomains(candidate)),
			cmp.Compare(p.replicaCounts[node.Id], p.replicaCounts[best[len(members)]]),
		) < 0 {
			best = candidate
		}
	}
	return best
}

// dropFollower returns members without the follower whose removal leaves the most failure
// domains and, among those, that has the most replicas.
func (p *groupPlanner) dropFollower(members []uint32) []uint32 {
	exclude := func(follower uint32) []uint32 {
		return slices.DeleteFunc(slices.Clone(members), func(id uint32) bool { return id == follower })
	}
	return exclude(slices.MaxFunc(members[1:], func(a, b uint32) int {
		return cmp.Or(
			cmp.Compare(p.countDomains(exclude(a)), p.countDomains(exclude(b))),
			cmp.Compare(p.replicaCounts[a], p.replicaCounts[b]))
	}))
}

func (p *groupPlanner) countDomains(members []uint32) int {
	count := 0
	for index, id := range members {
		domain := p.layout.FindNode(id).FailureDomain
		if domain == "" || !slices.ContainsFunc(members[:index], func(other uint32) bool {
			return p.layout.FindNode(other).FailureDomain == domain
		}) {
			count++
		}
	}
	return count
}

// balanceReplicas returns members after the move that adds a failure domain, or
// else evens the load most. It returns nil if no move does either.
func (p *groupPlanner) balanceReplicas(members []uint32) []uint32 {
	var best []uint32
	bestDomainCount, bestLoadGap := p.countDomains(members), 1
	for index, source := range slices.Backward(members) {
		candidate := p.addMember(slices.Delete(slices.Clone(members), index, index+1), members)
		if candidate == nil {
			return nil
		}
		domainCount := p.countDomains(candidate)
		loadGap := p.replicaCounts[source] - p.replicaCounts[candidate[len(candidate)-1]]
		if cmp.Or(cmp.Compare(domainCount, bestDomainCount), cmp.Compare(loadGap, bestLoadGap)) > 0 {
			best, bestDomainCount, bestLoadGap = candidate, domainCount, loadGap
		}
	}
	return best
}

// balanceLeaders returns members with a preferred leader that leads fewer groups, or nil.
// It overloads no node, and so does not undo the moves of offloadNode while their load lasts.
func (p *groupPlanner) balanceLeaders(group int, members []uint32) []uint32 {
	target := slices.MinFunc(members, func(a, b uint32) int {
		return cmp.Compare(p.leaderCounts[a], p.leaderCounts[b])
	})
	if p.leaderCounts[members[0]]-p.leaderCounts[target] <= 1 || p.load.isPinned(group) ||
		!p.canTakeLeadership(target) || p.nodeRates[target]+p.load.getRate(group) > p.overloadRate/overloadFactor {
		return nil
	}
	return moveToFront(members, target)
}
