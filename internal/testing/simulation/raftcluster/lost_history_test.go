package raftcluster

import (
	"testing"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

func TestN6LongerLostHistoryStopsGCAfterItsNodeStops(t *testing.T) {
	runSplitScript(t, func(s *majoritySplit) {
		for group := range s.lastIndexes {
			for range 20 {
				s.commit(ids.GroupID(group))
			}
		}
		s.createConflict(1)
		s.witness.crash()
		s.Sleep(10 * time.Second)
		s.Requiref(s.damaged[0].host.core.GetWaitStatus().LacksWitnesses, "GC may delete the witness's blocks")
		s.restartWithEmptyDisks(s.witness)
	})
}

func TestN6DeclarationDoesNotEndALaterWait(t *testing.T) {
	runSplitScript(t, func(s *majoritySplit) {
		s.commitAndCrash(1)
		startNodes(s.nodes[1:]...)
		s.commit(0)
		s.Requiref(len(s.declareLost(s.witness)) > 0, "no group waited for the witness")
		s.Sleep(5 * time.Second)
		s.restartWithEmptyDisks(s.lagging...)
		s.restartWithEmptyDisks(s.witness)
		s.Sleep(5 * time.Second)
		s.requireNoLeader()
		erased := s.damaged[0].host.core.GetWaitStatus().ErasedAddresses
		s.Requiref(len(erased) == 1+len(s.lagging), "the erased addresses are %v", erased)
		s.declareLost(s.nodes...)
	})
}

func TestN6DeclarationOfStoppedNodesCanBeRepeated(t *testing.T) {
	runSplitScript(t, func(s *majoritySplit) {
		s.commitAndCrash(1)
		s.witness.start()
		s.Sleep(5 * time.Second)
		s.declareLost(s.nodes[1:]...)
		s.restartWithEmptyDisks(s.nodes[1:]...)
		s.requireNoLeader()
		s.Requiref(len(s.declareLost(s.nodes[1:]...)) > 0, "no group waited for the empty nodes")
	})
}

// replaceStoppedNode returns a stopped node and its successor, which have only
// the peers in common. Neither is an initial member. Node 0 is stopped too.
func (s *script) replaceStoppedNode() (replaced, successor *Node, peers []*Node) {
	peers = s.nodes[1:3]
	replaced, successor = s.addNode(), s.addNode()
	startNodes(replaced, successor)
	for index, pair := range [][2]*Node{{s.nodes[0], replaced}, {replaced, successor}} {
		pair[0].crash()
		s.Sleep(5 * time.Second)
		for group := range s.lastIndexes {
			s.setMembers(ids.GroupID(group), uint64(index+1), peers[0], peers[1], pair[1])
			s.commit(ids.GroupID(group))
		}
	}
	s.Sleep(time.Second)
	return replaced, successor, peers
}

func TestN6ReplacedReplicaDoesNotContinueItsGroup(t *testing.T) {
	runScript(t, func(s *script) {
		replaced, _, lost := s.replaceStoppedNode()
		s.restartWithEmptyDisks(lost...)
		replaced.start()
		s.requireNoLeader()
		erased := replaced.host.core.GetWaitStatus().ErasedAddresses
		s.Requiref(len(erased) == 0, "the replaced node would continue without %v", erased)
		s.declareLost(lost...)
		s.nodes[0].start()
	})
}

// No replica can know of the stopped successor. Meanwhile, controlclient.DeclareLost refuses the declaration.
func TestN6ReplacedReplicaWaitsForItsStoppedSuccessor(t *testing.T) {
	runScript(t, func(s *script) {
		replaced, successor, lost := s.replaceStoppedNode()
		successor.crash()
		s.restartWithEmptyDisks(lost...)
		replaced.start()
		s.requireNoLeader()
		successor.start()
		s.requireNoLeader()
		s.declareLost(lost...)
		s.nodes[0].start()
	})
}
