package raftcluster

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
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

// script is a cluster of three nodes and two groups, without random faults.
type script struct {
	*Cluster
	*world.World
	lastIndexes [2]uint64
}

// runScript runs body on a settled cluster, for several seeds. The cluster must
// then converge.
func runScript(t *testing.T, body func(s *script)) {
	t.Parallel()
	for seed := range uint64(5) {
		w := world.New(seed, nil)
		s := &script{World: w, Cluster: New(w, Options{
			GroupCount: 2, InitialMemberCount: 3,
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

// loseLastCommit leaves node 0 down with a commit that node 1 never had, and that
// node 2 acknowledged but lost. Node 2's files are those from before.
func (s *script) loseLastCommit() (oldFiles *vfs.MemFS) {
	s.nodes[1].crash()
	s.Sleep(3 * time.Second)
	oldFiles = s.nodes[2].disk.cloneDurableFiles()
	s.commit(0)
	s.nodes[0].crash()
	s.nodes[2].crash()
	return oldFiles
}

func TestN6EmptyDiskDoesNotVote(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseLastCommit()
		s.nodes[2].disk = newDisk(s.World, vfs.NewCrashableMem())
		s.nodes[1].start()
		s.nodes[2].start()
		s.requireNoLeader()
		s.nodes[0].start()
	})
}

// The leader crashes before it logs how far it has seen node 2 come. After it
// has verified the copy, only the vote floor keeps node 1 from winning.
func TestN6CopiedDiskDoesNotElectAShorterLog(t *testing.T) {
	runScript(t, func(s *script) {
		oldFiles := s.loseLastCommit()
		s.nodes[2].disk = newDisk(s.World, oldFiles)
		s.nodes[1].start()
		s.nodes[2].start()
		s.requireNoLeader()
		s.blockLink(s.nodes[0], s.nodes[1], 20*time.Second)
		s.nodes[0].start()
		s.WaitUntil(time.Second, func() bool { return s.nodes[0].host.appendRecord == nil })
		s.Sleep(3 * tickInterval)
		s.nodes[0].crash()
		s.requireNoLeader()
		s.nodes[0].start()
	})
}

func TestN6BlockLevelRollbackIsSeenByAPeer(t *testing.T) {
	runScript(t, func(s *script) {
		node := s.nodes[2]
		oldFiles := node.disk.cloneDurableFiles()
		s.commit(0)
		s.Sleep(time.Second)
		node.crash()
		node.disk.MemFS = oldFiles
		node.start()
		s.Sleep(time.Second)
		s.Requiref(s.Counters["created a replica on invitation"] == 2, "the old replicas were not replaced")
	})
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

// Only node 2 knows that the disk of node 1 went back in time. It reports that after
// node 1 has created replicas and restarted, when the groups need their votes.
func TestN6LateRollbackReportSparesNewReplicas(t *testing.T) {
	runScript(t, func(s *script) {
		node := s.nodes[1]
		node.crash()
		for s.Sleep(3 * time.Second); s.FindLeader(1).Node != s.nodes[0]; s.Sleep(3 * time.Second) {
			s.nodes[2].crash()
			s.nodes[2].start()
		}
		unblock := s.disconnectNodes(node, s.nodes[0])
		node.disk = newDisk(s.World, vfs.NewCrashableMem())
		s.runBriefly(node)
		oldFiles := node.disk.cloneDurableFiles()
		for range 50 { // Each start adds a log record.
			s.runBriefly(node)
		}
		node.disk.MemFS = oldFiles
		unblock()
		unblock = s.disconnectNodes(node, s.nodes[2])
		node.start()
		s.CheckConvergence()
		s.Sleep(time.Second)

		s.nodes[0].crash()
		node.crash()
		unblock()
		node.start()
		s.Requiref(s.WaitUntil(10*time.Second, func() bool { return s.FindLeader(0) != nil }),
			"two intact replicas elected no leader")
		s.nodes[0].start()
	})
}

// createReplicaAfterRollback rolls the disk of node 1 back, which only node 3 can tell
// and does not until unblock. Node 1 keeps its replica of group 1, and gets a new one of group 0.
func (s *script) createReplicaAfterRollback() (unblock func()) {
	node, reporter := s.nodes[1], s.addNode()
	reporter.start()
	s.setMembers(0, 1, s.nodes[0], s.nodes[2])
	s.setMembers(1, 2, s.nodes[0], node, reporter)
	node.crash()
	oldFiles := node.disk.cloneDurableFiles()
	unblockFirst, unblockSecond := s.disconnectNodes(node, s.nodes[0]), s.disconnectNodes(node, s.nodes[2])
	for range 100 { // Each start adds a log record.
		s.runBriefly(node)
	}
	node.disk.MemFS = oldFiles
	unblockFirst()
	unblockSecond()
	unblock = s.disconnectNodes(node, reporter)
	node.start()
	s.setMembers(0, 2, s.nodes[:3]...)
	return unblock
}

// Group 0 loses the disk of node 2, and would never recover if node 1 deleted its replica too.
func TestN6LateRollbackReportDeletesOnlyOlderReplicas(t *testing.T) {
	runScript(t, func(s *script) {
		unblock := s.createReplicaAfterRollback()
		creationCount := s.Counters["created a replica on invitation"]
		s.nodes[1].crash()
		s.nodes[2].crash()
		s.nodes[2].disk = newDisk(s.World, vfs.NewCrashableMem())
		unblock()
		s.nodes[1].start()
		s.commit(0)
		s.Sleep(3 * time.Second)
		s.Requiref(s.Counters["created a replica on invitation"] == creationCount+1,
			"the old replica of group 1 was not replaced")
		s.nodes[2].start()
	})
}

// checkSecondRollback has node 3 report the first rollback of node 1, which must not
// hide the second one from node 0.
func (s *script) checkSecondRollback() {
	node, unblock := s.nodes[1], s.createReplicaAfterRollback()
	s.nodes[2].crash()
	oldFiles := node.disk.cloneDurableFiles()
	for range 5 {
		s.commit(0)
	}
	s.nodes[0].crash()
	node.crash()
	node.disk.MemFS = oldFiles
	unblock()
	node.start()
	s.Sleep(3 * time.Second)
	s.runBriefly(s.nodes[0])
	s.nodes[2].start()
	s.requireNoLeader()
	s.nodes[0].start()
}

func TestN6LateRollbackReportHidesNoLaterRollback(t *testing.T) {
	runScript(t, (*script).checkSecondRollback)
}

func TestN6LateRollbackReportHidesNothingFromAnOlderRelease(t *testing.T) {
	runScript(t, func(s *script) {
		s.nodes[0].ignoresCreationIDs = true
		s.checkSecondRollback()
	})
}

// Node 4 first meets node 1 after a report has deleted its old replica of group 1.
func TestN6SecondRestoreRevivesNoReportedReplica(t *testing.T) {
	runScript(t, func(s *script) {
		node := s.nodes[1]
		s.setMembers(1, 1, s.nodes[0], s.nodes[2])
		unblock := s.createReplicaAfterRollback()
		oldFiles := node.disk.cloneDurableFiles()
		node.crash()
		unblock()
		node.start()
		s.addNode().start()
		s.Sleep(5 * time.Second)
		s.setMembers(0, 3, s.nodes[4], node, s.nodes[0])
		s.Sleep(10 * time.Second)
		s.Requiref(s.FindLeader(0).Node == s.nodes[4], "node 4 does not lead group 0, so node 1 would send it nothing")
		node.crash()

		node.disk.MemFS = oldFiles
		for _, index := range []int{0, 2, 3} {
			defer s.disconnectNodes(node, s.nodes[index])()
		}
		node.start()
		s.Sleep(3 * time.Second)
		s.Requiref(!node.host.replicas[1].status.HasReplica, "the deleted replica of group 1 was kept")
	})
}

// Node 3 first meets node 1 after its replica of group 0 was deleted. That
// replica is nevertheless older than the rollback.
func TestN6RollbackRevivesNoDeletedReplica(t *testing.T) {
	runScript(t, func(s *script) {
		node := s.nodes[1]
		s.setMembers(0, 1, s.nodes[0], s.nodes[2])
		node.crash()
		node.start()
		s.setMembers(0, 2, s.nodes[:3]...)
		oldFiles := node.disk.cloneDurableFiles()
		s.setMembers(0, 3, s.nodes[0], s.nodes[2])
		node.crash()
		node.start()
		s.addNode().start()
		s.Sleep(3 * time.Second)
		s.setMembers(1, 1, s.nodes[3], node, s.nodes[0])
		s.Sleep(10 * time.Second)
		s.Requiref(s.FindLeader(1).Node == s.nodes[3], "node 3 does not lead group 1, so node 1 would send it nothing")
		node.crash()

		node.disk.MemFS = oldFiles
		defer s.disconnectNodes(node, s.nodes[0])()
		defer s.disconnectNodes(node, s.nodes[2])()
		node.start()
		s.Sleep(3 * time.Second)
		s.Requiref(!node.host.replicas[0].status.HasReplica, "the deleted replica of group 0 was kept")
	})
}

func TestN6EmptiedInitialMemberRejoinsWithoutTheOtherInitialMembers(t *testing.T) {
	runScript(t, func(s *script) {
		s.addNode().start()
		s.addNode().start()
		s.setMembers(0, 1, s.nodes[2:]...)
		for _, initialMember := range s.nodes[:3] {
			initialMember.crash()
		}
		s.nodes[2].disk = newDisk(s.World, vfs.NewCrashableMem())
		s.nodes[2].start()
		s.Requiref(s.WaitUntil(10*time.Second, func() bool { return s.findSettledReplicas(0) != nil }),
			"node 2 did not rejoin group 0")
		s.nodes[0].start()
		s.nodes[1].start()
	})
}

func TestN6IntactMajorityRestartsUnaided(t *testing.T) {
	runScript(t, func(s *script) {
		s.commit(0)
		for _, node := range s.nodes {
			node.crash()
		}
		s.nodes[1].start()
		s.nodes[2].start()
		s.commit(0)
		s.nodes[0].start()
		s.Sleep(time.Second)
		s.Requiref(s.Counters["created a replica on invitation"] == 0, "an intact replica was replaced")
	})
}

// A replica is unresponsive while it replays its log, so the leader invites its node.
// Its log may be one of a majority, which accepting the invitation would delete.
func TestN6IntactReplicaOutlastsASlowReplay(t *testing.T) {
	runScript(t, func(s *script) {
		node := s.nodes[2]
		// The replay starts after a configuration that the database has.
		world.Check(node.host.store.Flush())
		for range 3 {
			s.commit(0)
		}
		s.Sleep(time.Second)
		node.crash()
		node.applyLatency = 10 * time.Second
		node.start()
		s.Sleep(8 * time.Second)
		s.Requiref(s.Counters["created a replica on invitation"] == 0, "an intact replica was replaced")
		s.Requiref(!node.GetReplica(0).GetStatus().IsSettled, "a replica that cannot vote reports that it is settled")
		node.applyLatency = 0
		s.Sleep(15 * time.Second)
	})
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
