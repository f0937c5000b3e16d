package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/coding"
)

const (
	pageSize        = storagepb.MaxBatchCount
	pageConcurrency = 4
	// marksTimeout ends the wait for marks; without them, garbage is repaired too.
	marksTimeout = 3 * time.Second
	// outageCopyCount is the number of copies that repair keeps while the map waits for owners to return.
	outageCopyCount = 2
)

// round is a step of a pass. There is one for each number of copies, so that a
// block with one copy is not kept waiting by blocks with two, nor those by
// rebalancing.
type round int

const (
	oneCopyRound round = iota + 1
	twoCopiesRound
	rebalancingRound
)

// covers reports whether the round repairs a block with copyCount copies.
func (r round) covers(copyCount int) bool { return r == rebalancingRound || copyCount <= int(r) }

// selectTasks returns the tasks that the round covers, and marks the others as deferred.
func (r round) selectTasks(tasks []*task) (selected []*task) {
	for _, task := range tasks {
		if task.isDeferred = !r.covers(task.countCopies()); !task.isDeferred {
			selected = append(selected, task)
		}
	}
	return selected
}

// pass offers the blocks of some groups to their owners under one map. A round
// compares the unfinished groups again rather than remember millions of blocks.
//
// A pass outlasts the maps that only restart a node or mark it down. A map that
// can take copies away interrupts it, and the next pass resumes each group that
// the change does not affect in the round that it had reached.
type pass struct {
	*Repairer
	clusterMap *placement.Map
	stripes    *coding.Pass
	// isSpreading is the result of shouldSpreadCopies.
	isSpreading bool
	// isSettled is set after a run whose pending work only waits for space.
	isSettled bool

	// mu guards the fields below.
	mu sync.Mutex
	// failed holds the nodes that are not asked again until their record in the map changes.
	failed map[*placement.Node]bool
	// availableBytes has the free space that each node reported last.
	availableBytes map[ids.NodeID]uint64
	// results has an entry for each group of the current round.
	results map[placement.Group]*groupResult
}

// groupResult is the work that a round left in one group.
type groupResult struct {
	// The result is complete if isListed is set and both counts are equal.
	isListed                    bool
	listedCount, processedCount int

	unfinishedCount int
	// deferredCount is the number of blocks with too many copies for the round.
	deferredCount int
	degradedCount int
	// pendingCount omits the blocks that only wait for space on an owner.
	pendingCount int
	// settledCount is the part of pendingCount that is safe, and waits for space where only an older map finds it.
	settledCount int
}

func newPass(repairer *Repairer, clusterMap *placement.Map) *pass {
	return &pass{
		Repairer: repairer, clusterMap: clusterMap, isSpreading: repairer.shouldSpreadCopies(clusterMap),
		stripes: repairer.options.Coder.NewPass(clusterMap),
		failed:  make(map[*placement.Node]bool), availableBytes: make(map[ids.NodeID]uint64),
	}
}

// run leaves in groups those that still have work, and reports whether the node is clean.
func (pass *pass) run(ctx context.Context, groups map[placement.Group]round) (isClean bool) {
	ctx, cancel := pass.cancelOnMap(ctx, pass.isOutdatedBy)
	defer cancel()
	isClean, pass.isSettled = true, true
	for current := oneCopyRound; current <= rebalancingRound; current++ {
		pass.results = make(map[placement.Group]*groupResult)
		for group, next := range groups {
			if next == current {
				pass.results[group] = new(groupResult)
			}
		}
		err := pass.runRound(ctx, current)
		isClean = pass.advanceGroups(groups) && isClean
		if err != nil {
			if ctx.Err() == nil {
				pass.options.Logger.Warn("repair pass failed", "error", err)
			}
			pass.isSettled = false
			return false
		}
	}
	return isClean
}

// isOutdatedBy reports whether current may give the node more urgent work than the pass has.
func (pass *pass) isOutdatedBy(current *placement.Map) bool {
	return current.LayoutVersion() != pass.clusterMap.LayoutVersion() ||
		slices.ContainsFunc(pass.clusterMap.GetStorageNodes(), func(previous *placement.Node) bool {
			node := current.GetStorageNode(previous.ID)
			return node.DiskID != previous.DiskID || node.IsOutDeferred != previous.IsOutDeferred
		})
}

