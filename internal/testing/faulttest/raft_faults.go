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
func (s *session) restartWithoutCommits(split metadataSplit, damageDisks func([]testbed.Node) error) error {
	return runSteps(
		func() error { return s.WaitUntilSucceeds(s.ctx, "status") },
		func() error { return s.Partition(split.lagging) },
		func() error { return testbed.Sleep(s.ctx, 4*time.Second) },
		func() error { return s.Kill(slices.Concat(split.damaged, split.witness)) },
		func() error { return damageDisks(split.damaged) },
		s.Heal,
		func() error { return s.startNodes(split.damaged) },
		func() error { return testbed.Sleep(s.ctx, 4*time.Second) },
	)
}

// restartFromCopies is restartWithoutCommits, with copies of the disks for restoreDisks.
func (s *session) restartFromCopies(restoreDisks func([]testbed.Node) error) error {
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
	return s.restartFromCopies(func(nodes []testbed.Node) error {
		if err := s.RestoreDisks(nodes); err != nil || s.random.IntN(2) == 0 {
			return err
		}
		return s.EraseDisks(nodes)
	})
}

// formRestoredMajority restores files in place. The nodes run alone and restart, which must not mask that.
func (s *session) formRestoredMajority() error {
	return s.restartFromCopies(func(nodes []testbed.Node) error {
		return runSteps(
			func() error { return s.RestoreRaftFiles(nodes) },
			func() error { return s.startNodes(nodes) },
			func() error { return s.sleepUpTo(2 * time.Second) },
			func() error { return s.Kill(nodes) },
		)
	})
}

func (s *session) formDamagedMajority() error {
	return s.restartWithoutCommits(s.chooseMetadataSplit(), s.DamageLastRaftRecords)
}

func (s *session) formTruncatedMajority() error {
	return s.restartWithoutCommits(s.chooseMetadataSplit(), func(nodes []testbed.Node) error {
		return s.TruncateRaftLogs(nodes, s.random)
	})
}
