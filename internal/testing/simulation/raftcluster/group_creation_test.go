package raftcluster

import (
	"testing"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
)

const createdGroup = ids.GroupID(2)

// createGroup creates createdGroup for three members, and tells only nodes of it.
func (s *script) createGroup(nodes ...*Node) core.GroupCreation {
	creation := core.GroupCreation{Group: createdGroup}
	for _, node := range s.nodes {
		creation.Members = append(creation.Members, core.Member{Node: node.id, Address: node.address})
		creation.DiskIDs = append(creation.DiskIDs, node.GetDiskID())
	}
	s.AddGroup(createdGroup)
	for _, node := range nodes {
		node.CreateGroup(creation)
	}
	return creation
}

func (s *script) waitForCreatedLeader() *Node {
	isElected := s.WaitUntil(20*time.Second, func() bool { return s.FindLeader(createdGroup) != nil })
	s.Requiref(isElected, "group %d has no leader", createdGroup)
	return s.FindLeader(createdGroup).Node
}

func TestInvitationToCreatedGroupYieldsAFirstVoter(t *testing.T) {
	runScript(t, func(s *script) {
		s.createGroup(s.nodes[:2]...)
		leader := s.waitForCreatedLeader()
		// The leader crashes before it could promote a learner.
		s.WaitUntil(10*time.Second, func() bool { return s.nodes[2].GetReplica(createdGroup) != nil })
		leader.crash()
		s.waitForCreatedLeader()
		leader.start()
	})
}

func TestNodeThatMissedACreationCompletesTheMajority(t *testing.T) {
	runScript(t, func(s *script) {
		s.createGroup(s.nodes[:2]...)
		s.nodes[2].crash()
		s.waitForCreatedLeader()
		s.setMembers(createdGroup, 1, s.nodes...)
		s.nodes[0].crash()
		s.Sleep(5 * time.Second)
		s.nodes[2].start()
		s.waitForCreatedLeader()
		s.nodes[0].start()
	})
}

func TestRemovedFirstReplicaIsNotCreatedAgain(t *testing.T) {
	runScript(t, func(s *script) {
		creation, removed := s.createGroup(s.nodes...), s.nodes[2]
		s.waitForCreatedLeader()
		s.setMembers(createdGroup, 1, s.nodes[:2]...)
		for range 2 {
			s.Sleep(10 * time.Second)
			removed.crash()
			removed.start()
		}
		for _, peer := range s.nodes[:2] {
			defer s.disconnectNodes(removed, peer)()
		}
		s.Sleep(time.Second)
		removed.CreateGroup(creation)
		s.Sleep(time.Second)
		replica := removed.GetReplica(createdGroup)
		s.Requiref(replica == nil || !replica.GetStatus().HasReplica, "the removed replica has returned")
	})
}
