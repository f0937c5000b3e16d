package blockclient

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// checkTimeout is how long a check waits for a node to show one batch of copies.
	checkTimeout = 2 * time.Second
	// After checkHedgeDelay the other candidates are asked too. They may have a copy, and otherwise can take one.
	checkHedgeDelay = 100 * time.Millisecond
	// checkRetryDelay separates the calls to a node that fails. Its return saves the remaining restorations.
	checkRetryDelay = 500 * time.Millisecond
)

// CopyRequest names the blocks whose copies ConfirmCopies confirms.
type CopyRequest struct {
	// Blocks needs only Hash and BlockLength.
	Blocks []block.Range
	// MinStamps is nil, or has the stamp of the caller's last Put or Stamp of each block. An older copy does not count,
	// because it may be garbage that its node has yet to sweep.
	MinStamps []ids.Epoch
	// Epoch is the stamp of added copies. The existing copies keep theirs.
	Epoch ids.Epoch
	// CopyCachedBlock, if not nil, returns a block in a bufpool buffer without I/O, or else nil.
	CopyCachedBlock func(block.Range) []byte
}

// CopyResult is the result of ConfirmCopies.
type CopyResult struct {
	// HasCopies has an element per block. Where it is false, the caller must Stamp the block.
	HasCopies []bool
	// CheckTime is the start of the first restoration, or else the end of the check.
	CheckTime time.Time
}

// ConfirmCopies reports for each block whether three candidates show a copy now, in as many failure domains as a put
// needs, or ten owners their fragments. It reads only their indexes. A put leaves an existing stripe to the sweep, so a
// fragment counts only if its stamp covers every Put and Stamp of this client.
//
// It replaces the copies that are lost, or whose nodes are late, as restoration.go describes. An error means that
// such a transfer has timed out, and has the kind Unavailable or NoSpace.
func (c *Client) ConfirmCopies(ctx context.Context, request CopyRequest) (CopyResult, error) {
	check := c.newCopyCheck(request.Blocks, cmp.Or(c.maxWriteEpoch.Load(), math.MaxUint64))
	check.restorer = &restorer{check: check, request: request}
	for index, stamp := range request.MinStamps {
		check.blocks[index].minStamp = stamp
	}
	check.run(ctx)
	result := CopyResult{HasCopies: make([]bool, len(check.blocks)), CheckTime: check.restorer.startTime}
	for index := range check.blocks {
		result.HasCopies[index] = check.blocks[index].isSafe
	}
	if result.CheckTime.IsZero() {
		result.CheckTime = time.Now()
	}
	return result, check.restorer.err
}

// IsStored is like ConfirmCopies, but adds no copy and counts fragments with any stamp. The caller must Stamp the
// block before its use.
func (c *Client) IsStored(ctx context.Context, hash block.Hash) bool {
	check := c.newCopyCheck([]block.Range{{Hash: hash}}, 0)
	check.run(ctx)
	return check.unsafeCount == 0
}

func (c *Client) recordWriteEpoch(epoch ids.Epoch) {
	for known := c.maxWriteEpoch.Load(); known < uint64(epoch); known = c.maxWriteEpoch.Load() {
		c.maxWriteEpoch.CompareAndSwap(known, uint64(epoch))
	}
}

// copyCheck is the state of one check, owned by the calling goroutine.
type copyCheck struct {
	client           *Client
	clusterMap       *placement.Map
	minFragmentStamp uint64
	// restorer is nil if the check adds no copies.
	restorer *restorer
	// requiresAllDomains makes copies that share a domain count once even while another domain is unreachable.
	requiresAllDomains bool

	blocks      []checkedBlock
	unsafeCount int
	queries     []*nodeQuery
	answers     chan checkAnswer
	// latencies has the duration of each call that has succeeded.
	latencies []time.Duration
}

// checkedBlock is what the nodes have shown of one block.
type checkedBlock struct {
	block.Range
	// minStamp is the lowest stamp of a copy that counts.
	minStamp ids.Epoch
	isSafe   bool
	// pending has the queries that have not answered for this block.
	pending []*nodeQuery
	// holders have shown a copy, and spares have shown none. hasFragment ignores the fragment's stamp.
	holders, spares, fragmentOwners []*placement.Node
	hasFragment                     bool
	// hasAskedAll is set once every candidate has a query.
	hasAskedAll bool
	// cancelRestoration is nil unless a restoration has started.
	cancelRestoration context.CancelFunc
	isQueued          bool
}

