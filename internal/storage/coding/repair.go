package coding

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// minSafeSpread is the spread at which a stripe survives as many lost nodes as three copies do. The spread of
// a stripe is the number of distinct indexes that it has on distinct nodes.
const minSafeSpread = fragment.DataCount + placement.CopyCount - 1

// Unfinished describes a fragment for which a repair has left work.
type Unfinished struct {
	Group placement.Group
	// IsDeferred is set if the stripe is too safe for the round.
	IsDeferred bool
	// IsDegraded is set if the block is known to have neither a complete stripe nor three copies.
	IsDegraded bool
	// IsPending is false if the block is safe, can be found without an older map, and only waits for space or nodes.
	IsPending bool
}

// Round selects the fragments that RepairFragments repairs.
type Round struct {
	// Covers reports whether the round repairs a block that is as safe as copyCount copies.
	Covers func(copyCount int) bool
	// FindGarbage returns the keys of records, which are in hash order, that the sweep will delete.
	FindGarbage func(ctx context.Context, records []blockstore.Info) map[block.Hash]bool
}

// RepairFragments completes the stripes of the node's fragments, which are in hash order, and drops the surplus ones.
func (pass *Pass) RepairFragments(ctx context.Context, fragments []blockstore.Info, round Round) ([]Unfinished, error) {
	tasks := pass.newTasks(fragments)
	pass.offerFragments(ctx, tasks, actionQuery, nil)
	tasks = slices.DeleteFunc(tasks, pass.isFinished)
	records := make([]blockstore.Info, len(tasks))
	for position, t := range tasks {
		records[position] = t.Info
	}
	garbage := round.FindGarbage(ctx, records)
	tasks = slices.DeleteFunc(tasks, func(t *task) bool { return garbage[t.Hash] })
	pass.offerCopies(ctx, tasks, false)
	if err := pass.replaceFragments(ctx, selectTasks(tasks, (*task).hasAllCopies)); err != nil {
		return nil, err
	}
	tasks = slices.DeleteFunc(tasks, pass.isFinished)
	pass.locateFragments(ctx, selectTasks(tasks, func(t *task) bool { return pass.presumeSpread(t) < fragment.Count }))

	isDeferred := make(map[*task]bool)
	for _, t := range tasks {
		// A stripe that lacks one fragment goes before rebalancing, like a block with two copies.
		copyCount := max(t.computeSpread(isStored)-fragment.DataCount, 1)
		isDeferred[t] = !round.Covers(copyCount) || t.hasAllCopies() && !round.Covers(placement.CopyCount)
	}
	selected := selectTasks(tasks, func(t *task) bool { return !isDeferred[t] })
	if err := pass.completeStripes(ctx, selected); err != nil {
		return nil, err
	}
	pass.offerCopies(ctx, selectTasks(selected, pass.needsCopies), true)

	var unfinished []Unfinished
	for _, t := range slices.DeleteFunc(tasks, pass.isFinished) {
		unfinished = append(unfinished, Unfinished{
			Group: placement.GetGroup(t.Hash), IsDeferred: isDeferred[t], IsPending: pass.isPending(t),
			IsDegraded: pass.presumeSpread(t) < fragment.Count && !t.hasAllCopies(),
		})
	}
	return unfinished, nil
}

func (pass *Pass) isSurplus(t *task) bool { return !pass.isSelf(t.stripe[t.GetFragmentIndex()]) }

// isFinished accepts a surplus fragment on an owner while the stripe would not survive a lost domain without it.
func (pass *Pass) isFinished(t *task) bool {
	return t.isDropped || t.isStripeComplete() &&
		(!pass.isSurplus(t) || !t.stripe.IsDomainSafe() && slices.ContainsFunc(t.stripe[:], pass.isSelf))
}

func (pass *Pass) isPending(t *task) bool {
	return t.isStripeComplete() || !slices.ContainsFunc(t.stripe[:], pass.isSelf) ||
		t.computeSpread(isStored) < minSafeSpread && !t.hasAllCopies() ||
		!areAllOwners(t.fragmentOwners, func(target owner) bool {
			return target.Node == nil || target.isStored || pass.lacksSpace(target, maxFragmentBytes)
		})
}

// presumeSpread presumes that an unreachable owner has its fragment, until the map replaces it or defers that.
func (pass *Pass) presumeSpread(t *task) int {
	return t.computeSpread(func(target owner) bool {
		return target.isStored || target.Node != nil && !target.IsOutDeferred && !pass.isReachable(target)
	})
}

