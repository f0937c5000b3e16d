package raftcluster

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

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

// isParticipating reports whether the node has a replica of group that votes and acknowledges.
func (n *Node) isParticipating(group ids.GroupID) bool {
	return n.host.replicas[group].status.DescribeTerm().Voter.BootId != 0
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
		node.rollBackMachine(oldFiles)
		defer s.disconnectNodes(node, s.nodes[1])()
		node.start()
		s.Sleep(3 * time.Second)
		s.Requiref(!node.isParticipating(0) && !node.isParticipating(1), "an old replica runs without witnesses")
	})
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
		node.rollBackMachine(oldFiles)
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
	node.rollBackMachine(oldFiles)
	unblockFirst()
	unblockSecond()
	unblock = s.disconnectNodes(node, reporter)
	node.start()
	s.setMembers(0, 2, s.nodes[:3]...)
	return unblock
}

// Group 0 loses the disk of node 2, and would never recover if node 1 suspended its replica too.
func TestN6LateRollbackReportSuspendsOnlyOlderReplicas(t *testing.T) {
	runScript(t, func(s *script) {
		unblock := s.createReplicaAfterRollback()
		s.nodes[1].crash()
		s.nodes[2].crash()
		s.nodes[2].disk = newDisk(s.World, vfs.NewCrashableMem())
		unblock()
		unblock = s.disconnectNodes(s.nodes[1], s.nodes[0])
		s.nodes[1].start()
		s.Sleep(3 * time.Second)
		s.Requiref(!s.nodes[1].isParticipating(1), "the old replica of group 1 runs without witnesses")
		unblock()
		s.commit(0)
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
	node.rollBackMachine(oldFiles)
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

// Node 4 first meets node 1 after a report has suspended its old replica of group 1.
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

		node.rollBackMachine(oldFiles)
		for _, index := range []int{0, 2, 3} {
			defer s.disconnectNodes(node, s.nodes[index])()
		}
		node.start()
		s.Sleep(3 * time.Second)
		s.Requiref(!node.isParticipating(1), "the old replica of group 1 runs")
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

		node.rollBackMachine(oldFiles)
		defer s.disconnectNodes(node, s.nodes[0])()
		defer s.disconnectNodes(node, s.nodes[2])()
		node.start()
		s.Sleep(3 * time.Second)
		s.Requiref(!node.isParticipating(0), "the deleted replica of group 0 runs")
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
			node.host.appendRecord = nil // A running append is lost whole: a torn log would not be intact.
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
