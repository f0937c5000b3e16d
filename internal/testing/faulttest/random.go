package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/workload"
)

// DefaultRunName is the workload's run name on a testbed.
const DefaultRunName = "run"

// runRandomFaults checks the workload under one random fault after another.
func (s *session) runRandomFaults() error {
	names := selectFaults(s.options.Faults)
	return s.checkWorkloadDuring(func() error { return s.injectFaults(names, s.injectFault) }, areAllTolerated(names))
}

func areAllTolerated(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !faults[name].isTolerated })
}

// checkWorkloadDuring records the workload while disturb runs, audits the final state through
// restarted mounts, and checks the history. If isTolerated is set, no call may fail.
func (s *session) checkWorkloadDuring(disturb func() error, isTolerated bool) error {
	recordPath, auditPath := filepath.Join(s.Directory, "record.history"), filepath.Join(s.Directory, "audit.history")
	stopRecorder, err := s.startRecorder(recordPath)
	if err != nil {
		return err
	}
	stopMonitor := s.startStatusMonitor()
	faultErr := runSteps(s.waitUntilRecording, disturb)
	// The history up to a failure to recover may explain it, so it is checked either way.
	faultErr = errors.Join(faultErr, s.EndFaults(), stopRecorder())
	samples := stopMonitor()
	paths := []string{recordPath}
	if faultErr == nil {
		faultErr = runSteps(s.restartMounts, func() error {
			paths = append(paths, auditPath)
			return AuditHistories(s.ctx, workload.Options{Mounts: s.MountPaths, RunName: DefaultRunName},
				paths[:1], auditPath)
		})
	}
	operations, err := history.Load(paths...)
	if err == nil {
		err = s.checkRecord(operations, samples, isTolerated)
	}
	if err = errors.Join(faultErr, err); err != nil {
		return err
	}
	return s.waitUntilRepaired()
}

// startRecorder runs the workload in another process. In this one, every child process
// would inherit and close the workload's descriptors, and block on a paused mount.
func (s *session) startRecorder(path string) (stop func() error, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(s.ctx)
	command := exec.CommandContext(ctx, executable, "record", "--mounts", strings.Join(s.MountPaths, ","),
		"--classes", strings.Join(s.options.Classes, ","), "--objects", fmt.Sprint(len(s.Mounts)/4), "--output", path,
		"--retention", s.options.Retention.String(), "--config", s.GetAdminConfigPath())
	command.Stderr = os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err := command.Start(); err != nil {
		cancel()
		return nil, err
	}
	return func() error {
		cancel()
		exited := make(chan error, 1)
		go func() { exited <- command.Wait() }()
		select {
		case err := <-exited:
			if !command.ProcessState.Success() {
				return fmt.Errorf("the recorder failed: %w", err)
			}
			return nil
		case <-time.After(testbed.RecoveryTimeout):
			return errors.Join(fmt.Errorf("a call of the recorder has not returned after %v", testbed.RecoveryTimeout),
				s.dumpStacks())
		}
	}, nil
}

// waitUntilRecording waits for the workload's first object, because its setup needs working mounts.
func (s *session) waitUntilRecording() error {
	ctx, cancel := context.WithTimeout(s.ctx, testbed.RecoveryTimeout)
	defer cancel()
	for {
		objects, err := fs.Glob(os.DirFS(s.MountPaths[0]), "faulttest-"+DefaultRunName+"-*/*")
		if len(objects) > 0 || err != nil {
			return err
		}
		if err := testbed.Sleep(ctx, 100*time.Millisecond); err != nil {
			return fmt.Errorf("the recorder has created no object: %w", err)
		}
	}
}

// dumpStacks ends the mounts with a stack dump in their logs.
func (s *session) dumpStacks() (err error) {
	for _, node := range s.Mounts {
		err = errors.Join(err, s.SignalNode(node, syscall.SIGQUIT))
	}
	return errors.Join(err, testbed.Sleep(s.ctx, time.Second))
}

// injectFaults injects every fault once, in random order, before it repeats one. With a duration
// of 0, it stops after each fault has been injected once.
func (s *session) injectFaults(names []string, inject func(name string) error) error {
	deadline := time.Now().Add(s.options.Duration)
	for {
		for _, index := range s.random.Perm(len(names)) {
			if err := inject(names[index]); err != nil {
				return fmt.Errorf("fault %s: %w", names[index], err)
			}
			if s.options.Duration > 0 && time.Now().After(deadline) {
				return nil
			}
		}
		if s.options.Duration == 0 {
			return nil
		}
	}
}

func (s *session) sleepBetweenSteps() error {
	return errors.Join(testbed.Sleep(s.ctx, time.Second), s.sleepUpTo(3*time.Second))
}

func (s *session) injectFault(name string) error {
	return runSteps(s.sleepBetweenSteps, func() error { return s.applyFault(name) })
}

// applyFault injects a fault immediately, and returns when the cluster has recovered from it.
func (s *session) applyFault(name string) error {
	fmt.Fprintln(s.options.Output, "fault", name)
	start := time.Now().UnixNano()
	defer func() { s.injections = append(s.injections, injection{interval{start, time.Now().UnixNano()}, name}) }()
	return runSteps(
		func() error { return faults[name].inject(s) },
		s.sleepBetweenSteps,
		s.CheckNodes,
		s.EndFaults,
		func() error { return s.StartStoppedNodes(s.ctx) },
		func() error {
			if faults[name].losesCopies {
				return s.waitUntilRepaired()
			}
			return nil
		},
	)
}
