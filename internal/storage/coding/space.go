package coding

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// While a stripe lacks nodes or failure domains, full copies and second fragments make it safer. They need up to
// three times its space, so they may use only spare space: the first spareLimitPercent of a node. With that much in
// use, the fragments of one of four domains still fit below the 80% at which the control leader defers repair.
const spareLimitPercent = 60

// nodeSpace is the space of a node, as it has last answered an offer.
type nodeSpace struct{ usedBytes, availableBytes, fragmentAvailableBytes uint64 }

func (space nodeSpace) hasSpareBytes(byteCount int) bool {
	return space.usedBytes+uint64(byteCount) < (space.usedBytes+space.availableBytes)/100*spareLimitPercent
}

// NewOfferResponse returns the answer of a node with usage to an offer of copies or fragments.
func NewOfferResponse(stored []bool, usage blockstore.Usage) *storagepb.OfferResponse {
	return &storagepb.OfferResponse{
		Stored: stored, AvailableBytes: uint64(usage.AvailableBytes),
		UsedBytes:              uint64(usage.LiveBytes + usage.GarbageBytes),
		FragmentAvailableBytes: uint64(usage.FragmentAvailableBytes),
	}
}

// lacksSpace reports whether target stores nothing of its task, and has less than byteCount bytes available.
func (pass *Pass) lacksSpace(target owner, byteCount int) bool {
	pass.mu.Lock()
	defer pass.mu.Unlock()
	space, isKnown := pass.spaces[target.ID]
	return !target.isStored && isKnown && !storagepb.HasSpace(space.availableBytes, byteCount)
}

// canConvertIntoReserve reports whether each owner can take its fragment of t, if necessary in its store's reserve.
func (pass *Pass) canConvertIntoReserve(t *task) bool {
	pass.mu.Lock()
	defer pass.mu.Unlock()
	fragmentBytes := fragment.PrefixSize + fragment.GetStride(t.blockLength)
	return areAllOwners(t.fragmentOwners, func(target owner) bool {
		space := pass.spaces[target.ID]
		hasCopy := func(holder owner) bool { return holder.ID == target.ID && holder.isStored }
		return target.isStored || pass.isSelf(target.Node) || slices.ContainsFunc(t.copyOwners, hasCopy) ||
			storagepb.HasSpace(max(space.availableBytes, space.fragmentAvailableBytes), fragmentBytes)
	})
}

// lacksSpareSpace reports whether node has answered that it has reached spareLimitPercent.
func (pass *Pass) lacksSpareSpace(node ids.NodeID) bool {
	pass.mu.Lock()
	defer pass.mu.Unlock()
	space, isKnown := pass.spaces[node]
	return isKnown && !space.hasSpareBytes(0)
}

// omitUnneededFragments limits the space of a stripe that lacks nodes or domains, whose surplus fragments all stay.
// An owner without spare space builds a second fragment only if the stripe needs it to approach MinSafeSpread.
func (pass *Pass) omitUnneededFragments(t *task) {
	if t.stripe.IsDomainSafe() {
		return
	}
	isExpected := func(target owner) bool {
		return target.isStored || pass.canStoreFragment(target) && !target.isOmitted
	}
	requiredSpread := min(t.computeSpread(isExpected), placement.MinSafeSpread)
	for index, target := range t.fragmentOwners {
		isSecondFragment := target.Node != nil && !target.isStored && t.fragmentMasks[target.ID] != 0
		if isSecondFragment && pass.lacksSpareSpace(target.ID) {
			t.fragmentOwners[index].isOmitted = true
			t.fragmentOwners[index].isOmitted = t.computeSpread(isExpected) >= requiredSpread
		}
	}
}

func (pass *Pass) haveSpareBytes(targets []owner, byteCount int) bool {
	pass.mu.Lock()
	defer pass.mu.Unlock()
	return pass.haveSpareBytesLocked(targets, byteCount)
}

func (pass *Pass) haveSpareBytesLocked(targets []owner, byteCount int) bool {
	return areAllOwners(targets, func(target owner) bool { return pass.spaces[target.ID].hasSpareBytes(byteCount) })
}

// reserveSpareBytes is haveSpareBytes that also counts the bytes as used, until each target's next answer.
func (pass *Pass) reserveSpareBytes(targets []owner, byteCount int) bool {
	pass.mu.Lock()
	defer pass.mu.Unlock()
	if !pass.haveSpareBytesLocked(targets, byteCount) {
		return false
	}
	for _, target := range targets {
		space := pass.spaces[target.ID]
		space.usedBytes += uint64(byteCount)
		space.availableBytes -= uint64(byteCount)
		pass.spaces[target.ID] = space
	}
	return true
}

// addSpareCopies makes full copies of those tasks for which all reachable owners have spare space. It needs all of
// them, because repair would complete the copies of any one.
func (pass *Pass) addSpareCopies(ctx context.Context, tasks []*task) {
	for batch := range slices.Chunk(tasks, maxConfirmCount) {
		pass.offerCopies(ctx, selectTasks(batch, func(t *task) bool {
			targets := selectOwners(t.copyOwners, func(target owner) bool {
				return !target.isStored && pass.isReachable(target)
			})
			// The reservation includes the copies that the other holders make concurrently.
			return pass.haveSpareBytes(targets, 0) && pass.findBlockLength(ctx, t) &&
				pass.reserveSpareBytes(targets, t.blockLength*len(t.fragmentOwners))
		}), true)
	}
}
