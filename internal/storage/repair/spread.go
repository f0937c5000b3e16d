package repair

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// In a large cluster a node has few groups, each of hundreds of gigabytes, and one owner would
// take hours to fetch those that fall to it. So the missing copies go first to all of a group's
// other candidates in parallel, which hand them to the owner once every block has three.

// minSpreadSeconds is how long a group must take at the background rate for its copies to be spread.
const minSpreadSeconds = 64

// shouldSpreadCopies reports whether the gain justifies copying each block twice. With more
// groups on this node than nodes in the cluster, its failure occupies all of them anyway.
func (repairer *Repairer) shouldSpreadCopies(clusterMap *placement.Map) bool {
	usage, err := repairer.options.Store.GetUsage()
	groupCount := repairer.storedGroupCount
	return err == nil && groupCount > 0 && groupCount <= len(clusterMap.GetStorageNodes()) &&
		usage.LiveBytes/int64(groupCount) >= repairer.minSpreadGroupBytes
}

// spreadCopies gives each degraded block of tasks one more copy, on a candidate that its hash selects.
func (pass *pass) spreadCopies(ctx context.Context, tasks []*task) {
	offers := make(offerBatch)
	for _, task := range tasks {
		if task.fallbacks == nil || task.Corrupt || !pass.isDegraded(task) {
			continue
		}
		var eligible []*replica
		for index := range pass.clusterMap.CandidateCount() - placement.CopyCount {
			eligible = append(eligible, &task.fallbacks[index])
		}
		eligible = slices.DeleteFunc(eligible, func(target *replica) bool {
			return pass.isUnreachable(target.recipient) || pass.lacksSpace(task, *target) ||
				pass.isRedundant(task, target.Node)
		})
		if len(eligible) > 0 {
			selector := binary.BigEndian.Uint64(task.Hash[placement.MarkSize:])
			offers.addOffer(task, eligible[selector%uint64(len(eligible))])
		}
	}
	pass.sendOffers(ctx, offers, true)
}
