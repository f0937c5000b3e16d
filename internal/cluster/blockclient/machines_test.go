package blockclient

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

func TestUnansweredPingRanksTheNodesOfItsMachineLast(t *testing.T) {
	client := newFakeCluster(t, placement.CopyCount, longTimeout).client
	overtaken := &placement.Node{ID: 1, Address: "127.0.0.1:1", FailureDomain: "rack1"}
	sibling := &placement.Node{ID: 2, Address: "127.0.0.1:2", FailureDomain: "rack1"}
	otherHost := &placement.Node{ID: 3, Address: "127.0.0.2:1", FailureDomain: "rack1"}
	otherDomain := &placement.Node{ID: 4, Address: "127.0.0.1:3", FailureDomain: "rack2"}
	sortNodes := func() []*placement.Node {
		return client.gets.sortByHealth([]*placement.Node{sibling, otherHost, otherDomain})
	}
	now := time.Now()
	client.machines.pings[overtaken.ID] = &ping{startTime: now.Add(time.Hour), lateTime: now}
	client.machines.recordOvertaken(overtaken)
	require.Equal(t, []*placement.Node{otherHost, otherDomain, sibling}, sortNodes())
	client.machines.recordAnswer(sibling, now)
	require.Equal(t, []*placement.Node{sibling, otherHost, otherDomain}, sortNodes())
}

func TestSlowMachineIsAvoidedInProportionToItsDelay(t *testing.T) {
	const excess = 100 * time.Millisecond
	cluster := newFakeCluster(t, placement.CopyCount, longTimeout)
	machines, node, now := cluster.client.machines, cluster.GetMap().GetStorageNode(1), time.Now()
	late := &ping{startTime: now.Add(-excess), lateTime: now.Add(-excess), done: make(chan struct{})}
	machines.pings[node.ID] = late
	machines.recordOvertaken(node)
	machines.runPing(node, late)
	require.True(t, machines.isSlow(node, now.Add(avoidanceFactor*excess)))
	require.False(t, machines.isSlow(node, time.Now().Add(maxMachineAvoidance)))

	machines.medianLatency = time.Hour // The next ping is timely on any machine.
	for range bypassesPerPing - 1 {
		machines.recordBypasses([]*placement.Node{node}, now)
	}
	require.Empty(t, machines.pings)
	machines.recordBypasses([]*placement.Node{node}, now)
	require.Eventually(t, func() bool { return !machines.isSlow(node, now) }, longTimeout, time.Millisecond)
}

func TestSmallPutReplacesThreeOwnersOnSlowMachinesWhenTheyAreLate(t *testing.T) {
	cluster := newFakeCluster(t, placement.CandidateCount, longTimeout)
	client, now := cluster.client, time.Now()
	client.hedgeBudget.tokens.SetBurst(0)
	for _, node := range cluster.nodes {
		node.pause()
	}
	data, whole := makeBlock(1, 100)
	q := &quorum{
		operation: client.newPutOperation(whole.Hash, data, 1, 0), client: client,
		results: make(chan *attempt, placement.CandidateCount),
	}
	q.beginPass(cluster.GetMap())
	candidates := slices.Clone(q.untried)
	require.True(t, q.startAttempts(t.Context(), now))
	for _, node := range candidates[:4] {
		client.machines.pings[node.ID] = &ping{startTime: now.Add(time.Hour), lateTime: now}
		client.machines.recordOvertaken(node)
	}
	now = now.Add(q.getLateDelay())
	q.hedgeLateAttempts(now)
	require.True(t, q.startAttempts(t.Context(), now))
	require.Equal(t, slices.Concat(candidates[:3], candidates[4:7]), q.listPayloadNodes())
}

// A put may have bypassed the owners, and every holder of a fragment can serve a coded block.
func TestGetPassesThreeOwnersOnSlowMachines(t *testing.T) {
	cluster := newFakeCluster(t, placement.CandidateCount, longTimeout)
	client, owners, now := cluster.client, cluster.GetMap().GetOwners(0), time.Now()
	last := &attempt{node: owners[2], startTime: now.Add(-time.Second)}
	q := &quorum{
		operation: operation{byteCount: block.MaxSize, requiredCount: 1, tracker: client.gets}, client: client,
		inFlight: []*attempt{{node: owners[0], isHedged: true}, {node: owners[1], isHedged: true}, last},
	}
	q.hedgeLateAttempts(now)
	require.False(t, last.isHedged)
	client.machines.pings[last.node.ID] = &ping{startTime: now, lateTime: now}
	client.machines.recordOvertaken(last.node)
	q.hedgeLateAttempts(now.Add(recheckInterval))
	require.True(t, last.isHedged)
}
