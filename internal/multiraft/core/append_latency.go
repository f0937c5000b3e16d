package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const (
	// appendLatencyDivisor is the fraction by which an estimate approaches a sample.
	appendLatencyDivisor = 16
	// An acknowledgement is overdue after 1.5 times the usual latency, and overdueMargin.
	overdueMargin = time.Millisecond
	// overduePenalty ranks a replica with an overdue acknowledgement behind those without.
	overduePenalty = time.Hour
)

// appendLatencyTable has, for this node and each of its followers, the time from an append until the
// acknowledgement that it is durable. That covers the link, the wait for a processor and the disk.
type appendLatencyTable map[ids.NodeID]appendLatency

type appendLatency struct {
	// atTick is smoothed as of the last tick. It keeps the ranks of similar nodes from changing with each sample.
	smoothed, atTick time.Duration
}

func (t appendLatencyTable) publishEstimates() {
	for id, latency := range t {
		t[id] = appendLatency{latency.smoothed, latency.smoothed}
	}
}

// sentAppends has the unacknowledged appends of one replica, in ascending order of lastIndex.
type sentAppends []sentAppend

type sentAppend struct {
	lastIndex uint64
	sendTime  time.Duration
}

func (node *Node) recordSentAppend(sent *sentAppends, lastIndex uint64) {
	if count := len(*sent); count == 0 || (*sent)[count-1].lastIndex < lastIndex && count < maxInflightMessages {
		*sent = append(*sent, sentAppend{lastIndex, node.environment.ReadMonotonicClock()})
	}
}

// recordSentMessage accepts any message that a leader sends.
func (r *replica) recordSentMessage(message *raftpb.Message) {
	if f := r.leadership.findFollower(message.GetTo()); f != nil && len(message.Entries) > 0 {
		r.node.recordSentAppend(&f.unacknowledged, message.Entries[len(message.Entries)-1].GetIndex())
	}
}

// recordAcknowledgement accepts any message that a replica receives, also from itself.
func (r *replica) recordAcknowledgement(message *raftpb.Message) {
	l := r.leadership
	if l == nil || message.GetType() != raftpb.MsgAppResp || message.GetReject() || message.GetTerm() != l.term {
		return
	}
	sent := &l.unacknowledged
	if f := l.findFollower(message.GetFrom()); f != nil {
		sent = &f.unacknowledged
	} else if message.GetFrom() != r.id {
		return
	}
	count := 0
	for count < len(*sent) && (*sent)[count].lastIndex <= message.GetIndex() {
		count++
	}
	if count == 0 {
		return
	}
	id, sample := getNodeOf(message.GetFrom()), r.node.environment.ReadMonotonicClock()-(*sent)[0].sendTime
	latency, isKnown := r.node.appendLatencies[id]
	if !isKnown {
		latency.smoothed = sample
	}
	latency.smoothed += (sample - latency.smoothed) / appendLatencyDivisor
	r.node.appendLatencies[id], *sent = latency, dropFirst(*sent, count)
}

func (node *Node) getUsualAppendLatency(replicaID uint64) time.Duration {
	return node.appendLatencies[getNodeOf(replicaID)].atTick
}

// estimateAppendLatency returns the usual latency of a replica, or more while an acknowledgement is overdue.
func (node *Node) estimateAppendLatency(replicaID uint64, sent sentAppends, now time.Duration) time.Duration {
	latency := node.getUsualAppendLatency(replicaID)
	if len(sent) > 0 && now-sent[0].sendTime > latency*3/2+overdueMargin {
		return overduePenalty + now - sent[0].sendTime
	}
	return latency
}
