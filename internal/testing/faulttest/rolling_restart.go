package faulttest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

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

// runRollingRestart repeats waves while each metadata node and then each storage node restarts, as in an upgrade.
func (s *session) runRollingRestart() error {
	result := make(chan error, 1)
	restartAll := func() (err error) {
		if err = s.waitForEntries("wave", "run", 1); err != nil {
			return err
		}
		for _, node := range slices.Concat(s.Meta, s.Storage) {
			if err = errors.Join(s.restartServer(node), s.WaitUntilSucceeds(s.ctx, "status")); err != nil {
				break
			}
		}
		return err
	}
	go func() { result <- restartAll() }()
	waves := &waveSeries{session: s, mountPaths: s.MountPaths}
	var err error
	for err == nil && len(result) == 0 {
		_, err = waves.runWave(func() error { return nil })
	}
	fmt.Fprintf(s.options.Output, "longest call in the restart: %v\n", waves.longestCall)
	return errors.Join(err, <-result, s.checkStall(waves.longestCall))
}
