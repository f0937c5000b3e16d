package placement

import (
	"cmp"
	"context"
	"math"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// A node's load is the number of groups that it owns, over its share by capacity.
const (
	targetLoad = 1.02
	// minLoadGain is the reduction of the highest load that justifies moving blocks.
	minLoadGain      = 0.04
	maxBalanceRounds = 40
	// minWeightFraction bounds the correction where no weights reach targetLoad,
	// as in the smallest of three failure domains.
	minWeightFraction = 0.5
)

// getCapacityWeight returns the weight of a node that BalanceWeights has not lowered.
func getCapacityWeight(node *controlpb.StorageNode) uint64 {
	return max(node.CapacityBytes>>20, 1)
}

// GetActiveWeight returns the weight of node while it is active and not out.
func GetActiveWeight(node *controlpb.StorageNode) uint64 {
	return cmp.Or(node.BalancedWeight, getCapacityWeight(node))
}

// GetActiveInputs returns the inputs of placement for node while it is active and not out, without a version.
func GetActiveInputs(node *controlpb.StorageNode) *controlpb.WeightChange {
	return &controlpb.WeightChange{
		Weight: GetActiveWeight(node), FailureDomain: node.FailureDomain, IsStripeLimited: node.IsStripeLimited,
	}
}

// BalanceWeights returns a weight for each active node, lowered for those that
// hashing gives more than their share of the groups. It returns nil if the current
// weights are nearly as even, or if ctx ends. Nodes that are out count as present,
// so a failure changes no other weight. It takes seconds at 600 nodes.
func (m *Map) BalanceWeights(ctx context.Context) map[ids.NodeID]uint64 {
	trial := buildLayout(m.nodes, func(node *Node) *controlpb.WeightChange {
		if node.State != controlpb.NodeState_NODE_STATE_ACTIVE {
			return nil
		}
		return GetActiveInputs(node.record)
	})
	// Among few nodes, nearly all own a fragment of every group, whatever their weights.
	ownerCount := CopyCount
	if m.record.Coding.GetIsEnabled() && len(trial.members) >= 2*fragment.Count {
		ownerCount = fragment.Count
	}
	_, currentLoad := trial.measureLoad(ownerCount)
	if currentLoad < targetLoad+minLoadGain {
		return nil
	}
	for index, current := range trial.members {
		trial.members[index].weight = float64(getCapacityWeight(current.node.record))
	}
	var best map[ids.NodeID]uint64
	bestLoad := currentLoad - minLoadGain
	for round, isChanged := 0, true; round < maxBalanceRounds && isChanged; round++ {
		if ctx.Err() != nil {
			return nil
		}
		corrections, load := trial.measureLoad(ownerCount)
		if load < bestLoad {
			best, bestLoad = trial.getWeights(), load
		}
		isChanged = trial.scaleWeights(corrections)
	}
	return best
}

// measureLoad returns the highest load, and for each member the factor, at most 1,
// that would bring its load down to targetLoad.
func (l *layout) measureLoad(ownerCount int) (corrections []float64, maxLoad float64) {
	l.totalWeight = 0
	for _, current := range l.members {
		l.totalWeight += current.weight
	}
	ownedCounts := make(map[*Node]float64, len(l.members))
	for group := range Group(GroupCount) {
		for _, owner := range l.getHolders(group, ownerCount) {
			ownedCounts[owner]++
		}
	}
	var totalWeight float64
	for _, current := range l.members {
		totalWeight += float64(getCapacityWeight(current.node.record))
	}
	for _, current := range l.members {
		share := float64(GroupCount*ownerCount) * float64(getCapacityWeight(current.node.record)) / totalWeight
		maxLoad = max(maxLoad, ownedCounts[current.node]/share)
		corrections = append(corrections, min(math.Ceil(targetLoad*share)/ownedCounts[current.node], 1))
	}
	return corrections, maxLoad
}

func (l *layout) scaleWeights(factors []float64) (isChanged bool) {
	for index, current := range l.members {
		minWeight := math.Ceil(minWeightFraction * float64(getCapacityWeight(current.node.record)))
		l.members[index].weight = max(math.Floor(current.weight*factors[index]), minWeight)
		isChanged = isChanged || l.members[index].weight != current.weight
	}
	return isChanged
}

func (l *layout) getWeights() map[ids.NodeID]uint64 {
	weights := make(map[ids.NodeID]uint64, len(l.members))
	for _, current := range l.members {
		weights[current.node.ID] = uint64(current.weight)
	}
	return weights
}
