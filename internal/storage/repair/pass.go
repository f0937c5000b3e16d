package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/block"
	"github.com/vulcan-fs/vulcan/internal/fserr"
	"github.com/vulcan-fs/vulcan/internal/placement"
	"github.com/vulcan-fs/vulcan/internal/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

const (
	pageSize        = storagepb.MaxBatchCount
	pageConcurrency = 4
	// maxConfirmBytes bounds the data that one offer makes an owner read or fetch.
	maxConfirmBytes = 32 << 20

	compareTimeout = 10 * time.Second
	confirmTimeout = 2 * time.Minute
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
	// failedOwners are not asked again in this pass.
	failedOwners map[base.NodeID]bool
	// unfinished, lackingCount and deferredCount describe the current round.
	unfinished map[placement.Group]struct{}
	// deferredCount is the number of blocks with too many copies for the round.
	lackingCount, deferredCount int
}

// task is the state of one block in one round.
type task struct {
	blockstore.Info
	owners []*placement.Node
	// isStored[i] is set if owners[i] is known to have the block and its stamp.
	isStored [placement.CopyCount]bool
	// isConfirmed[i] is set if owners[i] has also reread or just fetched its copy.
	isConfirmed [placement.CopyCount]bool
	// isSurplus is set if this node is not an owner.
	isSurplus bool
	// isDropped is set once the surplus copy is deleted.
	isDropped bool
}

func (task *task) countOwnerCopies() (count int) {
	for _, isStored := range task.isStored {
		if isStored {
			count++
		}
	}
	return count
}

func (task *task) countCopies() int {
	if task.isSurplus && !task.Corrupt {
		return task.countOwnerCopies() + 1
	}
	return task.countOwnerCopies()
}

func (task *task) isLacking() bool {
	return task.countOwnerCopies() < len(task.owners)
}

func (task *task) isFinished() bool {
	return !task.isLacking() && (!task.isSurplus || task.isDropped)
}

func newPass(repairer *Repairer, clusterMap *placement.Map) *pass {
	return &pass{Repairer: repairer, clusterMap: clusterMap, failedOwners: make(map[base.NodeID]bool)}
}

