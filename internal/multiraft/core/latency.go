package core

import (
	"maps"

	"go.etcd.io/raft/v3"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// On a saturated link a round trip can outlast the election timeout, and a leader
// would then step down before its first heartbeat was answered, in every term. So
// each envelope echoes the tick that its sender has just seen from the receiver,
// and a replica's timeouts grow with the round trip to its slowest peer.

const (
	// One tick's sample at most doubles an estimate and adds maxLatencyStepTicks, so
	// that the end of a pause or a partition does not pass for a slow link.
	maxLatencyStepTicks = 4
	// latencyDecayDivisor is the fraction by which an estimate approaches a lower sample.
	latencyDecayDivisor = 16
	// Each latencyTicksPerScale of a round trip add one election timeout.
	latencyTicksPerScale = electionTicks / 3
	maxTimeoutScale      = 16
	// latencyExpiryTicks is the time without a message after which a peer's estimate is dropped.
	latencyExpiryTicks = maxTimeoutScale * electionTicks
)

// latencyTable has the round-trip time to each address that has sent recently.
type latencyTable map[string]*peerLatency

type peerLatency struct {
	// peerTick is the tick in the last envelope, which arrived at receiveTick.
	peerTick, receiveTick uint64
	roundTripTicks        uint64
}

func (t latencyTable) recordEnvelope(envelope *multiraftpb.Envelope, tickCount uint64) {
	peer := t[envelope.Address]
	if peer == nil {
		peer = new(peerLatency)
		t[envelope.Address] = peer
	}
	// The echo may be from an earlier run of this node.
	if echo := envelope.EchoTick; peer.receiveTick != tickCount && echo != 0 && echo <= tickCount {
		peer.addSample(tickCount - echo)
	}
	peer.peerTick, peer.receiveTick = envelope.Tick, tickCount
}

func (p *peerLatency) addSample(roundTripTicks uint64) {
	if roundTripTicks >= p.roundTripTicks {
		p.roundTripTicks = min(roundTripTicks, 2*p.roundTripTicks+maxLatencyStepTicks)
	} else {
		p.roundTripTicks -= 1 + (p.roundTripTicks-roundTripTicks)/latencyDecayDivisor
	}
}

// getEchoTick returns 0 unless the peer's last envelope has just arrived. An older
// echo would measure an idle or one-way link, not a slow one.
func (t latencyTable) getEchoTick(address string, tickCount uint64) uint64 {
	if peer := t[address]; peer != nil && tickCount-peer.receiveTick <= 1 {
		return peer.peerTick
	}
	return 0
}

func (t latencyTable) deleteExpired(tickCount uint64) {
	maps.DeleteFunc(t, func(_ string, peer *peerLatency) bool {
		return tickCount-peer.receiveTick > latencyExpiryTicks
	})
}

// isTimeoutTick reports whether the current tick counts toward the timeouts of
// elections and of the leadership.
func (r *replica) isTimeoutTick() bool {
	var roundTripTicks uint64
	for _, peer := range r.configuration.Replicas {
		// A candidate or a leader may need an impaired peer's answer, but no follower waits longer for it.
		isIgnored := r.node.isReplicaImpaired(peer.Id) && r.role != raft.StateCandidate && r.leadership == nil
		if latency := r.node.latencies[r.getAddress(peer.Id)]; latency != nil && !peer.IsLearner && !isIgnored {
			roundTripTicks = max(roundTripTicks, latency.roundTripTicks)
		}
	}
	return r.node.tickCount%min(1+roundTripTicks/latencyTicksPerScale, maxTimeoutScale) == 0
}
