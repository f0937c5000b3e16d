package raftcluster

import "testing"

// The simulated nodes are short of CPU in half of their ticks.
func TestUnreachableFollowerDelaysCommitsByOneTick(t *testing.T) {
	runScript(t, func(s *script) {
		leader := s.FindLeader(0).Node
		s.commit(0)
		for round := range 40 {
			for range 1 + s.Random.IntN(40) {
				s.commit(0)
			}
			unblock := s.disconnectNodes(leader, s.listOtherNodes(leader)[round%2])
			startTime := s.Now()
			s.commit(0)
			s.Requiref(s.Now()-startTime < 2*tickInterval, "the commit took %s", s.Now()-startTime)
			unblock()
			s.Sleep(10 * tickInterval)
		}
	})
}
