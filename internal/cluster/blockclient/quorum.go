package blockclient

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/workerpool"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

const (
	minBackoff     = 10 * time.Millisecond
	maxBackoff     = 500 * time.Millisecond
	refreshTimeout = time.Second
	// progressCheckInterval is how often a long operation asks whether its transfers are progressing.
	progressCheckInterval = time.Second
	// refusedPassLimit is the number of consecutive passes that must be
	// refused before a call fails. One is not enough: repair can move a block
	// from a node that the pass has yet to try to one that it has tried.
	refusedPassLimit = 3
)

// operation describes a call that must succeed on requiredCount nodes.
type operation struct {
	name          string
	hash          block.Hash
	byteCount     int
	requiredCount int
	// isSinglePass makes the call fail as soon as its candidates are exhausted.
	isSinglePass bool
	// isForClone is set for a put with a clone_share_bytes, which does not wait for space.
	isForClone bool
	tracker    *nodeTracker
	// confirmedNodes are fewer than requiredCount nodes that count as successes of a write without an attempt.
	confirmedNodes []*placement.Node
	// window is nil if the operation transfers no block.
	window *transferWindow
	// isRedirected, if not nil, reports whether an attempt is following a
	// redirect. It watches its source itself, so none is hedged meanwhile.
	isRedirected func() bool
	// listNodes returns the candidates in order of preference.
	listNodes func(*placement.Map) []*placement.Node
	// call makes one attempt, and may return a bufpool buffer.
	call func(context.Context, ids.MapVersion, *placement.Node) ([]byte, error)
}

func (op *operation) isWrite() bool { return op.requiredCount > 1 }

type attempt struct {
	mapVersion ids.MapVersion
	node       *placement.Node
	startTime  time.Time
	// isPing is set if the attempt only precedes the call (late_binding.go).
	isPing bool
	isLate bool
	// recheckTime is the earliest time at which to reconsider a hedge.
	recheckTime time.Time
	// observedAge is the age without the time for which this process was starved
	// of CPU: each recheck adds recheckInterval, however late it runs.
	observedAge time.Duration
	// isHedged is set once another node may be tried instead of this one.
	isHedged bool
	// That hedge is the bypass of a ping if isBypassed, and has used Client.hedgeBudget if isCharged.
	isBypassed, isCharged bool
	progress              rpc.Progress
	// data and err are set before the attempt is sent to quorum.results.
	data []byte
	err  error
}

// quorum is the state of one operation, owned by the calling goroutine.
//
// It makes passes over the candidate list, with a backoff and a map refresh
// between them. A slow attempt is never abandoned before the operation ends: it
// stays in flight, across passes too, while further nodes are tried.
type quorum struct {
	operation
	client     *Client
	clusterMap *placement.Map
	results    chan *attempt

	// A node is in at most one of untried, inFlight and succeeded.
	untried   []*placement.Node
	inFlight  []*attempt
	succeeded []*placement.Node
	// pinged holds the nodes that have answered a ping.
	pinged []*placement.Node
	data   []byte
	// timelyStartTime is the latest start of an attempt that has succeeded without being late, or zero.
	timelyStartTime time.Time
	// typicalLatency is the median, or that of the latest success if it is higher.
	// The first success alone would make the others late whenever queues differ.
	typicalLatency time.Duration
	// typicalPingLatency is the median, or that of the first answer if it is higher.
	typicalPingLatency time.Duration
	// lowestLatency is that of the fastest success.
	lowestLatency time.Duration
	// hasTrialToken lets the operation hedge each attempt that reaches trialDelay.
	hasTrialToken bool
	// hasSlot is true while the operation counts against its window.
	hasSlot bool
	// congestedCount is the number of successful attempts that have met maxQueueingDelay.
	congestedCount int
	// hasHedgedTransfer is set by the hedge of an attempt that was progressing.
	hasHedgedTransfer bool

	// failed holds the nodes on which an attempt since recoveryTime has ended without an answer.
	failed []ids.NodeID
	// recoveryTime is when a domain with failures last answered again, or zero.
	recoveryTime time.Time
	// full holds the nodes whose latest attempt was refused for lack of space.
	full []*placement.Node
	// lostDomains holds a node of each failure domain that a write cannot reach.
	lostDomains []*placement.Node

	// candidateCount and refusalCount describe the current pass.
	candidateCount   int
	refusalCount     int
	refusedPassCount int
	passDelays       backoff.Sequence
	// nextPassTime is zero while the current pass has not exhausted its candidates.
	nextPassTime time.Time
	lastRefusal  error
	lastFailure  error
}

