package shard_test

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func newLeasedLookup(name string) *namespacepb.LookupRequest {
	return &namespacepb.LookupRequest{Directory: root, Name: []byte(name), Lease: &namespacepb.LeaseRequest{Holder: 1}}
}

// grantsName reports whether response leases name as present.
func grantsName(response *namespacepb.LookupResponse, name string) bool {
	return slices.ContainsFunc(response.GetLease().GetGrants(), func(grant *namespacepb.LeaseGrant) bool {
		return string(grant.Key.Name) == name && grant.Entry != nil
	})
}

// acquireLongLease returns the expiry of a long lease on file, whose holder acknowledges no recall.
func (c *cluster) acquireLongLease(file uint64) (expiry time.Time) {
	request := &namespacepb.GetInodeRequest{Inode: file, Lease: &namespacepb.LeaseRequest{Holder: 1}}
	require.Eventually(c.t, func() bool {
		sendTime := time.Now()
		response, _ := callShard(c, file, namespacepb.GetInode, request)
		update := response.GetLease()
		expiry = sendTime.Add(time.Duration(update.GetLongDurationNs()))
		return len(update.GetGrants()) == 1 && update.Grants[0].IsLong
	}, time.Minute, 10*time.Millisecond)
	return expiry
}

// The long lease lasts 4.2 s, which exceeds the timeout of a call between shards.
func TestN5CrossShardRenameWaitsForLongLease(t *testing.T) {
	for name, stopsLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, shard.PlacementSpread, 600*time.Millisecond)
			destination := c.makeRemoteDirectory()
			expiry := c.acquireLongLease(c.create(root, "file", syscall.S_IFREG))
			if stopsLeader {
				c.StopNode(c.WaitForLeaderIndex(getGroup(root)))
			}
			_, err := c.tryMutate(namespacetest.NewRename(root, "file", destination, "moved"))
			require.NoError(t, err)
			require.Negative(t, time.Until(expiry))
		})
	}
}

func TestExtendRefusesInodesWithoutHashes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, shard.PlacementLocal, time.Second)
	request := &leasepb.ExtendRequest{Group: uint32(getGroup(root)), StaleInodes: []uint64{root}}
	_, err := callShard(c, root, leasepb.Extend, request)
	fserrtest.RequireKind(t, err, fserr.Invalid)
}

// The leader keeps its role for an election timeout after it has lost its followers.
func TestN5LeaderInMinorityExtendsNoLease(t *testing.T) {
	t.Parallel()
	c, group := startCluster(t, shard.PlacementLocal, time.Second), getGroup(root)
	request := &leasepb.ExtendRequest{Group: uint32(group), Lease: &namespacepb.LeaseRequest{Holder: 1}}
	update, err := callShard(c, root, leasepb.Extend, request)
	require.NoError(t, err)
	require.Positive(t, update.DurationNs)

	leaderIndex := c.WaitForLeaderIndex(group)
	c.StopNode((leaderIndex + 1) % nodeCount)
	c.StopNode((leaderIndex + 2) % nodeCount)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = leaderclient.Call(ctx, c.router, group, leasepb.Extend, request)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