// nodeQuery asks one node about some of the blocks, in batches.
type nodeQuery struct {
	node *placement.Node
	// progressTime is the start of the current batch.
	progressTime time.Time
	// remainingCount is the number of blocks without an answer.
	remainingCount int
	// hasFailed is set if the node is down or hung, or if its last call has failed.
	hasFailed bool
	// isSuspect is set if the node's machine was known to be slow.
	isSuspect bool
}

// isAwaited reports whether the query lacks an answer that is expected within timeout.
func (query *nodeQuery) isAwaited(now time.Time, timeout time.Duration) bool {
	return query.remainingCount > 0 && !query.hasFailed && now.Sub(query.progressTime) < timeout
}

// checkAnswer has the replicas of the blocks with indexes, or none if the call has failed.
type checkAnswer struct {
	query    *nodeQuery
	indexes  []int
	replicas []*storagepb.Replica
	latency  time.Duration
}

func (c *Client) newCopyCheck(blocks []block.Range, minFragmentStamp uint64) *copyCheck {
	check := &copyCheck{
		client: c, clusterMap: c.options.Maps.GetMap(), minFragmentStamp: minFragmentStamp,
		blocks: make([]checkedBlock, len(blocks)), unsafeCount: len(blocks),
		answers: make(chan checkAnswer, placement.CopyCount),
	}
	for index := range blocks {
		check.blocks[index].Range = blocks[index].GetWhole()
	}
	return check
}

// run returns when all blocks are safe, or when neither an answer nor a restoration is left to wait for.
func (check *copyCheck) run(ctx context.Context) {
	defer check.restorer.waitForRestorations()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	check.askNodes(ctx, check.takeFirstNodes)
	startTime, timer := time.Now(), time.NewTimer(recheckInterval)
	defer timer.Stop()
	for hasHedged, hasTimerFired := false, false; check.unsafeCount > 0; {
		now := time.Now()
		isAwaiting := slices.ContainsFunc(check.queries, func(query *nodeQuery) bool {
			return query.isAwaited(now, checkTimeout)
		})
		if hasTimerFired || !isAwaiting && !check.restorer.isRunning() {
			hasTimerFired = false
			timer.Reset(recheckInterval)
			if !hasHedged && (!isAwaiting || now.Sub(startTime) >= checkHedgeDelay) {
				hasHedged = true
				check.askNodes(ctx, check.takeUnaskedCandidates)
				continue
			}
			check.acceptLostDomains(now)
			check.restorer.queueRestorations(ctx, now)
			if check.unsafeCount == 0 || !isAwaiting && !check.restorer.isRunning() {
				return
			}
		}
		select {
		case answer := <-check.answers:
			check.recordAnswer(answer)
		case result := <-check.restorer.getResults():
			if !check.restorer.recordResult(ctx, result) {
				return
			}
		case <-timer.C:
			hasTimerFired = true
		case <-ctx.Done():
			return
		}
	}
}

// takeFirstNodes returns the expected holders of checked, or all candidates if one of those is known to be slow.
func (check *copyCheck) takeFirstNodes(checked *checkedBlock) []*placement.Node {
	holders := slices.DeleteFunc(check.client.locations.listExpectedHolders(check.clusterMap, checked.Hash),
		func(node *placement.Node) bool { return containsNode(checked.holders, node) })
	if check.client.containsSlowNode(holders) {
		return check.takeUnaskedCandidates(checked)
	}
	return holders
}

func (c *Client) containsSlowNode(nodes []*placement.Node) bool {
	now := time.Now()
	return slices.ContainsFunc(nodes, func(node *placement.Node) bool { return c.puts.isMachineSlow(node, now) })
}

// takeUnaskedCandidates returns the further nodes that may have a new copy or a fragment of checked, which the
// caller must ask.
func (check *copyCheck) takeUnaskedCandidates(checked *checkedBlock) []*placement.Node {
	checked.hasAskedAll = true
	group := placement.GetGroup(checked.Hash)
	candidates := check.clusterMap.GetCandidates(group)
	if check.clusterMap.Record().Coding != nil {
		for _, node := range check.clusterMap.GetStripe(group) {
			if node != nil && !slices.Contains(candidates, node) {
				candidates = append(candidates, node)
			}
		}
	}
	return slices.DeleteFunc(candidates, func(node *placement.Node) bool {
		return containsNode(checked.holders, node) || containsNode(checked.spares, node) ||
			slices.ContainsFunc(checked.pending, func(query *nodeQuery) bool { return query.node.ID == node.ID })
	})
}

