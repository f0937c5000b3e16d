package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

func TestNewLeaderWaitsForUnheardVotersBeforeItReportsFullness(t *testing.T) {
	const startTick = 100
	node := &Node{tickCount: startTick, peerNodes: map[ids.NodeID]peerNode{2: {fullness: CriticallyFull}}}
	leader := &replica{
		node:          node,
		configuration: &multiraftpb.Configuration{Replicas: []*multiraftpb.Replica{{}, {}, {}}},
		leadership:    &leadership{startTick: startTick, followers: []*follower{{id: 2 << 32}, {id: 3 << 32}}},
	}
	computeFullness := func() Fullness {
		leader.updateFullness()
		return leader.getFullness()
	}
	require.Equal(t, NotFull, computeFullness(), "node 3 has not answered yet")

	node.fullness = Full
	require.Equal(t, Full, computeFullness(), "two of three disks are full")

	node.fullness, node.tickCount = NotFull, startTick+discoveryIntervalTicks
	require.Equal(t, CriticallyFull, computeFullness(), "node 3 is down")

	node.peerNodes[3] = peerNode{}
	require.Equal(t, NotFull, computeFullness(), "node 3 has space")
}
