package repair

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// findFallbackCopies asks the holders that are not owners for the blocks that
// appear to be degraded.
func (pass *pass) findFallbackCopies(ctx context.Context, tasks []*task) {
	offers, holders := make(offerBatch), make(map[placement.Group][]*placement.Node)
	for _, task := range tasks {
		if !pass.isDegraded(task) {
			continue
		}
		group := placement.GetGroup(task.Hash)
		if holders[group] == nil {
			holders[group] = pass.clusterMap.GetHolders(group)
		}
		task.fallbacks = make([]replica, len(holders[group])-len(task.owners))
		for index, holder := range holders[group][len(task.owners):] {
			task.fallbacks[index].recipient = recipient{Node: holder, isFallback: true}
			if !pass.isSelf(holder) {
				offers.addOffer(task, &task.fallbacks[index])
			}
		}
	}
	pass.sendOffers(ctx, offers, false)
}

// addFallbackCopies restores the degraded blocks that have a full or absent owner
// on the next candidates, like a put. All holders choose the same ones.
func (pass *pass) addFallbackCopies(ctx context.Context, tasks []*task) {
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(task *task) bool {
		return task.fallbacks == nil || !slices.ContainsFunc(task.owners, func(owner replica) bool {
			return owner.IsOutDeferred || pass.lacksSpace(task, owner)
		})
	})
	for index := range pass.clusterMap.CandidateCount() - placement.CopyCount {
		offers := make(offerBatch)
		for _, task := range tasks {
			fallback := &task.fallbacks[index]
			if pass.isDegraded(task) && !pass.lacksSpace(task, *fallback) && !pass.isRedundant(task, fallback.Node) {
				offers.addOffer(task, fallback)
			}
		}
		pass.sendOffers(ctx, offers, true)
	}
}

// isRedundant reports whether a copy on candidate would not count beside the
// existing ones (B1).
func (pass *pass) isRedundant(task *task, candidate *placement.Node) bool {
	return pass.clusterMap.AreRedundant(candidate, pass.clusterMap.GetStorageNode(pass.options.NodeID)) ||
		slices.ContainsFunc(slices.Concat(task.owners, task.fallbacks), func(other replica) bool {
			return other.isStored && pass.clusterMap.AreRedundant(candidate, other.Node)
		})
}

// isWaitingForSpace reports whether only full owners keep a block from being
// finished. It has all its copies, and readers find this one without an older map (B3).
func (pass *pass) isWaitingForSpace(task *task) bool {
	return task.isCandidate && task.isMissingOnOwner() && task.countCopies() >= placement.CopyCount &&
		!slices.ContainsFunc(task.owners, func(owner replica) bool {
			return !owner.isStored && !pass.lacksSpace(task, owner)
		})
}