// needsCopies reports whether a stripe that could not be completed is less safe than the block's copies would be.
func (pass *Pass) needsCopies(t *task) bool {
	requiredSpread := minSafeSpread
	if slices.ContainsFunc(t.stripe[:], func(node *placement.Node) bool { return node != nil && node.IsOutDeferred }) {
		requiredSpread-- // The cluster lacks the space, so repair keeps only two copies of other blocks.
	}
	return !t.hasAllCopies() && pass.presumeSpread(t) < requiredSpread
}

// computeSpread returns the size of a maximum matching between nodes and the indexes that they have.
func (t *task) computeSpread(hasOwnFragment func(owner) bool) (spread int) {
	masks := make(map[ids.NodeID]uint32, fragment.Count)
	for id, mask := range t.fragmentMasks {
		masks[id] = mask
	}
	for index, target := range t.fragmentOwners {
		if hasOwnFragment(target) {
			masks[target.ID] |= 1 << index
		}
	}
	var matched [fragment.Count]ids.NodeID
	var visitedMask uint32
	var matchNode func(id ids.NodeID) bool
	matchNode = func(id ids.NodeID) bool {
		for index := range matched {
			if bit := uint32(1) << index; masks[id]&^visitedMask&bit != 0 {
				if visitedMask |= bit; matched[index] == 0 || matchNode(matched[index]) {
					matched[index] = id
					return true
				}
			}
		}
		return false
	}
	for id := range masks {
		if visitedMask = 0; matchNode(id) {
			spread++
		}
	}
	return spread
}

// locateFragments asks all holders for their fragments of tasks, which may be on their way to other owners.
func (pass *Pass) locateFragments(ctx context.Context, tasks []*task) {
	asked, holders := make(map[ids.NodeID][]*task), make(map[placement.Group][]*placement.Node)
	for _, t := range tasks {
		group := placement.GetGroup(t.Hash)
		if holders[group] == nil {
			holders[group] = pass.clusterMap.GetStripeHolders(group)
		}
		for _, holder := range holders[group] {
			asked[holder.ID] = append(asked[holder.ID], t)
		}
		t.fragmentMasks = make(map[ids.NodeID]uint32)
	}
	callEachNode(ctx, pass, asked, storagepb.MaxBatchCount,
		func(ctx context.Context, node *placement.Node, batch []*task) error {
			var hashes []byte
			for _, t := range batch {
				hash := t.GetBlockHash()
				hashes = append(hashes, hash[:]...)
			}
			replicas, err := pass.fetchReplicas(ctx, node, hashes)
			if err != nil {
				return err
			}
			pass.mu.Lock()
			defer pass.mu.Unlock()
			for position, t := range batch {
				t.fragmentMasks[node.ID] = replicas[position].FragmentMask
				t.blockLength = max(t.blockLength, int(replicas[position].Length))
			}
			return nil
		})
}

// completeStripes has the owners build the fragments that they lack, and drops the surplus ones (B5).
func (pass *Pass) completeStripes(ctx context.Context, tasks []*task) error {
	isOffered := func(t *task, index int) bool {
		target := t.fragmentOwners[index]
		// Without all owners nothing can be dropped, so rereading is of no use.
		mustReread := index == t.GetFragmentIndex() && pass.isSurplus(t) &&
			areAllOwners(t.fragmentOwners, pass.canStoreFragment)
		return pass.canStoreFragment(target) && (!target.isStored || mustReread)
	}
	offered := selectTasks(tasks, func(t *task) bool {
		for index := range t.fragmentOwners {
			if isOffered(t, index) {
				return pass.findBlockLength(ctx, t)
			}
		}
		return false
	})
	pass.offerFragments(ctx, offered, actionConfirm, isOffered)
	return pass.dropRecords(selectTasks(offered, func(t *task) bool {
		return pass.isSurplus(t) && t.stripe.IsDomainSafe() && t.isStripeComplete() &&
			t.fragmentOwners[t.GetFragmentIndex()].isConfirmed
	}), getFragmentOwners)
}

func (pass *Pass) canStoreFragment(target owner) bool {
	return pass.isReachable(target) && !pass.lacksSpace(target, maxFragmentBytes)
}

// findBlockLength sets the blockLength of t from its own prefix, or from another if that is damaged.
func (pass *Pass) findBlockLength(ctx context.Context, t *task) (isFound bool) {
	readLength := func(id ids.NodeID, index int) {
		if node := pass.clusterMap.GetStorageNode(id); t.blockLength == 0 {
			if length, err := pass.fetchBlockLength(ctx, node, t.GetBlockHash(), index); err == nil {
				t.blockLength = length
			}
		}
	}
	readLength(pass.options.NodeID, t.GetFragmentIndex())
	for index, target := range t.fragmentOwners {
		if target.isStored {
			readLength(target.ID, index)
		}
	}
	return t.blockLength != 0
}
