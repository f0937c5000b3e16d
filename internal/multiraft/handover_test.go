package multiraft_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/multiraft/multirafttest"
)

func (c *testCluster) handOverLeaderships(indexes ...int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	defer cancel()
	var handovers errgroup.Group
	for _, index := range indexes {
		handovers.Go(func() error { return c.Nodes[index].Host.HandOverLeaderships(ctx) })
	}
	require.NoError(c.t, handovers.Wait())
}

func TestHandoverTransfersALeadershipAfterItsPreparation(t *testing.T) {
	const preparationCallCount = 5
	var callCount atomic.Int32
	c := startCluster(t, multirafttest.Options{
		NodeCount: 3, GroupCount: 1,
		Configure: func(_ int, _ *multirafttest.Node, options *multiraft.Options) {
			options.StickyGroups = []ids.GroupID{0}
			options.PrepareTransfer = func(ids.GroupID) bool { return callCount.Add(1) >= preparationCallCount }
		},
	})
	for index := range c.Nodes {
		c.waitForVoter(index)
	}
	stoppingIndex := c.WaitForLeaderIndex(0)
	c.handOverLeaderships(stoppingIndex)
	require.NotEqual(t, stoppingIndex, c.WaitForLeaderIndex(0))
	require.GreaterOrEqual(t, int(callCount.Load()), preparationCallCount)
}

func TestHandoverEndsIfAllNodesStop(t *testing.T) {
	c := startCluster(t, multirafttest.Options{NodeCount: 3, GroupCount: 4})
	c.appendCommands(1, 1)
	c.handOverLeaderships(0, 1, 2)
}

func TestHandoverEndsWithoutARemainingMajority(t *testing.T) {
	c := startCluster(t, multirafttest.Options{
		NodeCount: 3, GroupCount: 1,
		Configure: func(_ int, _ *multirafttest.Node, options *multiraft.Options) {
			options.PrepareTransfer = func(ids.GroupID) bool { return false }
		},
	})
	leaderIndex := c.WaitForLeaderIndex(0)
	c.StopNode((leaderIndex + 1) % len(c.Nodes))
	c.handOverLeaderships(leaderIndex)
}
