package blockclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

func TestSlowAcknowledgementsDoNotProlongTheWaitForAHungNode(t *testing.T) {
	const latency = 2 * time.Second
	cluster := newFakeCluster(t, 5, longTimeout)
	tracker, nodes, now := cluster.client.puts, cluster.GetMap().GetCandidates(0), time.Now()
	running := &attempt{node: nodes[2], startTime: now.Add(-latency), observedAge: trialDelay, isLate: true}
	q := &quorum{
		operation: operation{requiredCount: placement.CopyCount, tracker: tracker},
		client:    cluster.client, clusterMap: cluster.GetMap(), typicalLatency: latency, lowestLatency: latency,
		succeeded: nodes[:2], inFlight: []*attempt{running},
	}
	q.hedgeLateAttempts(now)
	require.False(t, running.isHedged)
	tracker.recordHang(running.node.ID, now)
	q.hedgeLateAttempts(now.Add(recheckInterval))
	require.True(t, running.isHedged)
}

func TestCPUStarvationDoesNotDelayTheFirstTrial(t *testing.T) {
	cluster := newFakeCluster(t, placement.CopyCount, longTimeout)
	q := &quorum{
		operation: operation{requiredCount: placement.CopyCount, tracker: cluster.client.puts},
		client:    cluster.client, clusterMap: cluster.GetMap(),
	}
	q.recordResult(&attempt{
		node: q.clusterMap.GetStorageNode(1), mapVersion: q.clusterMap.Version(),
		startTime: time.Now().Add(-3 * time.Second), observedAge: probeDelay,
	})
	require.Less(t, q.getLateDelay(), minStalledDelay/2)
}
