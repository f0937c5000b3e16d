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
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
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
	renewed, err := callShard(c, root, leasepb.Renew, &leasepb.RenewRequest{Group: uint32(getGroup(root))})
	require.NoError(t, err)
	lookup := &namespacepb.LookupRequest{Directory: root, Name: []byte("leased"), LeaseHolder: renewed.Holder}
	found, err := callShard(c, root, namespacepb.Lookup, lookup)
	require.NoError(t, err)
	require.True(t, found.EntryLeased)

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

// The shared lease lasts 4.8 s, which exceeds the timeout of a call between shards.
func TestN5CrossShardMoveWaitsForExpiryOfUnresponsiveSharedHolder(t *testing.T) {
	c := startCluster(t, shard.PlacementSpread, 600*time.Millisecond)
	destination := c.makeRemoteDirectory()
	c.create(root, "shared", syscall.S_IFDIR)
	for isShared := false; !isShared; {
		options := &namespacepb.ReadOptions{Session: c.lastSession.Add(1)}
		found, err := callShard(c, root, namespacepb.Lookup, &namespacepb.LookupRequest{
			Directory: root, Name: []byte("shared"), Options: options,
		})
		require.NoError(t, err)
		isShared = found.Hints.GetIsShared()
	}
	var expiry time.Time
	for renew := (&leasepb.RenewRequest{Group: uint32(getGroup(root)), IsShared: true}); expiry.IsZero(); {
		sendTime := time.Now()
		renewed, err := callShard(c, root, leasepb.Renew, renew)
		require.NoError(t, err)
		renew.Holder = renewed.Holder
		for _, grant := range renewed.Grants {
			// The directory's attributes may be granted a round before its entry.
			if renew.GrantSequence = grant.Sequence; string(grant.Name) == "shared" {
				expiry = sendTime.Add(time.Duration(renewed.DurationNanoseconds))
			}
		}
	}
	_, err := c.tryMutate(namespacetest.NewRename(root, "shared", destination, "moved"))
	require.NoError(t, err)
	require.Negative(t, time.Until(expiry))
}
