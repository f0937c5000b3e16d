package blockclient

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/workerpool"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// A payload cannot be taken back once the kernel has it. So the first attempt of a large put on a node is a ping, and
// the payload goes to the first candidates that answer. A machine with a long queue then receives no payloads, whatever
// the client knows about it, and bypassing it costs one packet (journal/hedging.md).

// minLateBoundBytes is the least payload that is worth the round trip and the packets of a ping.
const minLateBoundBytes = 64 << 10

func (q *quorum) isSmall() bool { return q.byteCount < minLateBoundBytes }

// needsPing reports whether the next attempt on node is a ping.
func (q *quorum) needsPing(node *placement.Node, now time.Time) bool {
	c := q.client
	if !q.isWrite() || q.window == nil || q.isSmall() || q.candidateCount <= q.requiredCount {
		return false
	}
	// Behind this client's own transfers, a ping would measure those.
	return !containsNode(q.pinged, node) && !c.machines.hasJustAnswered(node, now) &&
		!c.puts.hasAttempts(node.ID) && !c.gets.hasAttempts(node.ID) && !q.window.isLinkSlow()
}

func (q *quorum) startPing(ctx context.Context, started *attempt) {
	machines := q.client.machines
	if q.typicalPingLatency == 0 {
		q.typicalPingLatency = machines.getMedianLatency()
	}
	workerpool.Go(func() {
		started.err = machines.pingNode(ctx, started.node)
		q.results <- started
	})
}

// recordPingAnswer returns the node of answered to untried. It is the next candidate, unless it was so late that
// another has its payload.
func (q *quorum) recordPingAnswer(answered *attempt, now time.Time) {
	node := answered.node
	if len(q.pinged) == 0 {
		q.typicalPingLatency = max(q.typicalPingLatency, now.Sub(answered.startTime))
	}
	q.pinged = append(q.pinged, node)
	switch {
	case answered.mapVersion != q.clusterMap.Version() && isAcknowledgementStale(node, q.listNodes(q.clusterMap)):
		// The next pass lists it, if it is still a candidate.
	case answered.isHedged && !slices.ContainsFunc(q.inFlight, (*attempt).isAwaitedPing):
		q.untried = append(q.untried, node)
	default:
		q.untried = slices.Insert(q.untried, 0, node)
	}
}

func (a *attempt) isAwaitedPing() bool { return a.isPing && !a.isHedged }

// getBypassTime allows a late owner the time of one transfer, which repair would need to move its copy later.
func (q *quorum) getBypassTime(running *attempt) time.Time {
	return running.startTime.Add(getLateDelay(q.typicalPingLatency) + q.typicalLatency)
}

// bypassLatePings hedges late pings without a budget. One that it leaves is subject to the rules of hedge.go.
func (q *quorum) bypassLatePings(now time.Time) {
	for _, running := range q.inFlight {
		if running.isAwaitedPing() && !now.Before(q.getBypassTime(running)) && q.canBypass(running) {
			running.isHedged, running.isBypassed = true, true
			q.client.metrics.bypasses.Inc()
		}
	}
}

func (q *quorum) canBypass(late *attempt) bool {
	others := slices.Clone(q.succeeded)
	for _, running := range q.inFlight {
		// Until some node has answered, this client may be the slow one, and each further ping may cost a handshake.
		if running.isHedged && len(q.pinged)+len(q.succeeded) == 0 {
			return false
		}
		if running != late && !running.isHedged {
			others = append(others, running.node)
		}
	}
	return slices.ContainsFunc(q.untried, func(node *placement.Node) bool { return q.addsCopy(node, others) })
}
