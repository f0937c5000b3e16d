package repair

import (
	"cmp"
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/coding"
)

// repairFragments is repairPage for the tasks that are fragments.
func (pass *pass) repairFragments(ctx context.Context, page []*task, current round) error {
	if len(page) == 0 {
		return nil
	}
	unfinished, err := pass.stripes.RepairFragments(ctx, listRecords(page),
		coding.Round{Covers: current.covers, FindGarbage: pass.findGarbage})
	if err != nil || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	pass.recordPage(page, nil)
	pass.mu.Lock()
	defer pass.mu.Unlock()
	for _, left := range unfinished {
		pass.results[left.Group].addUnfinished(left.IsDeferred, left.IsDegraded, left.IsPending)
		if left.IsPending && left.IsSettled {
			pass.results[left.Group].settledCount++
		}
	}
	return nil
}

// removeCodedCopies drops the cold copies that a complete stripe has replaced, and omits their tasks.
func (pass *pass) removeCodedCopies(ctx context.Context, tasks []*task) ([]*task, error) {
	if !pass.clusterMap.Record().Coding.GetIsEnabled() {
		return tasks, nil
	}
	isDropped, err := pass.stripes.DropCodedCopies(ctx, listRecords(tasks))
	return slices.DeleteFunc(tasks, func(task *task) bool { return isDropped[task.Hash] }), err
}

// ownsUnchangedStripe reports whether the node owns a fragment of group, and the owners and the
// candidates are the same in previous and current.
func (repairer *Repairer) ownsUnchangedStripe(previous, current *placement.Map, group placement.Group) bool {
	before, after := previous.GetStripe(group), current.GetStripe(group)
	return !slices.Contains(after[:], nil) && !slices.Contains(before[:], nil) &&
		slices.ContainsFunc(after[:], repairer.isSelf) && !current.IsStripeStale(group, previous.Version()) &&
		slices.EqualFunc(previous.GetCandidates(group), current.GetCandidates(group), isSameProcess) &&
		slices.EqualFunc(before[:], after[:], func(left, right *placement.Node) bool {
			return isSameProcess(left, right) && left.IsOutDeferred == right.IsOutDeferred
		})
}
