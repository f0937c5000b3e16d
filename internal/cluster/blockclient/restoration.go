package blockclient

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// A node that does not answer a check may have lost its copy. A restoration puts only the missing copies of a block, on
// candidates that have just answered. It races the late node, whose answer cancels it. It starts only if enough
// candidates have answered much sooner, so neither a slow client nor a uniformly slow cluster causes transfers.

const (
	// A node is late after hungFactor times the median latency of the check's answers, and minRestorationDelay.
	// On a machine that is known to be slow, recheckInterval replaces that minimum.
	minRestorationDelay = 200 * time.Millisecond
	// The restorations of one check have at most maxRestoredBytes in flight. Each counts as minRestorationCost or more.
	maxRestoredBytes   = 16 * block.MaxSize
	minRestorationCost = 256 << 10
)

// restorer runs the restorations of a check, whose goroutine owns it. A nil restorer runs none.
type restorer struct {
	check   *copyCheck
	request CopyRequest
	// startTime is that of the first restoration, or zero.
	startTime time.Time
	queue     []*checkedBlock
	// runningCost is the total cost of the restorations whose results have not been received.
	runningCost int
	results     chan restorationResult
	err         error
}

type restorationResult struct {
	checked *checkedBlock
	err     error
	// hasTimedOut is set if the caller's Stamp would only wait for the same nodes again.
	hasTimedOut bool
}

func getRestorationCost(checked *checkedBlock) int {
	return max(checked.BlockLength, minRestorationCost)
}

func (r *restorer) isRunning() bool { return r != nil && r.runningCost > 0 }

func (r *restorer) getResults() <-chan restorationResult {
	if r == nil {
		return nil
	}
	return r.results
}

// queueRestorations starts or queues a restoration of each block that only late or failed nodes could still confirm.
func (r *restorer) queueRestorations(ctx context.Context, now time.Time) {
	if r == nil || len(r.check.latencies) == 0 {
		return
	}
	latencies := r.check.latencies
	slices.Sort(latencies)
	lateDelay := min(max(hungFactor*latencies[len(latencies)/2], recheckInterval), checkTimeout)
	isAwaited := func(query *nodeQuery) bool {
		return query.isAwaited(now, lateDelay) || !query.isSuspect && query.isAwaited(now, minRestorationDelay)
	}
	for index := range r.check.blocks {
		checked := &r.check.blocks[index]
		// Copies would triple the space of a coded block.
		if !checked.isSafe && !checked.isQueued && checked.hasAskedAll && !checked.hasFragment &&
			checked.hasEnoughSpares() && !slices.ContainsFunc(checked.pending, isAwaited) {
			checked.isQueued, r.queue = true, append(r.queue, checked)
		}
	}
	r.startRestorations(ctx)
}

// hasEnoughSpares reports whether copies on the nodes that have answered could make the block safe.
func (checked *checkedBlock) hasEnoughSpares() bool {
	if len(checked.holders) >= placement.CopyCount {
		return checked.hasSpareInOtherDomain()
	}
	return len(checked.holders)+len(checked.spares) >= placement.CopyCount
}

func (r *restorer) startRestorations(ctx context.Context) {
	for len(r.queue) > 0 && r.runningCost+getRestorationCost(r.queue[0]) <= maxRestoredBytes {
		checked := r.queue[0]
		if r.queue = r.queue[1:]; checked.isSafe {
			continue
		}
		if r.results == nil {
			r.startTime, r.results = time.Now(), make(chan restorationResult)
		}
		r.runningCost += getRestorationCost(checked)
		blockCtx, cancel := context.WithCancel(ctx)
		checked.cancelRestoration = cancel
		holders, spares := slices.Clone(checked.holders), slices.Clone(checked.spares)
		go func() {
			defer cancel()
			deadline := time.Now().Add(r.check.client.options.Timeout)
			err := r.restoreBlock(blockCtx, checked.Range, holders, spares)
			r.results <- restorationResult{checked, err, isTimeout(err, deadline) && blockCtx.Err() == nil}
		}()
	}
}

// recordResult starts the next restorations. It returns false after a timeout, which ends the check.
func (r *restorer) recordResult(ctx context.Context, result restorationResult) bool {
	r.runningCost -= getRestorationCost(result.checked)
	if result.err == nil {
		r.check.client.metrics.restoredBlocks.Inc()
		r.check.markSafe(result.checked)
		for _, query := range result.checked.pending {
			if !query.hasFailed && query.remainingCount > 0 {
				r.check.client.machines.recordOvertaken(query.node) // Later puts then avoid its machine.
			}
		}
	} else if !result.checked.isSafe && result.hasTimedOut {
		r.err = result.err
		return false
	}
	r.startRestorations(ctx)
	return true
}

// waitForRestorations follows the cancellation of their context.
func (r *restorer) waitForRestorations() {
	for r.isRunning() {
		r.runningCost -= getRestorationCost((<-r.results).checked)
	}
}

// restoreBlock makes a put of whole that counts the copies of holders, and prefers spares for the others.
func (r *restorer) restoreBlock(ctx context.Context, whole block.Range, holders, spares []*placement.Node) error {
	c := r.check.client
	return c.copyBuffers.runCopy(ctx, blockCopy{
		whole: whole, hasHolder: len(holders) > 0, copyCached: r.request.CopyCachedBlock,
		fetch: func(ctx context.Context, part block.Range) ([]byte, error) {
			return c.fetchFromHolders(ctx, part, holders)
		},
		put: func(data []byte) error {
			put := c.newPutOperation(whole.Hash, data, r.request.Epoch, 0)
			listCandidates := put.listNodes
			put.listNodes = func(clusterMap *placement.Map) []*placement.Node {
				return moveNodesToFront(listCandidates(clusterMap), slices.Concat(holders, spares))
			}
			put.confirmedNodes = holders
			_, err := c.runQuorum(ctx, put)
			return err
		},
	})
}

// fetchFromHolders is a Get without redirects that asks holders first, and then the late nodes.
func (c *Client) fetchFromHolders(ctx context.Context, part block.Range, holders []*placement.Node) ([]byte, error) {
	return c.runQuorum(ctx, operation{
		name:          "get",
		hash:          part.Hash,
		byteCount:     part.Length,
		requiredCount: 1,
		tracker:       c.gets,
		window:        c.downloads,
		listNodes: func(clusterMap *placement.Map) []*placement.Node {
			nodes := clusterMap.GetHolders(placement.GetGroup(part.Hash))
			moveNodesToFront(nodes, c.locations.listExpectedHolders(clusterMap, part.Hash))
			return moveNodesToFront(nodes, holders)
		},
		call: func(ctx context.Context, _ ids.MapVersion, node *placement.Node) ([]byte, error) {
			return c.fetchFromNode(ctx, node, part, getOptions{})
		},
	})
}

// moveNodesToFront reorders nodes so that those in preferred come first, and otherwise keeps their order.
func moveNodesToFront(nodes, preferred []*placement.Node) []*placement.Node {
	count := 0
	for index, node := range nodes {
		if containsNode(preferred, node) {
			copy(nodes[count+1:index+1], nodes[count:index])
			nodes[count] = node
			count++
		}
	}
	return nodes
}
