package metaclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestBusyHintAllowsFollowersOfThatShardOnly(t *testing.T) {
	client, server := newScriptedClient(t)
	busy, other := ids.MakeInode(1, 1), ids.MakeInode(2, 1)
	getRequests := scriptReplies(server, namespacepb.GetInode,
		&namespacepb.GetInodeResponse{}, &namespacepb.GetInodeResponse{
			Hints: &namespacepb.ReadHints{IsLeaderBusy: true},
		}, &namespacepb.GetInodeResponse{})
	var allowed []bool
	for index, inode := range []ids.Inode{busy, busy, busy, other} {
		_, err := client.GetState(t.Context(), inode)
		require.NoError(t, err)
		allowed = append(allowed, getRequests()[index].Options.AllowsFollower)
	}
	require.Equal(t, []bool{false, false, true, false}, allowed)
}
