package coding

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

const (
	rereadCheckInterval = 2 * time.Second
	// rereadTimeout and queryTimeout together are below the default timeout of a client.
	rereadTimeout = 45 * time.Second
)

// StampStripes sets isStamped for each of hashes of which the node has a fragment, and whose owners have reread
// enough fragments and raised their stamps to epoch (B1). The caller puts three copies of the others.
func (coder *Coder) StampStripes(ctx context.Context, hashes []block.Hash, epoch ids.Epoch, isStamped []bool) {
	var coded []blockstore.Info
	positions := make(map[block.Hash][]int)
	for position, hash := range hashes {
		if isStamped[position] {
			continue
		}
		if index, err := coder.FindFragment(hash); err == nil {
			info := blockstore.Info{Hash: fragment.MakeKey(hash, index), Stamp: epoch, Kind: blockstore.Kind(index + 1)}
			coded, positions[info.Hash] = append(coded, info), append(positions[info.Hash], position)
		}
	}
	if len(coded) == 0 {
		return
	}
	pass := coder.NewPass(coder.getMap())
	for _, t := range pass.stampFragments(ctx, pass.newTasks(coded)) {
		if !areAllOwners(t.fragmentOwners, isConfirmed) {
			// Repair brings the stamp to the other owners, or rebuilds what they have swept without it.
			coder.options.MarkDirty(placement.GetGroup(t.Hash))
		}
		for _, position := range positions[t.Hash] {
			isStamped[position] = true
		}
	}
}

// stampFragments returns those of tasks that need no copies.
func (pass *Pass) stampFragments(ctx context.Context, tasks []*task) []*task {
	// The query finds the owners that do not answer, and saves rereading a stripe that the caller will copy.
	pass.offerFragments(ctx, tasks, actionQuery, nil)
	tasks = selectTasks(tasks, func(t *task) bool { return pass.isStampSafe(t, pass.isReachable) })
	pass.rereadFragments(ctx, tasks)

	// After a change of the map, some fragments are still on their previous owners.
	incomplete := selectTasks(tasks, func(t *task) bool {
		return !pass.isDisabled() && !pass.isStampSafe(t, isConfirmed) && pass.findBlockLength(ctx, t)
	})
	pass.offerFragments(ctx, incomplete, actionConfirm, func(t *task, index int) bool {
		return !t.fragmentOwners[index].isConfirmed && pass.canStoreFragment(t.fragmentOwners[index])
	})
	return selectTasks(tasks, func(t *task) bool {
		return pass.isStampSafe(t, isConfirmed) &&
			pass.areAnswersValid(t, selectOwners(t.fragmentOwners, isConfirmed), pass.getMap())
	})
}

// rereadFragments has the owners reread the fragments of tasks. An owner with a hung disk has answered the query from
// its index, so it stops waiting for those that no stripe needs. It waits much longer for the others: their disks may
// only be busy, and the caller's copies would add to their load and triple the space.
func (pass *Pass) rereadFragments(ctx context.Context, tasks []*task) {
	isReachable := make(map[ids.NodeID]bool)
	for _, t := range tasks {
		for _, target := range selectOwners(t.fragmentOwners, pass.isReachable) {
			isReachable[target.ID] = true
		}
	}
	// An owner that lacks its fragment is asked to build it afterwards.
	hasAnswered := func(target owner) bool {
		return target.isConfirmed || target.Node != nil && !target.isStored && isReachable[target.ID]
	}
	needsAnswers := func(t *task) bool { return !pass.isStampSafe(t, hasAnswered) }
	ctx, cancel := context.WithTimeout(ctx, rereadTimeout)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ctxtime.Sleep(ctx, rereadCheckInterval) {
			pass.mu.Lock()
			if !slices.ContainsFunc(tasks, needsAnswers) {
				cancel()
			}
			pass.mu.Unlock()
		}
	})
	pass.offerFragments(ctx, tasks, actionReread, nil)
	cancel()
	watcher.Wait()
}

// listStampedNodes returns the owners that hasStamp accepts. It returns none unless this node is among them, because
// its repair offers the stamp of its own fragment.
func (pass *Pass) listStampedNodes(t *task, hasStamp func(owner) bool) (nodes []*placement.Node) {
	for _, target := range selectOwners(t.fragmentOwners, hasStamp) {
		nodes = append(nodes, target.Node)
	}
	if !slices.ContainsFunc(nodes, pass.isSelf) {
		return nil
	}
	return nodes
}

func (pass *Pass) isStampSafe(t *task, hasStamp func(owner) bool) bool {
	return placement.IsAsSafeAsCopies(pass.listStampedNodes(t, hasStamp))
}
