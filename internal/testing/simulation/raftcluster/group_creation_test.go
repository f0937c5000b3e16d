package raftcluster

import (
	"testing"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
)

func TestInvitationToCreatedGroupYieldsAFirstVoter(t *testing.T) {
	runScript(t, func(s *script) {
		const group = ids.GroupID(2)
		creation := core.GroupCreation{Group: group}
		for _, node := range s.nodes {
			creation.Members = append(creation.Members, core.Member{Node: node.id, Address: node.address})
			creation.DiskIDs = append(creation.DiskIDs, node.GetDiskID())
		}
		s.AddGroup(group)
		s.nodes[0].CreateGroup(creation)
		s.nodes[1].CreateGroup(creation)
		s.Requiref(s.WaitUntil(10*time.Second, func() bool { return s.FindLeader(group) != nil }), "no first leader")
		// The third node learns of the group only from that leader, which crashes before it can promote a learner.
		leader := s.FindLeader(group).Node
		s.WaitUntil(10*time.Second, func() bool { return s.nodes[2].GetReplica(group) != nil })
		leader.crash()
		s.Requiref(s.WaitUntil(10*time.Second, func() bool { return s.FindLeader(group) != nil }), "no second leader")
		leader.start()
	})
}