// runQuorum runs op and returns the data of its last success. No attempt is in
// flight when it returns.
func (c *Client) runQuorum(ctx context.Context, op operation) ([]byte, error) {
	startTime := time.Now()
	q := &quorum{
		operation:      op,
		client:         c,
		passDelays:     backoff.New(minBackoff, maxBackoff),
		results:        make(chan *attempt, op.requiredCount),
		typicalLatency: op.tracker.getMedianLatency(op.byteCount),
	}
	if err := q.enterWindow(ctx); err != nil {
		return nil, err
	}
	defer q.leaveWindow(false)
	c.hedgeBudget.recordCall()
	q.clusterMap = c.options.Maps.GetMap()
	for _, node := range op.confirmedNodes {
		if q.addsCopy(node, q.succeeded) {
			q.succeeded = append(q.succeeded, node)
		}
	}
	q.beginPass(q.clusterMap)
	ctx, cancel := context.WithCancel(ctx)
	err := q.waitForSuccess(ctx)
	cancel()
	for range q.inFlight {
		q.recordAbandonment(<-q.results)
	}
	if err == nil && op.isWrite() {
		c.locations.recordHolders(q.clusterMap, op.hash, q.succeeded)
	}
	c.metrics.callSeconds.WithLabelValues(op.name).Observe(time.Since(startTime).Seconds())
	return q.data, err
}

