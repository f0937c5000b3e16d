package coding

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// StampStripes sets isStamped for each of hashes of which the node has a fragment, and whose owners have all reread
// theirs and raised their stamps to epoch. Such a stripe is at least as safe as three copies (B1).
func (coder *Coder) StampStripes(ctx context.Context, hashes []block.Hash, epoch ids.Epoch, isStamped []bool) {
	var coded []blockstore.Info
	var positions []int
	for position, hash := range hashes {
		if isStamped[position] {
			continue
		}
		if _, err := coder.FindFragment(hash); err == nil {
			coded, positions = append(coded, blockstore.Info{Hash: hash, Stamp: epoch}), append(positions, position)
		}
	}
	if len(coded) == 0 {
		return
	}
	pass := coder.NewPass(coder.getMap())
	tasks := pass.newTasks(coded)
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	pass.offerFragments(ctx, selectTasks(tasks, func(t *task) bool {
		return t.stripe.IsDomainSafe() && areAllOwners(t.fragmentOwners, pass.isReachable)
	}), actionReread, nil)
	for index, t := range tasks {
		isStamped[positions[index]] = areAllOwners(t.fragmentOwners, isConfirmed) &&
			pass.areAnswersValid(t, t.fragmentOwners, coder.getMap())
	}
}
