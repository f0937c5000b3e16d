package shard_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestReadThroughAFollowerDropsTentativeMtime(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, 10*time.Millisecond)
	// isMtimeKept saves a new file that had oldSize bytes, after a lookup of readName on a follower.
	isMtimeKept := func(name string, oldSize uint64, readName string) bool {
		file := c.create(root, name, syscall.S_IFREG)
		_, err := c.tryMutate(&namespacepb.Commit{Inode: file, Size: oldSize})
		require.NoError(t, err)
		leaderIndex := c.WaitForLeaderIndex(getGroup(root))
		writeTimeNs := c.Nodes[leaderIndex].Endpoint.Clock.Now()
		if readName != "" {
			_, err = c.lookupOnNode(t.Context(), (leaderIndex+1)%nodeCount, newFollowerLookup(root, readName))
			require.NoError(t, err)
		}
		response, err := c.tryMutate(&namespacepb.Commit{
			Inode: file, Size: 2, Changes: &namespacepb.AttributeChanges{MtimeNs: &writeTimeNs}, IsMtimeTentative: true,
		})
		require.NoError(t, err)
		return response.State.Attributes.MtimeNs == writeTimeNs
	}
	require.True(t, isMtimeKept("unread", 1, ""))
	require.False(t, isMtimeKept("nonempty", 1, "nonempty"))
	require.False(t, isMtimeKept("empty", 0, "empty"))
	require.True(t, isMtimeKept("new", 0, "unread"), "a new file beside reads of other files")
}
