package faulttest

import "github.com/vulcan-fs/vulcan/internal/tools/localcluster"

const slowDiskOperationsPerSecond = 20

// newSlowDiskScenario returns a partial fault that throttles the disk of one server of role.
func newSlowDiskScenario(role localcluster.Role) scenario {
	run := func(s *session) error {
		target := s.ListNodes(role)[:1]
		return s.runPartialFault(target, func() error { return s.ThrottleDisk(target[0], slowDiskOperationsPerSecond) })
	}
	return scenario{run: run, configure: discardHistory, throttledRole: role}
}
