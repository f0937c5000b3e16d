package shard_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func newFollowerLookup(directory uint64, name string) *namespacepb.LookupRequest {
	return &namespacepb.LookupRequest{
		Directory: directory, Name: []byte(name), Options: &namespacepb.ReadOptions{AllowsFollower: true},
	}
}

// lookupOnNode asks one node only, and repeats the call while that has no leader.
func (c *cluster) lookupOnNode(
	ctx context.Context, index int, request *namespacepb.LookupRequest,
) (*namespacepb.LookupResponse, error) {
	for {
		response, err := namespacepb.Lookup.Call(ctx, c.Nodes[index].Endpoint.Pool, c.Nodes[index].Address, request)
		if ctx.Err() != nil || !fserr.Is(err, fserr.NotLeader) && !fserr.Is(err, fserr.Unavailable) {
			return response, err
		}
		time.Sleep(time.Millisecond)
	}
}

// A rename across shards returns while its source still has an intent, which a
// follower leaves to its leader.
func TestN2EveryReplicaSeesCompletedRenames(t *testing.T) {
	c := startCluster(t, shard.PlacementSpread, -1)
	directories := [2]uint64{root, c.makeRemoteDirectory()}
	file := c.create(root, "file", syscall.S_IFREG)
	for index := range 100 {
		source, destination, node := directories[index%2], directories[1-index%2], index%nodeCount
		_, err := c.tryMutate(namespacetest.NewRename(source, "file", destination, "file"))
		require.NoError(t, err)
		_, err = c.lookupOnNode(t.Context(), node, newFollowerLookup(source, "file"))
		require.ErrorIs(t, err, syscall.ENOENT)
		found, err := c.lookupOnNode(t.Context(), node, newFollowerLookup(destination, "file"))
		require.NoError(t, err)
		require.Equal(t, file, found.Entry.Inode)
	}
}

func TestFollowerAnswersOnlyWithMajorityAndPermission(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, -1)
	c.create(root, "file", syscall.S_IFREG)
	leaderIndex := c.WaitForLeaderIndex(getGroup(root))
	followerIndex := (leaderIndex + 1) % nodeCount
	follower, request := c.Nodes[followerIndex], newFollowerLookup(root, "file")
	_, err := c.lookupOnNode(t.Context(), followerIndex, request)
	require.NoError(t, err)
	_, err = namespacepb.Lookup.Call(t.Context(), follower.Endpoint.Pool, follower.Address, &namespacepb.LookupRequest{
		Directory: root, Name: request.Name,
	})
	fserrtest.RequireKind(t, err, fserr.NotLeader)

	c.StopNode(leaderIndex)
	c.StopNode((leaderIndex + 2) % nodeCount)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = c.lookupOnNode(ctx, followerIndex, request)
	require.Error(t, err)
	require.Error(t, ctx.Err(), "the follower gave the definite error %v", err)
}

// A read that overlaps the installation of a snapshot can get an entry from the old
// record cache and find no inode in the new keys. The test stores that state.
func TestN2FollowerLeavesEntryWithoutInodeToLeader(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, -1)
	file := c.create(root, "file", syscall.S_IFREG)
	followerIndex := (c.WaitForLeaderIndex(getGroup(root)) + 1) % nodeCount
	_, err := c.lookupOnNode(t.Context(), followerIndex, newFollowerLookup(root, "file"))
	require.NoError(t, err)

	// The file is the last row of the inode table, whose tag is 'i'.
	database, prefix := c.Nodes[followerIndex].Host.GetDB(), statestore.GetKeyPrefix(getGroup(root))
	inodes, err := database.NewIter(&pebble.IterOptions{
		LowerBound: fmt.Appendf(nil, "%si", prefix), UpperBound: fmt.Appendf(nil, "%sj", prefix),
	})
	require.NoError(t, err)
	require.True(t, inodes.Last())
	require.NoError(t, database.Delete(inodes.Key(), pebble.NoSync))
	require.NoError(t, inodes.Close())
	require.NoError(t, database.Flush())
	// The restart empties the record cache.
	c.StopNode(followerIndex)
	c.services[followerIndex].Close()
	c.StartNode(followerIndex)

	found, err := c.lookupOnNode(t.Context(), followerIndex, newFollowerLookup(root, "file"))
	require.NoError(t, err)
	require.Equal(t, file, found.State.Attributes.Inode)
}
