package faulttest

import (
	"errors"
	"time"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

const (
	// maxDriftPPM makes a fast clock run 2.94% faster than a slow one. docs/user/guarantees.md allows 3%.
	maxDriftPPM = 14_500
	// driftDuration exceeds the longest lease, so that whole leases are measured at the wrong rate.
	driftDuration = 8 * time.Second
)

// stepClock gives one process of any role a wrong time of day.
func (s *session) stepClock() error {
	const year = 365 * 24 * time.Hour
	target := s.chooseNodes(chooseValue(s, s.Meta, s.Meta, s.Storage, s.Mounts), 1)
	offset := chooseValue(s, time.Hour, 25*time.Hour, 10*year) * chooseValue[time.Duration](s, 1, -1)
	return runSteps(
		func() error { return s.StepClocks(target, offset) },
		func() error { return s.waitUntilStatusNames(target, "clock") },
	)
}

// driftClocksApart makes the monotonic clocks of slowNodes run slow, and all others fast.
func (s *session) driftClocksApart(slowNodes []testbed.Node) error {
	return errors.Join(
		s.DriftClocks(slowNodes, -maxDriftPPM), s.DriftClocks(testbed.Exclude(s.Nodes, slowNodes), maxDriftPPM))
}

func (s *session) driftClocksRandomly() error {
	return runSteps(
		func() error { return s.driftClocksApart(s.chooseNodes(s.Nodes, len(s.Nodes)/2)) },
		func() error { return testbed.Sleep(s.ctx, driftDuration) },
	)
}

// runMinorityWithDrift is the worst case for leases: a holder that gets no recall considers
// them valid for longest, and the leaders consider them expired soonest.
func (s *session) runMinorityWithDrift() error {
	return runSteps(func() error { return s.driftClocksApart(s.Mounts) }, s.runMinority)
}

// partitionMountWithSlowClock lets the servers end a session sooner than its mount expects. It rarely
// tests the expiry of a lease, because the mount's workers block in their first uncached call.
func (s *session) partitionMountWithSlowClock() error {
	return runSteps(
		func() error { return s.driftClocksApart(s.Mounts) },
		func() error { return s.sleepUpTo(2 * time.Second) },
		func() error { return s.Partition(s.chooseNodes(s.Mounts, 1)) },
		func() error { return testbed.Sleep(s.ctx, driftDuration) },
	)
}
