package raftcluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// The simulated nodes are short of CPU in half of their ticks.
func TestUnreachableFollowerDelaysCommitsByOneTick(t *testing.T) {
	runScript(t, func(s *script) {
		leader := s.FindLeader(0).Node
		s.commit(0)
		for round := range 40 {
			for range 1 + s.Random.IntN(40) {
				s.commit(0)
			}
			unblock := s.disconnectNodes(leader, s.listOtherNodes(leader)[round%2])
			startTime := s.Now()
			s.commit(0)
			s.Requiref(s.Now()-startTime < 2*tickInterval, "the commit took %s", s.Now()-startTime)
			unblock()
			s.Sleep(10 * tickInterval)
		}
	})
}

const (
	batchInterval = 3 * time.Millisecond
	batchSize     = 2
)

// runRing runs body on rings of 3 and of 5 replicas, whose nodes have measured their followers.
func runRing(t *testing.T, body func(r *ring, replicaCount int)) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		w := world.New(1, nil)
		require.NoError(t, w.Run(time.Minute, func() {
			r := newRing(w, replicaCount)
			r.runLoad(4*tickInterval, batchInterval, batchSize)
			body(r, replicaCount)
		}), "%d replicas", replicaCount)
	}
}

func TestGroupsOfOneLeaderSendToTheSameMajority(t *testing.T) {
	runRing(t, func(r *ring, replicaCount int) {
		const tickCount = 10
		r.runLoad(tickCount*tickInterval, batchInterval, batchSize)
		// Each append and each heartbeat has an answer, and the entries of a tick have a second one.
		minCount := len(r.latencies)/batchSize*2*(replicaCount/2) +
			tickCount*ringNodeCount*(2*(replicaCount-1)+replicaCount/2)
		r.Requiref(r.envelopeCount < minCount*11/10, "%d envelopes, expected about %d", r.envelopeCount, minCount)
	})
}

func TestStalledDiskDelaysCommitsByLessThanOneTick(t *testing.T) {
	runRing(t, func(r *ring, _ int) {
		for _, stalled := range r.nodes {
			r.After(r.DrawDuration(0, tickInterval), func() { stalled.syncDuration = tickInterval })
			r.runLoad(2*tickInterval, batchInterval, batchSize)
			maxLatency := r.latencies[len(r.latencies)-1]
			r.Requiref(maxLatency < tickInterval/3, "a commit took %s", maxLatency)
			stalled.syncDuration = ringSyncDuration
			r.runLoad(2*tickInterval, batchInterval, batchSize)
		}
	})
}

func TestLeadersAvoidSlowFollower(t *testing.T) {
	runRing(t, func(r *ring, _ int) {
		r.nodes[0].syncDuration = 5 * ringSyncDuration
		r.runLoad(4*tickInterval, batchInterval, batchSize)
		r.runLoad(4*tickInterval, batchInterval, batchSize)
		latency := r.latencies[len(r.latencies)*95/100]
		r.Requiref(latency < 2*ringLinkDelay+r.nodes[0].syncDuration, "5%% of the commits took %s", latency)
	})
}

func TestOverdueFollowerNeedsNoFurtherRoundTripAfterItsStall(t *testing.T) {
	runRing(t, func(r *ring, replicaCount int) {
		leader, stalled := r.nodes[0], r.nodes[1]
		for _, slow := range r.nodes[1+replicaCount/2 : replicaCount] {
			slow.syncDuration = tickInterval / 3
		}
		r.runLoad(10*tickInterval, batchInterval, batchSize)
		r.Sleep(tickInterval)
		for range 5 {
			r.latencies, stalled.stallEndTime = nil, r.Now()+4*batchInterval
			for range 4 {
				leader.submitInput(func() { leader.core.Propose(0, 0, []byte{1}, ringWaiter{r, r.Now()}) })
				r.Sleep(batchInterval)
			}
			r.Sleep(3 * ringLinkDelay)
			r.Requiref(len(r.latencies) == 4, "%d of 4 proposals are committed", len(r.latencies))
			r.Sleep(tickInterval)
		}
	})
}
