package raftcluster

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
)

const stallLimit = 3 * time.Second

func (s *script) requireLeaderReplaced(node *Node) {
	isReplaced := s.WaitUntil(stallLimit, func() bool { return s.FindLeader(0) != nil && s.FindLeader(0).Node != node })
	s.Requiref(isReplaced, "%s still leads after %s", node.address, stallLimit)
}

func TestLeaderWithHungDiskIsReplacedOnce(t *testing.T) {
	runScript(t, func(s *script) {
		node := s.FindLeader(0).Node
		node.hungUntil = s.Now() + time.Minute
		node.host.submitInput(node.host.core.ProbeDisk)
		s.requireLeaderReplaced(node)
		for term := s.FindLeader(0).status.Term; s.Now() < node.hungUntil-time.Second; s.Sleep(time.Second) {
			s.commit(0)
			s.Requiref(s.FindLeader(0).status.Term == term, "the node with the hung disk caused another election")
		}
	})
}

func TestLeaderThatCannotApplyIsReplaced(t *testing.T) {
	runScript(t, func(s *script) {
		node := s.FindLeader(0).Node
		node.applyLatency = 10 * time.Second
		node.host.submitInput(func() { node.host.core.Propose(0, 0, []byte("command"), waiter(func(outcome) {})) })
		s.requireLeaderReplaced(node)
		node.applyLatency = 0
	})
}

func TestLeaderStaysIfAllDisksHang(t *testing.T) {
	runScript(t, func(s *script) {
		leader := s.FindLeader(0)
		term := leader.status.Term
		for _, node := range s.nodes {
			node.hungUntil = s.Now() + 10*time.Second
		}
		s.commit(0)
		s.Requiref(leader.status.IsLeader && leader.status.Term == term, "the leader of term %d was replaced", term)
	})
}

func TestGroupIsFullWithoutAMajorityThatHasSpace(t *testing.T) {
	runScript(t, func(s *script) {
		requireFullness := func(expected core.Fullness) {
			s.Sleep(5 * time.Second)
			actual := s.FindLeader(0).status.Fullness
			s.Requiref(actual == expected, "the fullness is %d, expected %d", actual, expected)
		}
		s.nodes[1].host.core.SetFullness(core.CriticallyFull)
		requireFullness(core.NotFull)
		s.nodes[2].host.core.SetFullness(core.Full)
		requireFullness(core.Full)
		s.nodes[2].crash()
		requireFullness(core.CriticallyFull)
		s.nodes[2].start()
		requireFullness(core.NotFull)
	})
}

func TestN6TruncatedLogDoesNotVote(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseLastCommit()
		s.nodes[2].disk.truncateLog()
		s.nodes[1].start()
		s.nodes[2].start()
		s.requireNoLeader()
		s.nodes[0].start()
	})
}

func TestOneFormerMemberPreventsASecondBootstrap(t *testing.T) {
	runScript(t, func(s *script) {
		for _, formerMember := range s.nodes {
			for _, node := range s.nodes {
				node.crash()
				node.disk, node.forbidsBootstrap = newDisk(s.World, vfs.NewCrashableMem()), node == formerMember
			}
			s.Sleep(time.Second)
			clear(s.leaders)
			clear(s.commands)
			s.Start()
			s.requireNoLeader()
			formerMember.host.core.AllowBootstrap()
			s.CheckConvergence()
		}
	})
}

func TestAllNodesChangeTheirAddressesAtOnce(t *testing.T) {
	runScript(t, func(s *script) {
		s.commit(0)
		for index, node := range s.nodes {
			node.crash()
			node.address += "-renumbered"
			s.nodesByAddress[node.address], s.initialMembers[index] = node, node.address
		}
		s.Start()
	})
}

func TestCopyOfARunningNodeIsIgnored(t *testing.T) {
	runScript(t, func(s *script) {
		duplicate := s.addNode()
		duplicate.disk = newDisk(s.World, s.nodes[1].disk.cloneDurableFiles())
		duplicate.start()
		for range 20 {
			s.commit(0)
			s.Sleep(time.Second)
			s.Requiref(!duplicate.GetReplica(0).status.IsSettled, "the copy votes")
		}
		s.Requiref(s.Counters["created a replica on invitation"] == 0, "a replica was replaced")
	})
}
