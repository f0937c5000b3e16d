package faulttest

import "github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"

// restartServer stops node with SIGTERM, and starts it again.
func (s *session) restartServer(node testbed.Node) error {
	return runSteps(
		func() error { return s.Down([]testbed.Node{node}) },
		func() error { return s.StartStoppedNodes(s.ctx) },
		s.CheckNodes,
	)
}

func (s *session) restartMetadataNodesInTurn() error {
	for _, node := range s.Meta {
		if err := s.restartServer(node); err != nil {
			return err
		}
	}
	return nil
}