func (pass *pass) cancelOnMap(ctx context.Context, condition func(*placement.Map) bool) (context.Context, func()) {
	return coding.CancelOnMap(ctx, pass.options.Maps, condition)
}

// advanceGroups applies the complete results of a round to groups. It reports
// whether those that need no further round are clean.
func (pass *pass) advanceGroups(groups map[placement.Group]round) (isClean bool) {
	isClean = true
	for group, result := range pass.results {
		if !result.isListed || result.processedCount < result.listedCount {
			continue
		}
		pass.degradedCount.Add(int64(result.degradedCount - pass.degradedCounts[group]))
		pass.degradedCounts[group] = result.degradedCount
		switch {
		case result.unfinishedCount == 0:
			delete(groups, group)
			delete(pass.degradedCounts, group)
		case result.deferredCount > 0:
			groups[group]++
		default:
			groups[group] = oneCopyRound
			isClean = isClean && result.pendingCount == 0
			pass.isSettled = pass.isSettled && result.pendingCount == result.settledCount
		}
	}
	return isClean
}

// runRound repairs the blocks that current covers in the groups of results.
func (pass *pass) runRound(ctx context.Context, current round) error {
	var workers errgroup.Group
	workers.SetLimit(pageConcurrency)
	var tasks []*task
	submitTasks := func() {
		page := tasks
		tasks = nil
		workers.Go(func() error { return pass.repairPage(ctx, page, current) })
	}
	for _, group := range slices.Sorted(maps.Keys(pass.results)) {
		candidates, result := pass.clusterMap.GetCandidates(group), pass.results[group]
		for blocks, err := range pass.options.Store.ListPages(group, group, pageSize) {
			if err != nil || ctx.Err() != nil {
				return cmp.Or(workers.Wait(), err, ctx.Err())
			}
			result.listedCount += len(blocks)
			for _, info := range blocks {
				if tasks = append(tasks, newTask(info, candidates, pass.options.NodeID)); len(tasks) == pageSize {
					submitTasks()
				}
			}
		}
		result.isListed = true
	}
	submitTasks()
	return cmp.Or(workers.Wait(), ctx.Err())
}

func (pass *pass) repairPage(ctx context.Context, page []*task, current round) error {
	fragments := slices.DeleteFunc(slices.Clone(page), func(task *task) bool { return !task.IsFragment() })
	if err := pass.repairFragments(ctx, fragments, current); err != nil {
		return err
	}
	page = slices.DeleteFunc(page, (*task).IsFragment)
	pass.queryOwners(ctx, page, false)
	tasks, err := pass.removeCodedCopies(ctx,
		pass.removeGarbage(ctx, slices.DeleteFunc(slices.Clone(page), (*task).isFinished)))
	if err != nil {
		return err
	}
	pass.findFallbackCopies(ctx, tasks)
	selected := current.selectTasks(tasks)
	if pass.isSpreading {
		pass.spreadCopies(ctx, selected)
		selected = current.selectTasks(selected)
	}
	pass.queryOwners(ctx, selected, true)
	pass.addFallbackCopies(ctx, selected)
	// After an interruption the answers are incomplete, so the page does not count.
	if err := cmp.Or(pass.dropSurplus(selected), ctx.Err()); err != nil {
		return err
	}
	pass.recordPage(page, slices.DeleteFunc(tasks, (*task).isFinished))
	return nil
}

// recordPage adds a page, and those of its tasks that are unfinished, to results.
func (pass *pass) recordPage(page, unfinished []*task) {
	isDegraded, isPending := make([]bool, len(unfinished)), make([]bool, len(unfinished))
	for index, task := range unfinished {
		isDegraded[index], isPending[index] = pass.isDegraded(task), !pass.isWaitingForSpace(task)
	}
	pass.mu.Lock()
	defer pass.mu.Unlock()
	getResult := func(task *task) *groupResult { return pass.results[placement.GetGroup(task.Hash)] }
	for _, task := range page {
		getResult(task).processedCount++
	}
	for index, task := range unfinished {
		getResult(task).addUnfinished(task.isDeferred, isDegraded[index], isPending[index])
	}
}

func (result *groupResult) addUnfinished(isDeferred, isDegraded, isPending bool) {
	result.unfinishedCount++
	if isDeferred {
		result.deferredCount++
	}
	if isDegraded {
		result.degradedCount++
	}
	if isPending {
		result.pendingCount++
	}
}

