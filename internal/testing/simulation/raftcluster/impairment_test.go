package raftcluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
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

func (s *script) requireSlowNodeIsSkipped(slowIndex int, isLeaderAware bool) {
	leader := s.FindLeader(0).Node
	observers := s.listOtherNodes(leader)
	slow := observers[slowIndex]
	for _, node := range s.nodes {
		node.host.process.After(0, func() {
			node.host.submitInput(func() { node.host.core.SetSlowNodes([]ids.NodeID{slow.id}) })
		})
	}
	if s.Sleep(time.Second); isLeaderAware {
		observers = s.nodes
	}
	s.markImpaired(leader, observers...)
	s.requireLeaderReplaced(leader)
	s.Requiref(s.FindLeader(0).Node != slow, "the slow node %d leads", slow.id)
}

func TestSlowNodeDoesNotSucceedAnImpairedLeader(t *testing.T) {
	for _, isLeaderAware := range []bool{true, false} {
		for slowIndex := range 2 {
			t.Run(fmt.Sprint(isLeaderAware, slowIndex), func(t *testing.T) {
				runScript(t, func(s *script) { s.requireSlowNodeIsSkipped(slowIndex, isLeaderAware) })
			})
		}
	}
}

func TestSlowLeaderYieldsBeforeTheMinimumTerm(t *testing.T) {
	runScript(t, func(s *script) {
		preferred := s.FindLeader(0).Node
		preferred.host.setImpairedNodesAfter(0, preferred.id)
		s.requireLeaderReplaced(preferred)
		preferred.host.setImpairedNodesAfter(0)
		successor := s.FindLeader(0).Node
		h := successor.host
		h.process.After(0, func() { h.submitInput(func() { h.core.SetSlowNodes([]ids.NodeID{successor.id}) }) })
		s.Sleep(5 * time.Second)
		s.Requiref(s.FindLeader(0).Node == preferred, "node %d still leads", successor.id)
	})
}
