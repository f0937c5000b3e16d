package repair

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// replica is what a round knows about one node's copy of a block.
type replica struct {
	recipient
	// isStored is set if the node is known to have the block and its stamp.
	isStored bool
	// isConfirmed is set if it has also reread or just fetched its copy.
	isConfirmed bool
}

// task is the state of one block in one round.
type task struct {
	blockstore.Info
	owners []replica
	// fallbacks are the remaining holders, listed only for a block that would
	// otherwise count as degraded. This node's isStored is never set there.
	fallbacks []replica
	// isSurplus is set if this node is not an owner.
	isSurplus bool
	// isCandidate is set if this node is a candidate under the map of the pass.
	isCandidate bool
	// isDeferred is set if the block has too many copies for the round.
	isDeferred bool
	// isDropped is set once the surplus copy is deleted.
	isDropped bool
}

func newTask(info blockstore.Info, candidates []*placement.Node, nodeID ids.NodeID) *task {
	rank := slices.IndexFunc(candidates, func(candidate *placement.Node) bool { return candidate.ID == nodeID })
	owners := make([]replica, min(len(candidates), placement.CopyCount))
	for index := range owners {
		owners[index].Node = candidates[index]
	}
	return &task{Info: info, owners: owners, isSurplus: rank < 0 || rank >= len(owners), isCandidate: rank >= 0}
}

func countStored(replicas []replica) (count int) {
	for _, current := range replicas {
		if current.isStored {
			count++
		}
	}
	return count
}

func (task *task) countCopies() int {
	count := countStored(task.owners) + countStored(task.fallbacks)
	if task.isSurplus && !task.Corrupt {
		count++
	}
	return count
}

func (task *task) isMissingOnOwner() bool {
	return countStored(task.owners) < len(task.owners)
}

func (task *task) isFinished() bool {
	return !task.isMissingOnOwner() && (!task.isSurplus || task.isDropped)
}

func listRecords(tasks []*task) []blockstore.Info {
	records := make([]blockstore.Info, len(tasks))
	for index, task := range tasks {
		records[index] = task.Info
	}
	return records
}
