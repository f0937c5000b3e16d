package coding

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

const (
	listPageSize = 1024
	// conversionBatchCount is the number of blocks that are converted under one map.
	conversionBatchCount = 64
	// A scan that leaves work is repeated after a delay between these.
	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = time.Minute
)

// ObserveSweep must follow each sweep. Its cycle may have made blocks cold.
func (coder *Coder) ObserveSweep() { watch.Notify(coder.conversionDue) }

// Run converts and counts until ctx ends.
func (coder *Coder) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { coder.runCounts(ctx) })
	retryDelays := backoff.New(minRetryDelay, maxRetryDelay)
	for ctx.Err() == nil {
		repairVersion := coder.getMap().RepairVersion()
		unchanged, cancel := CancelOnMap(ctx, coder.options.Maps,
			func(current *placement.Map) bool { return current.RepairVersion() != repairVersion })
		var retry <-chan time.Time
		if coder.ConvertStore(ctx) {
			retryDelays.Reset()
		} else {
			retry = time.After(retryDelays.Next())
		}
		select {
		case <-retry:
		case <-coder.conversionDue:
		case <-unchanged.Done():
			retryDelays.Reset()
			ctxtime.Sleep(ctx, minRetryDelay)
		}
		cancel()
	}
}

// ConvertStore replaces the node's cold copies with stripes, or while coding is disabled its fragments with
// copies. It reports whether it has left no work.
func (coder *Coder) ConvertStore(ctx context.Context) (isFinished bool) {
	if coder.getMap().Record().Coding == nil {
		return true
	}
	isFinished = true
	var batch []blockstore.Info
	convertBatch := func() {
		pass := coder.NewPass(coder.getMap())
		tasks := pass.newTasks(batch)
		err := cmp.Or(pass.encodeCopies(ctx, tasks), pass.decodeFragments(ctx, tasks))
		if err != nil {
			coder.logWarning("dropping converted blocks failed", "error", err)
		}
		batch, isFinished = nil, isFinished && len(selectTasks(tasks, func(t *task) bool { return !t.isDropped })) == 0
	}
	for page, err := range coder.options.Store.ListPages(0, placement.GroupCount-1, listPageSize) {
		if err != nil || ctx.Err() != nil {
			return false
		}
		isEnabled, cycle := coder.getMap().Record().Coding.GetIsEnabled(), coder.options.GetCycle()
		for _, info := range page {
			if isEnabled && isColdCopy(info, cycle) || !isEnabled && info.IsFragment() {
				if batch = append(batch, info); len(batch) == conversionBatchCount {
					convertBatch()
				}
			}
		}
	}
	convertBatch()
	return isFinished
}

// selectReplaceableCopies returns the tasks that a complete stripe may replace.
func (pass *Pass) selectReplaceableCopies(tasks []*task) []*task {
	if !pass.isEnabled() || pass.clusterMap.CountPlacedNodes() < placement.MinCodingNodeCount {
		return nil
	}
	cycle := pass.options.GetCycle()
	return selectTasks(tasks, func(t *task) bool {
		return isColdCopy(t.Info, cycle) && t.stripe.IsDomainSafe() && areAllOwners(t.fragmentOwners, pass.isReachable)
	})
}

// encodeCopies begins no stripe that it cannot complete.
func (pass *Pass) encodeCopies(ctx context.Context, tasks []*task) error {
	tasks = pass.selectReplaceableCopies(tasks)
	pass.offerFragments(ctx, tasks, actionQuery, nil)
	isReachable := func(t *task) bool { return areAllOwners(t.fragmentOwners, pass.isReachable) }
	lacksBatchSpace := func(target owner) bool { return pass.lacksSpace(target, len(tasks)*maxFragmentBytes) }
	var ample, scarce []*task
	for _, t := range selectTasks(tasks, isReachable) {
		if slices.ContainsFunc(t.fragmentOwners, lacksBatchSpace) {
			scarce = append(scarce, t)
		} else {
			ample = append(ample, t)
		}
	}
	err := pass.replaceCopies(ctx, ample)
	// Incomplete stripes would use up the last space, so these are converted one at a time.
	pass.offerCopies(ctx, scarce, false)
	for _, t := range scarce {
		if err == nil && isReachable(t) && pass.canConvertIntoReserve(t) {
			err = pass.replaceCopies(ctx, []*task{t})
		}
	}
	return err
}

// replaceCopies drops each copy whose fragments all owners have just reread or built (B5).
func (pass *Pass) replaceCopies(ctx context.Context, tasks []*task) error {
	pass.offerFragments(ctx, tasks, actionConfirm, nil)
	confirmed := selectTasks(tasks, func(t *task) bool { return areAllOwners(t.fragmentOwners, isConfirmed) })
	return pass.dropRecords(confirmed, getFragmentOwners)
}

// DropCodedCopies drops those of copies that are cold and have a complete stripe, and returns their hashes.
// Otherwise repair would restore the copies that other owners have dropped.
func (pass *Pass) DropCodedCopies(ctx context.Context, copies []blockstore.Info) (map[block.Hash]bool, error) {
	cycle := pass.options.GetCycle()
	cold := slices.DeleteFunc(slices.Clone(copies), func(info blockstore.Info) bool { return !isColdCopy(info, cycle) })
	tasks := pass.selectReplaceableCopies(pass.newTasks(cold))
	pass.offerFragments(ctx, tasks, actionQuery, nil)
	err := pass.replaceCopies(ctx, selectTasks(tasks, (*task).isStripeComplete))
	isDropped := make(map[block.Hash]bool)
	for _, t := range tasks {
		isDropped[t.Hash] = t.isDropped
	}
	return isDropped, err
}

// decodeFragments begins no copy of a block unless all its owners have the space.
func (pass *Pass) decodeFragments(ctx context.Context, tasks []*task) error {
	tasks = selectTasks(tasks, func(t *task) bool { return pass.isDisabled() && t.IsFragment() })
	pass.offerCopies(ctx, tasks, false)
	canStoreCopy := func(target owner) bool {
		capacityBytes := pass.clusterMap.Record().StorageNodes[target.ID-1].CapacityBytes
		return pass.isReachable(target) && !pass.lacksSpace(target, storagepb.GetDecodingBytes(capacityBytes))
	}
	return pass.replaceFragments(ctx,
		selectTasks(tasks, func(t *task) bool { return areAllOwners(t.copyOwners, canStoreCopy) }))
}

// replaceFragments drops, if coding is disabled, each fragment whose copies all owners have just reread or fetched.
func (pass *Pass) replaceFragments(ctx context.Context, tasks []*task) error {
	if !pass.isDisabled() {
		return nil
	}
	pass.offerCopies(ctx, tasks, true)
	return pass.dropRecords(selectTasks(tasks, func(t *task) bool {
		return t.hasAllCopies() && areAllOwners(t.copyOwners, isConfirmed)
	}), getCopyOwners)
}