// askNodes starts the queries about the blocks that lack copies so far.
func (check *copyCheck) askNodes(ctx context.Context, listNodes func(*checkedBlock) []*placement.Node) {
	indexesByNode := make(map[*placement.Node][]int)
	for index := range check.blocks {
		if checked := &check.blocks[index]; !checked.isSafe {
			for _, node := range listNodes(checked) {
				indexesByNode[node] = append(indexesByNode[node], index)
			}
		}
	}
	now := time.Now()
	for node, indexes := range indexesByNode {
		query := &nodeQuery{
			node: node, progressTime: now, remainingCount: len(indexes),
			hasFailed: node.Down || check.client.puts.isHung(node.ID, now),
			isSuspect: check.client.puts.isMachineSlow(node, now),
		}
		check.queries = append(check.queries, query)
		for _, index := range indexes {
			check.blocks[index].pending = append(check.blocks[index].pending, query)
		}
		go check.runQuery(ctx, query, indexes)
	}
}

// runQuery sends the result of each call to check.answers, until the node has answered for all indexes or ctx ends.
func (check *copyCheck) runQuery(ctx context.Context, query *nodeQuery, indexes []int) {
	for len(indexes) > 0 {
		batch := indexes[:min(len(indexes), storagepb.MaxBatchCount)]
		request := &storagepb.CheckRequest{NodeId: uint32(query.node.ID)}
		for _, index := range batch {
			request.Hashes = append(request.Hashes, check.blocks[index].Hash[:]...)
		}
		startTime := time.Now()
		response, err := storagepb.Check.Call(ctx, check.client.options.Pool, query.node.Address, request)
		answer := checkAnswer{query: query, indexes: batch, latency: time.Since(startTime)}
		if err == nil && len(response.Replicas) == len(batch) {
			answer.replicas, indexes = response.Replicas, indexes[len(batch):]
		}
		select {
		case check.answers <- answer:
		case <-ctx.Done():
			return
		}
		if answer.replicas == nil && !ctxtime.Sleep(ctx, checkRetryDelay) {
			return
		}
	}
}

func (check *copyCheck) recordAnswer(answer checkAnswer) {
	query := answer.query
	if query.hasFailed = answer.replicas == nil; query.hasFailed {
		return
	}
	query.progressTime = time.Now()
	query.remainingCount -= len(answer.indexes)
	check.latencies = append(check.latencies, answer.latency)
	for position, replica := range answer.replicas {
		checked := &check.blocks[answer.indexes[position]]
		if checked.isSafe {
			continue
		}
		checked.pending = slices.DeleteFunc(checked.pending, func(other *nodeQuery) bool { return other == query })
		check.addReplica(checked, query.node, replica)
		if counted := check.selectCountedHolders(checked.holders); len(counted) == placement.CopyCount {
			check.client.locations.recordHolders(check.clusterMap, checked.Hash, counted)
			check.markSafe(checked)
		} else if placement.IsAsSafeAsCopies(checked.fragmentOwners) {
			check.markSafe(checked)
		}
	}
}

func (check *copyCheck) addReplica(checked *checkedBlock, node *placement.Node, replica *storagepb.Replica) {
	if replica.State == storagepb.ReplicaState_REPLICA_STATE_PRESENT && ids.Epoch(replica.Stamp) >= checked.minStamp {
		checked.holders = append(checked.holders, node)
	} else {
		checked.spares = append(checked.spares, node)
	}
	checked.hasFragment = checked.hasFragment || replica.FragmentMask != 0
	if replica.FragmentMask != 0 && replica.FragmentStamp >= check.minFragmentStamp {
		stripe := check.clusterMap.GetStripe(placement.GetGroup(checked.Hash))
		if index := slices.Index(stripe[:], node); index >= 0 && replica.FragmentMask&(1<<index) != 0 {
			checked.fragmentOwners = append(checked.fragmentOwners, node)
		}
	}
}

func (check *copyCheck) markSafe(checked *checkedBlock) {
	if !checked.isSafe {
		checked.isSafe = true
		check.unsafeCount--
	}
	if checked.cancelRestoration != nil {
		checked.cancelRestoration()
	}
}
