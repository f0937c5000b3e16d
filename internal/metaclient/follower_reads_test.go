package metaclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
)

func TestBusyHintAllowsFollowersOfThatShardOnly(t *testing.T) {
	client, server := newScriptedClient(t)
	busy, other := base.MakeInode(1, 1), base.MakeInode(2, 1)
	getRequests := scriptReplies(server, namespacepb.GetInode,
		&namespacepb.GetInodeResponse{}, &namespacepb.GetInodeResponse{Hints: &namespacepb.ReadHints{IsLeaderBusy: true}}, &namespacepb.GetInodeResponse{})
	var allowed []bool
	for index, inode := range []base.Inode{busy, busy, busy, other} {
		_, err := client.GetState(t.Context(), inode)
		require.NoError(t, err)
		allowed = append(allowed, getRequests()[index].Options.AllowsFollower)
	}
	require.Equal(t, []bool{false, false, true, false}, allowed)
}