func (q *quorum) waitForSuccess(ctx context.Context) error {
	timeout := q.client.options.Timeout
	startTime := time.Now()
	deadline, checkTime := ctxtime.NewDeadline(timeout), startTime
	checkInterval := min(progressCheckInterval, timeout/2)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for len(q.succeeded) < q.requiredCount {
		now := time.Now()
		if now.Sub(checkTime) >= checkInterval {
			if progressTime := q.getLastProgressTime(); progressTime.After(checkTime) {
				deadline = ctxtime.NewDeadline(timeout)
				q.client.recordProgress(now.Sub(startTime))
			} else if now.Sub(progressTime) >= maxTransferPause {
				q.leaveWindow(false)
			}
			checkTime = now
		}
		if deadline.HasPassed() {
			return q.describeFailure(fserr.Unavailable, q.lastFailure)
		}
		// A result that waits for a descheduled client is not its node's delay.
		if len(q.results) == 0 {
			q.bypassLatePings(now)
			q.hedgeLateAttempts(now)
		}
		q.findLostDomains(now)
		if !q.startAttempts(ctx, now) {
			if err := q.continueAfterPass(ctx, now); err != nil {
				return err
			}
		}
		timer.Reset(min(time.Until(q.getNextEventTime(deadline.GetTime(), now)), checkInterval-time.Since(checkTime)))
		select {
		case finished := <-q.results:
			if q.recordResult(finished); rpc.IsAdmissionRefusal(finished.err) {
				deadline = ctxtime.NewDeadline(timeout) // The node is alive, and overload fails no call.
			}
		case <-timer.C:
			runtime.Gosched() // A timer bypasses the run queue in which results wait.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// beginPass lists the candidates of clusterMap that are neither in flight nor done.
func (q *quorum) beginPass(clusterMap *placement.Map) {
	q.clusterMap = clusterMap
	candidates := q.listNodes(clusterMap)
	q.candidateCount, q.refusalCount, q.nextPassTime = len(candidates), 0, time.Time{}
	q.succeeded = slices.DeleteFunc(q.succeeded, func(done *placement.Node) bool {
		return isAcknowledgementStale(done, candidates)
	})
	q.untried = slices.DeleteFunc(candidates, func(node *placement.Node) bool {
		return containsNode(q.succeeded, node) ||
			slices.ContainsFunc(q.inFlight, func(a *attempt) bool { return a.node.ID == node.ID })
	})
}

// isAcknowledgementStale reports whether acknowledger has since left candidates, or
// has restarted, possibly with an empty disk.
func isAcknowledgementStale(acknowledger *placement.Node, candidates []*placement.Node) bool {
	return !slices.ContainsFunc(candidates, func(node *placement.Node) bool {
		return node.ID == acknowledger.ID && node.RegisteredVersion == acknowledger.RegisteredVersion
	})
}

// startAttempts starts attempts until enough are expected to succeed. It
// returns false if the pass has no suitable node left.
func (q *quorum) startAttempts(ctx context.Context, now time.Time) bool {
	expected := append(make([]*placement.Node, 0, placement.CopyCount), q.succeeded...)
	addsCopy := func(node *placement.Node) bool { return q.addsCopy(node, expected) }
	expectAttempts := func(isPing bool) {
		for _, running := range q.inFlight {
			if running.isPing == isPing && !running.isHedged && !q.isInLostDomain(running.node) &&
				addsCopy(running.node) {
				expected = append(expected, running.node)
			}
		}
	}
	startAt := func(index int) {
		// A node of a lost domain is tried in case it is back, but nothing waits for it.
		if !q.isInLostDomain(q.untried[index]) {
			expected = append(expected, q.untried[index])
		}
		q.startAttempt(ctx, q.untried[index], now)
		q.untried = slices.Delete(q.untried, index, index+1)
	}
	expectAttempts(false)
	for len(expected) < q.requiredCount && len(q.untried) > 0 &&
		containsNode(q.pinged, q.untried[0]) && addsCopy(q.untried[0]) {
		startAt(0) // It has answered, so it precedes the pings in flight.
	}
	expectAttempts(true)
	for len(expected) < q.requiredCount {
		index := slices.IndexFunc(q.untried, addsCopy)
		if index < 0 {
			return false
		}
		if q.isWrite() && slices.ContainsFunc(q.inFlight, func(running *attempt) bool { return running.isHedged }) {
			// The order of untried is older than the faults that were found during the wait.
			index = max(index, slices.IndexFunc(q.untried, func(node *placement.Node) bool {
				return addsCopy(node) && !q.isKnownUnfit(node, now)
			}))
		}
		startAt(index)
	}
	q.nextPassTime = time.Time{}
	return true
}

func (q *quorum) startAttempt(ctx context.Context, node *placement.Node, now time.Time) {
	version := q.clusterMap.Version()
	started := &attempt{node: node, mapVersion: version, startTime: now, isPing: q.needsPing(node, now)}
	q.inFlight = append(q.inFlight, started)
	if started.isPing {
		q.startPing(ctx, started)
		return
	}
	q.tracker.beginAttempt(node.ID, now)
	workerpool.Go(func() {
		started.data, started.err = q.call(started.progress.Observe(ctx), version, node)
		q.tracker.endAttempt(node.ID)
		q.results <- started
	})
}

// continueAfterPass fails the operation, schedules the next pass or begins it.
func (q *quorum) continueAfterPass(ctx context.Context, now time.Time) error {
	switch {
	case q.isSinglePass:
		return q.describeFailure(fserr.Unavailable, q.lastFailure)
	case q.nextPassTime.IsZero():
		block.ReportStall(ctx)
		if len(q.inFlight) == 0 {
			q.leaveWindow(false)
		}
		delay := q.passDelays.Next()
		if q.countHedgedAttempts() > maxFailedNodeCount {
			delay = minStalledDelay // The others have just refused, and retries add to the overload.
			q.passDelays.ContinueAfter(delay)
		}
		q.nextPassTime = now.Add(delay)
		return nil
	case now.Before(q.nextPassTime):
		return nil
	}
	refreshContext, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	// Without a fresh map the next pass uses the old one, and no refusal is final.
	_, refreshErr := q.client.options.Maps.RefreshMap(refreshContext)
	if fserr.Is(refreshErr, fserr.Denied) {
		return refreshErr // The certificate is revoked, which is permanent.
	}
	clusterMap := q.client.options.Maps.GetMap()
	// A full failure domain is awaited until the map shows that nothing will free it.
	isSpaceAwaited := !q.isForClone && (!clusterMap.Record().IsFull || clusterMap.Record().IsFreeingSpace)
	isRefused := q.refusalCount > 0 && q.candidateCount-q.refusalCount < q.requiredCount ||
		!isSpaceAwaited && q.lacksSpace()
	if isRefused && refreshErr == nil && clusterMap.Version() == q.clusterMap.Version() {
		if q.refusedPassCount++; q.refusedPassCount == refusedPassLimit {
			return q.describeFailure(fserr.Classify(q.lastRefusal).Kind, q.lastRefusal)
		}
	} else {
		q.refusedPassCount = 0
	}
	q.beginPass(clusterMap)
	if now = time.Now(); !q.startAttempts(ctx, now) {
		return q.continueAfterPass(ctx, now)
	}
	return nil
}

func (q *quorum) getNextEventTime(deadline, now time.Time) time.Time {
	next := deadline
	if !q.nextPassTime.IsZero() && q.nextPassTime.Before(next) {
		next = q.nextPassTime
	}
	for _, running := range q.inFlight {
		if hedgeTime := q.getHedgeTime(running); !running.isHedged && hedgeTime.Before(next) {
			next = hedgeTime
		}
		if bypassTime := q.getBypassTime(running); running.isAwaitedPing() && bypassTime.After(now) &&
			bypassTime.Before(next) {
			next = bypassTime
		}
	}
	return next
}

func (q *quorum) recordResult(finished *attempt) {
	q.inFlight = slices.DeleteFunc(q.inFlight, func(a *attempt) bool { return a == finished })
	q.full = slices.DeleteFunc(q.full, func(node *placement.Node) bool { return node.ID == finished.node.ID })
	now := time.Now()
	if finished.err != nil {
		q.recordError(finished, now)
		return
	}
	if finished.isPing {
		q.recordPingAnswer(finished, now)
		return
	}
	q.recordQueueingDelay(finished)
	latency := q.getLatency(finished, now)
	if !finished.isLate {
		q.tracker.recordRecovery(finished.node.ID)
	}
	if now.Sub(finished.startTime) < q.getLateDelay() {
		q.client.machines.recordAnswer(finished.node, now)
		if finished.startTime.After(q.timelyStartTime) {
			q.timelyStartTime = finished.startTime
		}
	}
	q.lowestLatency = min(cmp.Or(q.lowestLatency, latency), latency)
	// A success after a stall must not extend the wait for the others beyond trialDelay.
	q.typicalLatency = max(q.tracker.recordLatency(q.byteCount, latency), q.lowestLatency,
		min(latency, trialDelay/lateFactor))
	if len(q.succeeded) == 0 {
		for _, running := range q.inFlight {
			running.isLate = running.isHedged // Compare the others with this latency.
		}
	}
	q.recordDomainRecovery(finished, now)
	// A write may be acknowledged after a pass with a newer map has begun.
	isOutdated := q.isWrite() && finished.mapVersion != q.clusterMap.Version() &&
		isAcknowledgementStale(finished.node, q.listNodes(q.clusterMap))
	if !isOutdated && q.addsCopy(finished.node, q.succeeded) {
		q.succeeded = append(q.succeeded, finished.node)
	}
	q.data = finished.data
	if len(q.succeeded) == q.requiredCount {
		q.recordHungNodes(latency, now)
		q.recordFinalTransfer(finished, now)
	}
}

// recordError classifies a failed attempt. A refusal is a definite answer that
// a retry on the same node is not expected to change.
func (q *quorum) recordError(finished *attempt, now time.Time) {
	q.client.metrics.failedAttempts.WithLabelValues(q.name).Inc()
	kind := fserr.Classify(finished.err).Kind
	switch kind {
	case fserr.NotFound, fserr.Corrupt, fserr.NoSpace, fserr.Invalid, fserr.Denied:
		q.refusalCount++
		if kind != fserr.NotFound || q.lastRefusal == nil {
			q.lastRefusal = finished.err
		}
	case fserr.StaleMap:
		q.untried = nil // The rest of the list is stale too.
		q.lastFailure = finished.err
	default:
		q.lastFailure = finished.err
	}
	if kind == fserr.NoSpace {
		q.full = append(q.full, finished.node)
	}
	if kind == fserr.Unavailable && !finished.startTime.Before(q.recoveryTime) &&
		!slices.Contains(q.failed, finished.node.ID) {
		q.failed = append(q.failed, finished.node.ID)
	}
	if kind != fserr.NotFound && kind != fserr.Corrupt && kind != fserr.StaleMap {
		q.tracker.recordFailure(finished.node.ID, finished.startTime, now)
	}
}

// lacksSpace reports whether the full nodes would prevent the write even if all others were reachable.
func (q *quorum) lacksSpace() bool {
	if len(q.full) == 0 {
		return false
	}
	candidates := q.listNodes(q.clusterMap)
	countCopies := func(nodes []*placement.Node) int {
		if q.clusterMap.DomainCount() < q.requiredCount {
			return len(nodes)
		}
		return len(selectOnePerDomain(nodes))
	}
	isFull := func(node *placement.Node) bool { return containsNode(q.full, node) }
	return countCopies(candidates) >= q.requiredCount &&
		countCopies(slices.DeleteFunc(candidates, isFull)) < q.requiredCount
}

func (q *quorum) describeFailure(kind fserr.Kind, cause error) error {
	if q.lacksSpace() {
		kind, cause = fserr.NoSpace, q.lastRefusal
	}
	return fserr.New(kind, "%s of block %s succeeded on %d of %d candidate nodes, expected %d; last error: %v",
		q.name, q.hash, len(q.succeeded), q.candidateCount, q.requiredCount, cause)
}