// run returns the groups that still have work. It stops when the map changes.
func (pass *pass) run(ctx context.Context, groups []placement.Group) []placement.Group {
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
	for _, maxCopyCount := range []int{1, 2, placement.CopyCount + 1} {
		pass.unfinished, pass.lackingCount, pass.deferredCount = make(map[placement.Group]struct{}), 0, 0
		if err := pass.runRound(ctx, groups, maxCopyCount); err != nil {
			if ctx.Err() == nil {
				pass.options.Logger.Warn("repair pass failed", "error", err)
			}
			return groups
		}
		pass.degradedCount.Store(int64(pass.lackingCount))
		if groups = slices.Sorted(maps.Keys(pass.unfinished)); pass.deferredCount == 0 {
			break
		}
	}
	return groups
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
		owners := pass.clusterMap.GetOwners(group)
		isSurplus := !slices.ContainsFunc(owners, pass.isSelf)
		for blocks, err := range pass.options.Store.ListPages(group, group, pageSize) {
			if err != nil || ctx.Err() != nil {
				return cmp.Or(workers.Wait(), err, ctx.Err())
			}
			for _, info := range blocks {
				if tasks = append(tasks, &task{Info: info, owners: owners, isSurplus: isSurplus}); len(tasks) == pageSize {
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
	selected := slices.DeleteFunc(slices.Clone(tasks), func(task *task) bool { return task.countCopies() > maxCopyCount })
	pass.queryOwners(ctx, selected, true)
	if err := pass.dropSurplus(selected); err != nil {
		return err
	}
	pass.mu.Lock()
	defer pass.mu.Unlock()
	pass.deferredCount += len(tasks) - len(selected)
	for _, task := range tasks {
		if !task.isFinished() {
			pass.unfinished[placement.GetGroup(task.Hash)] = struct{}{}
		}
		if task.isLacking() {
			pass.lackingCount++
		}
	}
	return nil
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

// assignment is one block and the position of one of its owners.
type assignment struct {
	*task
	ownerIndex int
}

// queryOwners sets isStored from the owners' indexes or, with confirm, has the
// owners fetch the blocks that they lack and reread the surplus ones.
func (pass *pass) queryOwners(ctx context.Context, tasks []*task, confirm bool) {
	assignments := make(map[*placement.Node][]assignment)
	for _, task := range tasks {
		// Without all owners nothing can be dropped, so rereading is of no use.
		mustReread := confirm && task.isSurplus && !slices.ContainsFunc(task.owners, pass.isUnreachable)
		for ownerIndex, owner := range task.owners {
			switch {
			case pass.isSelf(owner) && !confirm:
				task.isStored[ownerIndex] = !task.Corrupt
			case !task.isStored[ownerIndex] || mustReread:
				task.isStored[ownerIndex] = false
				assignments[owner] = append(assignments[owner], assignment{task, ownerIndex})
			}
		}
	}
	var calls sync.WaitGroup
	for owner, assigned := range assignments {
		calls.Go(func() { pass.offerAll(ctx, owner, assigned, confirm) })
	}
	calls.Wait()
}

func (pass *pass) isUnreachable(owner *placement.Node) bool {
	pass.mu.Lock()
	defer pass.mu.Unlock()
	return owner.Down || pass.failedOwners[owner.ID]
}

func (pass *pass) offerAll(ctx context.Context, owner *placement.Node, assigned []assignment, confirm bool) {
	for len(assigned) > 0 && !pass.isUnreachable(owner) {
		var count, byteCount int
		for ; count < len(assigned) && (!confirm || byteCount < maxConfirmBytes); count++ {
			byteCount += assigned[count].Length
		}
		if err := pass.offer(ctx, owner, assigned[:count], confirm); err != nil {
			if ctx.Err() == nil && !fserr.Is(err, fserr.StaleMap) {
				pass.logWarning("offering blocks failed", "owner", owner.Name, "error", err)
			}
			pass.mu.Lock()
			pass.failedOwners[owner.ID] = true
			pass.mu.Unlock()
		}
		assigned = assigned[count:]
	}
}

func (pass *pass) offer(ctx context.Context, owner *placement.Node, assigned []assignment, confirm bool) error {
	request := &storagepb.OfferRequest{
		NodeId:     uint32(owner.ID),
		SourceId:   uint32(pass.options.NodeID),
		MapVersion: uint64(pass.clusterMap.Version()),
		Confirm:    confirm,
	}
	for _, offered := range assigned {
		request.Hashes = append(request.Hashes, offered.Hash[:]...)
		request.Stamps = append(request.Stamps, uint64(offered.Stamp))
	}
	timeout := compareTimeout
	if confirm {
		timeout = confirmTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var response *storagepb.OfferResponse
	var err error
	if pass.isSelf(owner) { // The node's own copy is corrupt.
		response, err = pass.HandleOffer(ctx, request)
	} else {
		response, err = storagepb.Offer.Call(ctx, pass.options.Pool, owner.Address, request)
	}
	if err != nil {
		return err
	}
	if len(response.Stored) != len(assigned) {
		return fserr.New(fserr.Invalid, "offer of %d blocks got %d answers", len(assigned), len(response.Stored))
	}
	for position, offered := range assigned {
		offered.isStored[offered.ownerIndex] = response.Stored[position]
		offered.isConfirmed[offered.ownerIndex] = response.Stored[position] && confirm
	}
	return nil
}

// dropSurplus deletes the surplus copies that all owners confirmed (B4).
func (pass *pass) dropSurplus(tasks []*task) error {
	confirmed := make(map[block.Hash]*task)
	for _, task := range tasks {
		if task.isSurplus && !slices.Contains(task.isConfirmed[:], false) {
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
