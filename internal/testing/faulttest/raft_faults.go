package faulttest

import (
	"errors"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

// metadataSplit divides the replicas of a group: damaged is a majority with witness, and also with lagging.
type metadataSplit struct {
	witness, damaged, lagging []testbed.Node
}

// getMinoritySize returns how many replicas a group may lose. It has five with five initial members or more.
func getMinoritySize(metaCount int) int {
	if metaCount >= 5 {
		return 2
	}
	return 1
}

func (s *session) chooseMetadataSplit() metadataSplit {
	minorityCount := getMinoritySize(len(s.Meta))
	nodes := s.chooseNodes(s.Meta, 1+2*minorityCount)
	return metadataSplit{nodes[:1], nodes[1 : 1+minorityCount], nodes[1+minorityCount:]}
}

func (s *session) startNodes(nodes []testbed.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, s.StartNode(node))
	}
	return err
}

// restartWithoutCommits lets the witness and the damaged nodes commit alone, and kills them. It starts only
// the latter again, after damageDisks has removed those commits. They and the lagging nodes are a
// majority that lacks the commits, and must not elect a leader (N6).
func (s *session) restartWithoutCommits(split metadataSplit, damageDisks func(metadataSplit) error) error {
	return runSteps(
		func() error { return s.WaitUntilSucceeds(s.ctx, "status") },
		func() error { return s.Partition(split.lagging) },
		func() error { return testbed.Sleep(s.ctx, 4*time.Second) },
		func() error { return s.Kill(slices.Concat(split.damaged, split.witness)) },
		func() error { return damageDisks(split) },
		s.Heal,
		func() error { return s.startNodes(split.damaged) },
		func() error { return testbed.Sleep(s.ctx, 4*time.Second) },
	)
}

// restartFromCopies is restartWithoutCommits, with copies of the disks for restoreDisks.
func (s *session) restartFromCopies(restoreDisks func(metadataSplit) error) error {
	split := s.chooseMetadataSplit()
	return runSteps(
		func() error { return s.Kill(split.damaged) },
		func() error { return s.CopyDisks(split.damaged) },
		func() error { return s.StartStoppedNodes(s.ctx) },
		func() error { return s.restartWithoutCommits(split, restoreDisks) },
	)
}

// formStaleMajority uses old or empty disks.
func (s *session) formStaleMajority() error {
	return s.restartFromCopies(func(split metadataSplit) error {
		if err := s.RestoreDisks(split.damaged); err != nil || s.random.IntN(2) == 0 {
			return err
		}
		return s.EraseDisks(split.damaged)
	})
}

// runWithoutWitness gives the other nodes time for elections and GC cycles, and kills the damaged
// ones again. The lagging nodes restart, because the partition has stalled their connections.
func (s *session) runWithoutWitness(split metadataSplit) error {
	return runSteps(
		func() error { return s.Kill(split.lagging) },
		s.Heal,
		func() error { return s.startNodes(slices.Concat(split.damaged, split.lagging)) },
		func() error { return testbed.Sleep(s.ctx, 4*time.Second) },
		func() error { return s.Kill(split.damaged) },
	)
}

// formRestoredMajority restores files in place. No lagging node has seen their newer state.
func (s *session) formRestoredMajority() error {
	split := s.chooseMetadataSplit()
	return runSteps(
		func() error { return s.WaitUntilSucceeds(s.ctx, "status") },
		func() error { return s.Kill(slices.Concat(split.lagging, split.damaged)) },
		func() error { return s.CopyDisks(split.damaged) },
		func() error { return s.startNodes(split.damaged) },
		s.sleepPastCallTimeout,
		func() error { return s.Kill(slices.Concat(split.damaged, split.witness)) },
		func() error { return s.RestoreRaftFiles(split.damaged) },
		func() error { return s.runWithoutWitness(split) },
	)
}

func (s *session) formDamagedMajority() error {
	return s.restartWithoutCommits(s.chooseMetadataSplit(), func(split metadataSplit) error {
		return errors.Join(s.DamageLastRaftRecords(split.damaged), s.runWithoutWitness(split))
	})
}

func (s *session) formTruncatedMajority() error {
	return s.restartWithoutCommits(s.chooseMetadataSplit(), func(split metadataSplit) error {
		return s.TruncateRaftLogs(split.damaged, s.random)
	})
}
