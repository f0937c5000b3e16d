package shard_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func (c *cluster) restartWithLeaseDuration(leaseDuration time.Duration) {
	for index, service := range c.services {
		c.StopNode(index)
		service.Close()
	}
	c.leaseDuration = leaseDuration
	for index := range c.services {
		c.StartNode(index)
	}
}

func TestN5RestartWithShorterDurationWaitsForExpiryOfEarlierLeases(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, time.Hour)
	c.create(root, "leased", syscall.S_IFDIR)
	lookup := newLeasedLookup("leased")
	found, err := callShard(c, root, namespacepb.Lookup, lookup)
	require.NoError(t, err)
	require.True(t, grantsName(found, "leased"))

	for _, leaseDuration := range []time.Duration{10 * time.Millisecond, -1} {
		c.restartWithLeaseDuration(leaseDuration)
		_, err = callShard(c, root, namespacepb.Lookup, lookup)
		require.NoError(t, err)
		request := namespacetest.WrapOperation(namespacetest.NewRename(root, "leased", root, "renamed"))
		request.Id = &namespacepb.MutationID{Session: c.lastSession.Add(1), Sequence: 1}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err = leaderclient.Call(ctx, c.router, getGroup(root), namespacepb.Mutate, request)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded, "lease duration %s", leaseDuration)
	}
}

func TestLoggedDurationFallsAfterEarlierLeasesHaveExpired(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, time.Second)
	c.create(root, "file", syscall.S_IFREG)
	c.restartWithLeaseDuration(10 * time.Millisecond)
	require.Eventually(t, func() bool {
		return c.services[0].GetLoggedLeaseDuration(getGroup(root)) == 10*time.Millisecond
	}, time.Minute, 10*time.Millisecond)
}
