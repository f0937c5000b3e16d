package faulttest

import (
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

// maxFreeBytes bounds the space on a nearly full disk, so that the load soon uses the rest.
const maxFreeBytes = 8 << 20

func (s *session) failDisks() error {
	targets := s.chooseFaultTargets()
	return runSteps(
		func() error { return s.FailDisks(targets) },
		func() error { return s.waitUntilStatusNames(targets, "impaired|are down") },
	)
}

// hungDiskPattern includes the reason that status gives for a storage node, which is listed as impaired only until
// storageOutTimeout has passed.
const hungDiskPattern = "impaired|do not complete writes|its disk has completed no write"

func (s *session) hangDisks() error {
	targets := s.chooseFaultTargets()
	return runSteps(
		func() error { return s.FreezeDisks(targets) },
		func() error { return s.waitUntilStatusNames(targets, hungDiskPattern) },
	)
}

func (s *session) fillDisks(targets []testbed.Node) error {
	return runSteps(
		func() error { return s.FillDisks(targets, s.random.Int64N(maxFreeBytes)) },
		func() error { return s.waitUntilStatusNames(targets, "full") },
		s.sleepPastCallTimeout,
	)
}

// fillThreeDisks chooses consecutive storage nodes, which are in different failure domains.
func (s *session) fillThreeDisks() error {
	return s.fillDisks(append(s.chooseMinority(), s.Storage[s.random.IntN(len(s.Storage)-1):][:2]...))
}

// fillCluster includes one full rack, because with three racks every block needs a copy in each.
func (s *session) fillCluster() error {
	return s.fillDisks(chooseValue(s, s.Storage, s.Meta, s.chooseDomain(s.Storage)))
}

func (s *session) truncateLog() error {
	target := s.chooseMinority()
	return runSteps(
		func() error { return s.Kill(target) },
		func() error { return s.TruncateRaftLogs(target, s.random) },
		func() error { return s.StartStoppedNodes(s.ctx) },
		func() error { return s.waitUntilStatusNames(target, "damaged") },
	)
}

// stopLastHolders kills enough storage nodes to hold all copies of some blocks, and keeps them down
// past the out timeout, when status could advise removing them.
func (s *session) stopLastHolders() error {
	// Consecutive nodes are in different failure domains.
	count := max(placement.CopyCount, len(s.Storage)-placement.CopyCount)
	targets := s.Storage[s.random.IntN(len(s.Storage)-count+1):][:count]
	return runSteps(
		func() error { return s.Kill(targets) },
		func() error { return testbed.Sleep(s.ctx, storageDownTimeout+storageOutTimeout) },
		func() error { return s.waitUntilStatusNames(targets, "are (down|out)") },
	)
}
