package faulttest

import (
	"errors"
	"time"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

// runUpgrade replaces the servers of an earlier release one at a time, while that release's mounts run the
// workload. No call may fail, and mounts of the new release must then find all that was saved.
func (s *session) runUpgrade() error {
	if s.options.OldExecutable == "" {
		return errors.New("the scenario upgrade needs the binary of an earlier release in --old-vulcan")
	}
	s.Executable = s.options.Executable
	return s.checkWorkloadDuring(s.upgradeServers, true)
}

func (s *session) upgradeServers() error {
	servers := s.ListServers()
	runLoad := func() error { return testbed.Sleep(s.ctx, s.options.Duration/time.Duration(len(servers)+1)) }
	for _, node := range servers {
		if err := runSteps(runLoad, func() error { return s.restartServer(node) }); err != nil {
			return err
		}
	}
	// A client of the new release waits until the cluster has raised its version.
	return runSteps(func() error { return s.WaitUntilSucceeds(s.ctx, "ls", "/") }, runLoad)
}
