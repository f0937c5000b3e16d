package repair

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

const (
	pageSize        = storagepb.MaxBatchCount
	pageConcurrency = 4
	// marksTimeout ends the wait for marks; without them, garbage is repaired too.
	marksTimeout = 3 * time.Second
)

// pass offers the blocks of some groups to their owners under one map.
//
// It has a round for each number of copies, so that a block with one copy is
// not kept waiting by blocks with two, nor those by rebalancing. A round
// compares the unfinished groups again rather than remember millions of blocks.
type pass struct {
	*Repairer
	clusterMap *placement.Map

	// mu guards the fields below.
	mu sync.Mutex
	// failed recipients are not asked again in this pass.
	failed map[recipient]bool
	// availableBytes has the free space that each node reported last.
	availableBytes map[ids.NodeID]uint64
	round          roundResult
}

// roundResult is the work that a round left.
type roundResult struct {
	unfinished map[placement.Group]struct{}
	// deferredCount is the number of blocks with too many copies for the round.
	deferredCount int
	degradedCount int
	// pendingCount omits the blocks that only wait for space on an owner.
	pendingCount int
}

func newPass(repairer *Repairer, clusterMap *placement.Map) *pass {
	return &pass{Repairer: repairer, clusterMap: clusterMap, failed: make(map[recipient]bool), availableBytes: make(map[ids.NodeID]uint64)}
}

// run returns the groups that still have work, and whether the node is clean. It
// stops when the map changes.
func (pass *pass) run(ctx context.Context, groups []placement.Group) (unfinished []placement.Group, isClean bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if current, mapChanged := pass.options.Maps.WatchMap(); current != pass.clusterMap {
		cancel()
	} else {
		go func() {
			defer cancel()
			select {
			case <-mapChanged:
			case <-ctx.Done():
			}
		}()
	}
	for _, maxCopyCount := range []int{1, 2, math.MaxInt} {
		pass.round = roundResult{unfinished: make(map[placement.Group]struct{})}
		if err := pass.runRound(ctx, groups, maxCopyCount); err != nil {
			if ctx.Err() == nil {
				pass.options.Logger.Warn("repair pass failed", "error", err)
			}
			return groups, false
		}
		pass.degradedCount.Store(int64(pass.round.degradedCount))
		if groups = slices.Sorted(maps.Keys(pass.round.unfinished)); pass.round.deferredCount == 0 {
			break
		}
	}
	return groups, pass.round.pendingCount == 0
}

// runRound repairs the blocks of groups that have at most maxCopyCount copies.
func (pass *pass) runRound(ctx context.Context, groups []placement.Group, maxCopyCount int) error {
	var workers errgroup.Group
	workers.SetLimit(pageConcurrency)
	var tasks []*task
	submitTasks := func() {
		page := tasks
		tasks = nil
		workers.Go(func() error { return pass.repairPage(ctx, page, maxCopyCount) })
	}
	for _, group := range groups {
		candidates := pass.clusterMap.GetCandidates(group)
		for blocks, err := range pass.options.Store.ListPages(group, group, pageSize) {
			if err != nil || ctx.Err() != nil {
				return cmp.Or(workers.Wait(), err, ctx.Err())
			}
			for _, info := range blocks {
				if tasks = append(tasks, newTask(info, candidates, pass.options.NodeID)); len(tasks) == pageSize {
					submitTasks()
				}
			}
		}
	}
	submitTasks()
	return cmp.Or(workers.Wait(), ctx.Err())
}

func (pass *pass) repairPage(ctx context.Context, tasks []*task, maxCopyCount int) error {
	pass.queryOwners(ctx, tasks, false)
	tasks = pass.removeGarbage(ctx, slices.DeleteFunc(tasks, (*task).isFinished))
	pass.findFallbackCopies(ctx, tasks)
	selected := slices.DeleteFunc(slices.Clone(tasks), func(task *task) bool { return task.countCopies() > maxCopyCount })
	pass.queryOwners(ctx, selected, true)
	pass.addFallbackCopies(ctx, selected)
	if err := pass.dropSurplus(selected); err != nil {
		return err
	}
	pass.recordPage(tasks, len(tasks)-len(selected))
	return nil
}

// recordPage adds the work that a page left to the result of the round.
func (pass *pass) recordPage(tasks []*task, deferredCount int) {
	tasks = slices.DeleteFunc(tasks, (*task).isFinished)
	var degradedCount, pendingCount int
	for _, task := range tasks {
		if pass.isDegraded(task) {
			degradedCount++
		}
		if !pass.isWaitingForSpace(task) {
			pendingCount++
		}
	}
	pass.mu.Lock()
	defer pass.mu.Unlock()
	pass.round.deferredCount += deferredCount
	pass.round.degradedCount += degradedCount
	pass.round.pendingCount += pendingCount
	for _, task := range tasks {
		pass.round.unfinished[placement.GetGroup(task.Hash)] = struct{}{}
	}
}

// isDegraded reports whether a block is known to have too few good copies. An
// unreachable owner is presumed to have one until the map replaces it.
func (pass *pass) isDegraded(task *task) bool {
	count := task.countCopies()
	for _, owner := range task.owners {
		if !owner.isStored && pass.isUnreachable(owner.recipient) {
			count++
		}
	}
	return count < len(task.owners)
}

// removeGarbage leaves garbage to the sweep. Otherwise a node that has not
// swept yet would restore it on those that have.
func (pass *pass) removeGarbage(ctx context.Context, tasks []*task) []*task {
	blocks := make([]blockstore.Info, len(tasks))
	for position, task := range tasks {
		blocks[position] = task.Info
	}
	ctx, cancel := context.WithTimeout(ctx, marksTimeout)
	defer cancel()
	garbage, err := pass.options.FindGarbage(ctx, blocks)
	if err != nil {
		pass.options.Logger.Debug("repairing without marks", "error", err)
	}
	return slices.DeleteFunc(tasks, func(task *task) bool { return garbage[task.Hash] })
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
		if task.isSurplus && len(task.owners) == placement.CopyCount && !slices.ContainsFunc(task.owners, isUnconfirmed) {
			confirmed[task.Hash] = task
		}
	}
	dropped, err := pass.options.Store.Delete(slices.Collect(maps.Keys(confirmed)), func(info blockstore.Info) bool {
		return info.Stamp == confirmed[info.Hash].Stamp && pass.getMap().Version() == pass.clusterMap.Version()
	})
	for _, info := range dropped {
		confirmed[info.Hash].isDropped = true
	}
	pass.droppedBlocks.Add(float64(len(dropped)))
	return err
}