// isDegraded reports whether a block is known to have too few good copies, without redundant
// ones (B1). An unreachable owner is presumed to have one until the map replaces it. While the
// map defers that, the block needs outageCopyCount copies on the other nodes.
func (pass *pass) isDegraded(task *task) bool {
	holders, requiredCount := make([]*placement.Node, 0, placement.CandidateCount), len(task.owners)
	for _, owner := range task.owners {
		if !owner.isStored && owner.IsOutDeferred {
			requiredCount = min(requiredCount, outageCopyCount)
		} else if owner.isStored || pass.isUnreachable(owner.recipient) {
			holders = append(holders, owner.Node)
		}
	}
	for _, fallback := range task.fallbacks {
		if fallback.isStored {
			holders = append(holders, fallback.Node)
		}
	}
	if task.isSurplus && !task.Corrupt {
		holders = append(holders, pass.clusterMap.GetStorageNode(pass.options.NodeID))
	}
	return pass.clusterMap.CountIndependentCopies(holders) < requiredCount
}

// removeGarbage leaves garbage to the sweep. Otherwise a node that has not
// swept yet would restore it on those that have.
func (pass *pass) removeGarbage(ctx context.Context, tasks []*task) []*task {
	garbage := pass.findGarbage(ctx, listRecords(tasks))
	return slices.DeleteFunc(tasks, func(task *task) bool { return garbage[task.Hash] })
}

func (repairer *Repairer) findGarbage(ctx context.Context, blocks []blockstore.Info) map[block.Hash]bool {
	ctx, cancel := context.WithTimeout(ctx, marksTimeout)
	defer cancel()
	garbage, err := repairer.options.FindGarbage(ctx, blocks)
	if err != nil {
		repairer.options.Logger.Debug("repairing without marks", "error", err)
	}
	return garbage
}

// queryOwners sets isStored from the owners' indexes or, with confirm, has the
// owners fetch the blocks that they lack and reread the surplus ones.
func (pass *pass) queryOwners(ctx context.Context, tasks []*task, confirm bool) {
	offers := make(offerBatch)
	for _, task := range tasks {
		// Without all owners nothing can be dropped, so rereading is of no use.
		mustReread := confirm && task.isSurplus && !slices.ContainsFunc(task.owners, func(owner replica) bool {
			return pass.isUnreachable(owner.recipient) || pass.lacksSpace(task, owner)
		})
		for index := range task.owners {
			switch owner := &task.owners[index]; {
			case pass.isSelf(owner.Node) && !confirm:
				owner.isStored = !task.Corrupt
			case confirm && pass.lacksSpace(task, *owner): // Left to addFallbackCopies.
			case !owner.isStored || mustReread:
				offers.addOffer(task, owner)
			}
		}
	}
	pass.sendOffers(ctx, offers, confirm)
}

// dropSurplus deletes the surplus copies that all owners confirmed (B4).
func (pass *pass) dropSurplus(tasks []*task) error {
	isUnconfirmed := func(owner replica) bool { return !owner.isConfirmed }
	confirmed := make(map[block.Hash]*task)
	for _, task := range tasks {
		if task.isSurplus && len(task.owners) == placement.CopyCount &&
			!slices.ContainsFunc(task.owners, isUnconfirmed) {
			confirmed[task.Hash] = task
		}
	}
	current := pass.getMap()
	maps.DeleteFunc(confirmed, func(_ block.Hash, task *task) bool { return pass.isConfirmationVoid(task, current) })
	dropped, err := pass.options.Store.Delete(slices.Collect(maps.Keys(confirmed)), func(info blockstore.Info) bool {
		return info.Stamp == confirmed[info.Hash].Stamp && pass.getMap() == current
	})
	for _, info := range dropped {
		confirmed[info.Hash].isDropped = true
	}
	pass.droppedBlocks.Add(float64(len(dropped)))
	return err
}

// isConfirmationVoid reports whether, between the map of the pass and current, the
// candidates of a block have changed, or an owner has restarted or gone down.
func (pass *pass) isConfirmationVoid(task *task, current *placement.Map) bool {
	return current.IsStale(placement.GetGroup(task.Hash), pass.clusterMap.Version()) ||
		slices.ContainsFunc(task.owners, func(owner replica) bool {
			node := current.GetStorageNode(owner.ID)
			return node.Down || !isSameProcess(node, owner.Node)
		})
}
