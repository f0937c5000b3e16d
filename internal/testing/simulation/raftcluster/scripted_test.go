package raftcluster

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// indexMachine returns the index of each command.
type indexMachine struct{}

func (indexMachine) Load(pebble.Reader) error { return nil }

func (indexMachine) Apply(_ *pebble.Batch, index uint64, _ []byte) (any, error) { return index, nil }

// script is a cluster of two groups, without random faults.
type script struct {
	*Cluster
	*world.World
	lastIndexes [2]uint64
}

// runScript runs body on a settled cluster, for several seeds. The cluster must
// then converge.
func runScript(t *testing.T, body func(s *script)) { runScriptWithReplicas(t, 3, body) }

func runScriptWithReplicas(t *testing.T, replicaCount int, body func(s *script)) {
	t.Parallel()
	for seed := range uint64(5) {
		w := world.New(seed, nil)
		s := &script{World: w, Cluster: New(w, Options{
			GroupCount: 2, InitialMemberCount: replicaCount, ReplicaCount: replicaCount,
			NewStateMachine: func(*Replica) statestore.StateMachine { return indexMachine{} },
		})}
		err := w.Run(timeLimitOfScript, func() {
			s.Start()
			s.CheckConvergence()
			body(s)
			s.commit(0)
			s.CheckConvergence()
		})
		s.Close()
		require.NoError(t, err, "seed %d", seed)
	}
}

const timeLimitOfScript = 3 * time.Minute

// commit applies a new command, and checks that no earlier one was lost.
func (s *script) commit(group ids.GroupID) {
	index, err := CallLeaderUntilDone(s.Cluster, group, func(r *Replica) (any, error) {
		return r.Propose(context.Background(), fmt.Appendf(nil, "%200d", s.Random.Uint64()))
	})
	world.Check(err)
	s.Requiref(index.(uint64) > s.lastIndexes[group], "index %d follows index %d", index, s.lastIndexes[group])
	s.lastIndexes[group] = index.(uint64)
}

func (s *script) requireNoLeader() {
	s.Requiref(!s.WaitUntil(10*time.Second, func() bool { return s.FindLeader(0) != nil }), "group 0 has a leader")
}

func (s *script) disconnectNodes(a, b *Node) (unblock func()) {
	outgoing, incoming := s.Network.Block(a.address, b.address), s.Network.Block(b.address, a.address)
	return func() { outgoing(); incoming() }
}

func (s *script) runBriefly(node *Node) {
	node.start()
	s.Sleep(300 * time.Millisecond)
	node.crash()
}

func (s *script) setMembers(group ids.GroupID, version uint64, nodes ...*Node) {
	var members []core.Member
	for _, node := range nodes {
		members = append(members, core.Member{Node: node.id, Address: node.address})
	}
	leader := s.FindLeader(group)
	leader.runRequest(func(w waiter) { leader.host.core.SetMembers(group, version, members, w) })
	s.Sleep(10 * time.Second)
}

func TestCutOffLeaderRefusesReadsAndIsReplaced(t *testing.T) {
	runScript(t, func(s *script) {
		start, leader := s.Now(), s.FindLeader(0)
		for _, peer := range s.nodes {
			s.blockLink(leader.Node, peer, 10*time.Second)
			s.blockLink(peer, leader.Node, 10*time.Second)
		}
		_, err := world.Call(s.World, leader.Node, 3*time.Second, func() (uint64, error) {
			return leader.ReadIndex(context.Background())
		})
		s.Requiref(fserr.Is(err, fserr.NotLeader), "the read returned %v", err)
		s.commit(0)
		s.Requiref(s.Now()-start < 3*time.Second, "the failover took %s", s.Now()-start)
	})
}

func TestRefusedConnectionStartsElectionEarly(t *testing.T) {
	runScript(t, func(s *script) {
		s.refusesConnections = true
		leader, electionCount := s.FindLeader(0).Node, s.Counters["became the leader"]
		leader.crash()
		s.Sleep(11 * tickInterval)
		s.Requiref(s.Counters["became the leader"] > electionCount, "no election ended before the timeout")
		leader.start()
	})
}

func TestPausesAndSlowDisksStartNoElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.Sleep(5 * time.Second)
		electionCount := s.Counters["became the leader"]
		for _, node := range s.nodes {
			node.slowUntil = s.Now() + 20*time.Second
		}
		for range 10 {
			if s.DrawChance(0.5) {
				s.nodes[2].host.process.Pause(2 * time.Second)
			} else {
				for _, node := range s.nodes {
					node.host.process.Pause(2 * time.Second)
				}
			}
			s.Sleep(3 * time.Second)
			s.commit(0)
		}
		s.Requiref(s.Counters["became the leader"] == electionCount, "a leader changed")
	})
}

