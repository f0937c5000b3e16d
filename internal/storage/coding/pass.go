package coding

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

const (
	// maxConfirmCount bounds the blocks that one offer makes a node read or fetch.
	maxConfirmCount = 16
	// maxFragmentBytes is the stored length of the largest fragment.
	maxFragmentBytes = fragment.PrefixSize + block.MaxSize/fragment.DataCount
	queryTimeout     = 10 * time.Second
	confirmTimeout   = 2 * time.Minute
)

const (
	actionQuery   = storagepb.FragmentAction_FRAGMENT_ACTION_QUERY
	actionConfirm = storagepb.FragmentAction_FRAGMENT_ACTION_CONFIRM
	actionReread  = storagepb.FragmentAction_FRAGMENT_ACTION_REREAD
)

// Pass makes offers under one map. It is safe for concurrent use.
type Pass struct {
	*Coder
	clusterMap *placement.Map

	// mu guards the fields below, and the answers in the owners of tasks while offers are in flight.
	mu sync.Mutex
	// failed holds the nodes that are not asked again until their record in the map changes.
	failed map[*placement.Node]bool
	spaces map[ids.NodeID]nodeSpace
}

// NewPass makes no call.
func (coder *Coder) NewPass(clusterMap *placement.Map) *Pass {
	return &Pass{
		Coder: coder, clusterMap: clusterMap, failed: make(map[*placement.Node]bool),
		spaces: make(map[ids.NodeID]nodeSpace),
	}
}

// owner is what a pass knows about one node's fragment or copy. Node is nil if the cluster has too few.
type owner struct {
	*placement.Node
	// isStored is set if the node is known to have it with the task's stamp.
	isStored bool
	// isConfirmed is set if it has also reread or just stored it.
	isConfirmed bool
	// isOmitted is set if it is not asked to build its fragment (see omitUnneededFragments).
	isOmitted bool
}

// task is the state of one local copy or fragment.
type task struct {
	blockstore.Info
	// blockLength is 0 until an offer needs it, for a fragment.
	blockLength int
	stripe      placement.Stripe
	// fragmentOwners is ordered by index.
	fragmentOwners, copyOwners []owner
	// fragmentMasks has the good fragments of each node that locateFragments has asked, and is nil before.
	fragmentMasks map[ids.NodeID]uint32
	// decodableMask has the indexes of which it has found a fragment or a full copy.
	decodableMask uint32
	isDropped     bool
}

func (pass *Pass) newTasks(records []blockstore.Info) []*task {
	tasks := make([]*task, len(records))
	var stripe placement.Stripe
	var copyOwners []*placement.Node
	for position, info := range records {
		group := placement.GetGroup(info.Hash)
		if position == 0 || group != placement.GetGroup(records[position-1].Hash) {
			stripe, copyOwners = pass.clusterMap.GetStripe(group), pass.clusterMap.GetOwners(group)
		}
		tasks[position] = &task{
			Info: info, stripe: stripe, fragmentOwners: makeOwners(stripe[:]), copyOwners: makeOwners(copyOwners),
		}
		if !info.IsFragment() {
			tasks[position].blockLength = info.Length
		}
	}
	return tasks
}

func makeOwners(nodes []*placement.Node) []owner {
	owners := make([]owner, len(nodes))
	for index, node := range nodes {
		owners[index].Node = node
	}
	return owners
}

func selectTasks(tasks []*task, isSelected func(*task) bool) []*task {
	return slices.DeleteFunc(slices.Clone(tasks), func(candidate *task) bool { return !isSelected(candidate) })
}

func selectOwners(owners []owner, isSelected func(owner) bool) []owner {
	return slices.DeleteFunc(slices.Clone(owners), func(candidate owner) bool { return !isSelected(candidate) })
}

func areAllOwners(owners []owner, condition func(owner) bool) bool {
	return !slices.ContainsFunc(owners, func(next owner) bool { return !condition(next) })
}

func isStored(candidate owner) bool { return candidate.isStored }

func isConfirmed(candidate owner) bool { return candidate.isConfirmed }

func (t *task) isStripeComplete() bool { return areAllOwners(t.fragmentOwners, isStored) }

func (t *task) hasAllCopies() bool {
	return len(t.copyOwners) == placement.CopyCount && areAllOwners(t.copyOwners, isStored)
}

func (pass *Pass) isEnabled() bool { return pass.clusterMap.Record().Coding.GetIsEnabled() }

func (pass *Pass) isDisabled() bool {
	return pass.clusterMap.Record().Coding != nil && !pass.isEnabled()
}

func (pass *Pass) isReachable(target owner) bool {
	if target.Node == nil {
		return false
	}
	node := pass.getMap().GetStorageNode(target.ID)
	pass.mu.Lock()
	defer pass.mu.Unlock()
	return !node.Down && !pass.failed[node]
}

// areAnswersValid reports whether, between the map of the pass and current, the stripe of t and the setting
// have never changed, and none of owners has restarted or gone down.
func (pass *Pass) areAnswersValid(t *task, owners []owner, current *placement.Map) bool {
	return !current.IsStripeStale(placement.GetGroup(t.Hash), pass.clusterMap.Version()) &&
		areAllOwners(owners, func(answered owner) bool {
			node := current.GetStorageNode(answered.ID)
			return !node.Down && node.RegisteredVersion == answered.RegisteredVersion
		})
}

// dropRecords deletes the records of tasks, which the owners that getOwners returns have replaced (B5).
func (pass *Pass) dropRecords(tasks []*task, getOwners func(*task) []owner) error {
	current, replaced := pass.getMap(), make(map[block.Hash]*task)
	for _, t := range tasks {
		if pass.areAnswersValid(t, getOwners(t), current) {
			replaced[t.Hash] = t
		}
	}
	if len(replaced) == 0 {
		return nil
	}
	dropped, err := pass.options.Store.Delete(slices.Collect(maps.Keys(replaced)), func(info blockstore.Info) bool {
		return info.Stamp == replaced[info.Hash].Stamp && pass.getMap() == current
	})
	for _, info := range dropped {
		replaced[info.Hash].isDropped = true
	}
	pass.droppedRecords.Add(float64(len(dropped)))
	pass.options.OnDrop()
	return err
}

// getFragmentOwners omits the indexes that have no owner.
func getFragmentOwners(t *task) []owner {
	return selectOwners(t.fragmentOwners, func(target owner) bool { return target.Node != nil })
}

func getCopyOwners(t *task) []owner { return t.copyOwners }
