package shard_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestN2ReadThatOutlastsItsReplicaFails(t *testing.T) {
	c := startCluster(t, shard.PlacementLocal, 0)
	c.create(root, "file", syscall.S_IFREG)
	leaderIndex := c.WaitForLeaderIndex(getGroup(root))
	group := c.Nodes[leaderIndex].Host.GetGroup(getGroup(root))
	var others []multiraft.Member
	for index, node := range c.Nodes {
		if index != leaderIndex {
			others = append(others, multiraft.Member{Node: ids.NodeID(index + 1), Address: node.Address})
		}
	}
	removeReplica := func() {
		require.NoError(t, group.SetMembers(t.Context(), 2, others))
		require.Eventually(t, func() bool {
			_, err := namespace.NewMachine(group.GetID()).NewReader(group.GetDB()).ReadInode(ids.RootInode)
			return errors.Is(err, syscall.ESTALE)
		}, time.Minute, 10*time.Millisecond)
	}
	err := c.services[leaderIndex].LookupAfterDelay(t.Context(),
		&namespacepb.LookupRequest{Directory: root, Name: []byte("file")}, removeReplica)
	fserrtest.RequireKind(t, err, fserr.Unavailable)
}