func TestLeaderCommitsWithoutItsOwnDisk(t *testing.T) {
	runScript(t, func(s *script) {
		leader := s.FindLeader(0).Node
		leader.host.drawLogLatency = func() time.Duration { return time.Hour }
		s.commit(0)
		s.commit(0)
		world.Check(leader.host.store.Flush())
		leader.crash()
		leader.start()
	})
}

func (s *script) readOnVoter(node *Node) error {
	_, err := callReplica(node, 0, func(r *Replica) (uint64, error) { return r.ReadIndexOnVoter(context.Background()) })
	return err
}

func TestFollowerReadSeesTheLastCommit(t *testing.T) {
	runScript(t, func(s *script) {
		for _, node := range s.nodes {
			s.commit(0)
			world.Check(s.readOnVoter(node))
			appliedIndex := node.GetReplica(0).getAppliedIndex()
			s.Requiref(appliedIndex >= s.lastIndexes[0], "%s read at index %d, expected %d",
				node.address, appliedIndex, s.lastIndexes[0])
		}
	})
}

func TestCutOffFollowerRefusesReads(t *testing.T) {
	runScript(t, func(s *script) {
		s.Sleep(5 * time.Second)
		leader, follower := s.nodes[0], s.nodes[1]
		s.blockLink(leader, follower, 3*time.Second)
		err := s.readOnVoter(follower)
		s.Requiref(fserr.Is(err, fserr.NotLeader), "the read returned %v", err)
	})
}

func TestLeaderOutlastsRoundTripsAboveTheElectionTimeout(t *testing.T) {
	runScript(t, func(s *script) {
		s.nodes[2].crash()
		s.Sleep(3 * time.Second)
		s.Network.QueueingDelay = 1200 * time.Millisecond
		s.Sleep(40 * time.Second)
		leader := s.FindLeader(0)
		s.Requiref(leader != nil, "group 0 has no leader")
		term := leader.GetStatus().Term
		s.Sleep(40 * time.Second)
		s.Requiref(leader.GetStatus().IsLeader && leader.GetStatus().Term == term, "term %d has ended", term)
		s.Network.QueueingDelay = 0
		s.nodes[2].start()
	})
}

func TestGrowingQueueWithStallsStartsNoElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.Sleep(5 * time.Second)
		electionCount := s.Counters["became the leader"]
		for s.Network.QueueingDelay < time.Second {
			s.Network.QueueingDelay += 10 * time.Millisecond
			s.Sleep(tickInterval)
		}
		// A lost segment stalls a connection for more than its round trip.
		for _, peer := range s.nodes {
			s.blockLink(s.nodes[0], peer, 3*time.Second)
		}
		s.Sleep(10 * time.Second)
		s.Network.QueueingDelay = 0
		s.Sleep(5 * time.Second)
		s.Requiref(s.Counters["became the leader"] == electionCount, "a leader changed")
	})
}

func TestLeaderThatCannotReceiveIsReplacedWithoutDelay(t *testing.T) {
	runScript(t, func(s *script) {
		s.Sleep(5 * time.Second)
		leader := s.FindLeader(0)
		for _, peer := range s.nodes {
			s.blockLink(peer, leader.Node, 10*time.Second)
		}
		isReplaced := func() bool { return s.FindLeader(0) != nil && s.FindLeader(0) != leader }
		s.Requiref(s.WaitUntil(4*time.Second, isReplaced), "group 0 has no other leader")
	})
}

// A change of a shared directory needs a term that outlasts the 8 s leases of its predecessor.
func TestRepeatedlyPausedLeaderLeavesLongTerms(t *testing.T) {
	runScript(t, func(s *script) {
		var term uint64
		var termStart, longestTerm time.Duration
		for second := range 35 {
			if second%7 == 0 {
				s.nodes[0].host.process.Pause(2 * time.Second)
			}
			s.Sleep(time.Second)
			if leader := s.FindLeader(0); leader == nil || leader.GetStatus().Term != term {
				term, termStart = s.nodes[1].GetReplica(0).GetStatus().Term, s.Now()
			}
			longestTerm = max(longestTerm, s.Now()-termStart)
		}
		s.Requiref(longestTerm >= 10*time.Second, "the longest term lasted %s, expected at least 10s", longestTerm)
	})
}
