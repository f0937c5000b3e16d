package coding

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// Unfinished describes a fragment for which a repair has left work.
type Unfinished struct {
	Group placement.Group
	// IsDeferred is set if the stripe is too safe for the round.
	IsDeferred bool
	// IsDegraded is set if the block is known to have neither a complete stripe nor three copies.
	IsDegraded bool
	// IsPending is false if the block is safe, can be found without an older map, and only waits for space or nodes.
	IsPending bool
	// IsSettled is set if the block is safe where it is, and only waits for space. It may need an older map.
	IsSettled bool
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
		if pass.lacksSpareSpace(pass.options.NodeID) && pass.isReplaced(t) {
			isDeferred[t] = false // The more urgent rebuilds need its space.
		}
	}
	selected := selectTasks(tasks, func(t *task) bool { return !isDeferred[t] })
	// A moved fragment takes its space twice until the end of its batch.
	for batch := range slices.Chunk(selected, conversionBatchCount) {
		if err := pass.completeStripes(ctx, batch); err != nil {
			return nil, err
		}
	}
	pass.addSpareCopies(ctx, selectTasks(selected, pass.needsCopies))

	var unfinished []Unfinished
	for _, t := range slices.DeleteFunc(tasks, pass.isFinished) {
		unfinished = append(unfinished, Unfinished{
			Group: placement.GetGroup(t.Hash), IsDeferred: isDeferred[t], IsPending: pass.isPending(t),
			IsDegraded: pass.presumeSpread(t) < fragment.Count && !t.hasAllCopies(),
			IsSettled:  pass.isSettled(t),
		})
	}
	return unfinished, nil
}

func (pass *Pass) isSurplus(t *task) bool { return !pass.isSelf(t.stripe[t.GetFragmentIndex()]) }

// canDropSurplus reports whether the fragment of t is surplus, and is to be dropped once all owners have theirs. While
// the stripe lacks nodes or domains, it stays: with the fragments of the absent nodes, it is part of a safe stripe.
func (pass *Pass) canDropSurplus(t *task) bool { return pass.isSurplus(t) && t.stripe.IsDomainSafe() }

// isReplaced reports whether the fragment of t can be dropped after its owner has reread it (B5).
func (pass *Pass) isReplaced(t *task) bool {
	return pass.canDropSurplus(t) && areAllOwners(getFragmentOwners(t), isStored)
}

func (pass *Pass) isFinished(t *task) bool {
	return t.isDropped ||
		t.isStripeComplete() && slices.ContainsFunc(t.stripe[:], pass.isSelf) && !pass.canDropSurplus(t)
}

func (pass *Pass) isPending(t *task) bool {
	return t.isStripeComplete() || !slices.ContainsFunc(t.stripe[:], pass.isSelf) ||
		t.computeSpread(isStored) < placement.MinSafeSpread && !t.hasAllCopies() ||
		pass.hasFillableOwner(t)
}

// hasFillableOwner reports whether an owner lacks its fragment of t, and may have space for it.
func (pass *Pass) hasFillableOwner(t *task) bool {
	return !areAllOwners(t.fragmentOwners, func(target owner) bool {
		return target.Node == nil || target.isStored || target.isOmitted || pass.lacksSpace(target, maxFragmentBytes)
	})
}

// isSettled checks the failure domains of the actual holders, because the placement vouches only for the owners.
func (pass *Pass) isSettled(t *task) bool {
	if t.isStripeComplete() || !t.stripe.IsDomainSafe() || pass.hasFillableOwner(t) {
		return false
	}
	var holders []*placement.Node
	matched, _ := t.matchHolders(isStored)
	for _, id := range matched {
		if id != 0 {
			holders = append(holders, pass.clusterMap.GetStorageNode(id))
		}
	}
	return t.hasAllCopies() || placement.IsAsSafeAsCopies(holders)
}

// presumeSpread presumes that an unreachable owner has its fragment, until the map replaces it or defers that.
func (pass *Pass) presumeSpread(t *task) int {
	return t.computeSpread(func(target owner) bool {
		return target.isStored || target.Node != nil && !target.IsOutDeferred && !pass.isReachable(target)
	})
}

// needsCopies reports whether a stripe that could not be completed is less safe than the block's copies would be.
func (pass *Pass) needsCopies(t *task) bool {
	requiredSpread := placement.MinSafeSpread
	if slices.ContainsFunc(t.stripe[:], func(node *placement.Node) bool { return node != nil && node.IsOutDeferred }) {
		requiredSpread-- // The cluster lacks the space, so repair keeps only two copies of other blocks.
	}
	return !t.hasAllCopies() && pass.presumeSpread(t) < requiredSpread
}

// completeStripes has the owners build the fragments that they lack, and drops the surplus ones (B5).
func (pass *Pass) completeStripes(ctx context.Context, tasks []*task) error {
	for _, t := range tasks {
		pass.omitUnneededFragments(t)
	}
	isOffered := func(t *task, index int) bool {
		target := t.fragmentOwners[index]
		// Without all owners nothing can be dropped, so rereading is of no use.
		mustReread := index == t.GetFragmentIndex() && pass.canDropSurplus(t) &&
			areAllOwners(getFragmentOwners(t), pass.canStoreFragment)
		return pass.canStoreFragment(target) && !target.isOmitted && (!target.isStored || mustReread)
	}
	offered := selectTasks(tasks, func(t *task) bool {
		for index := range t.fragmentOwners {
			if isOffered(t, index) {
				// Each owner would search all nodes for an undecodable block.
				return pass.findBlockLength(ctx, t) && !t.isUndecodable()
			}
		}
		return false
	})
	pass.offerFragments(ctx, offered, actionConfirm, isOffered)
	return pass.dropRecords(selectTasks(offered, func(t *task) bool {
		return pass.isReplaced(t) && t.fragmentOwners[t.GetFragmentIndex()].isConfirmed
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
