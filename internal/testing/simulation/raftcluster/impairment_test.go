package raftcluster

import (
	"slices"
	"testing"
	"time"
)

const impairmentDuration = 30 * time.Second

func (s *script) markImpaired(impaired *Node, observers ...*Node) {
	for _, node := range observers {
		node.host.setImpairedNodesAfter(0, impaired.id)
		node.host.setImpairedNodesAfter(impairmentDuration)
	}
}

func (s *script) listOtherNodes(excluded *Node) []*Node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *Node) bool { return node == excluded })
}

func (s *script) requireStableTerm() {
	term := s.FindLeader(0).status.Term
	for endTime := s.Now() + impairmentDuration - 2*stallLimit; s.Now() < endTime; s.Sleep(time.Second) {
		s.commit(0)
		s.Requiref(s.FindLeader(0).status.Term == term, "term %d has ended", term)
	}
}

func TestImpairedLeaderTransfersItsLeadershipOnce(t *testing.T) {
	runScript(t, func(s *script) {
		leader := s.FindLeader(0).Node
		s.markImpaired(leader, s.nodes...)
		s.requireLeaderReplaced(leader)
		s.requireStableTerm()
	})
}

func TestFollowersReplaceALeaderThatIsUnawareOfItsImpairment(t *testing.T) {
	runScript(t, func(s *script) {
		leader := s.FindLeader(0).Node
		s.markImpaired(leader, s.listOtherNodes(leader)...)
		s.requireLeaderReplaced(leader)
		s.requireStableTerm()
	})
}

func TestImpairedNodeLeadsIfNoOtherCan(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseLastCommit()
		s.nodes[1].start()
		s.nodes[2].start()
		s.markImpaired(s.nodes[2], s.nodes[1], s.nodes[2])
		startTime := s.Now()
		s.commit(0)
		s.Requiref(s.Now()-startTime < impairmentDuration/3, "the commit took %s", s.Now()-startTime)
		s.nodes[0].start()
	})
}
