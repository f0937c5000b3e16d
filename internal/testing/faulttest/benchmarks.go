package faulttest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
	"github.com/vulcan-fs/vulcan/internal/tools/bench"
)

const (
	slowNodeDelay = 100 * time.Millisecond
	// maxDiskUseRatio bounds the disk use after churn, over three times the live bytes.
	maxDiskUseRatio = 1.1
	// waveEntryCount is the final size of the run directory of a wave at scale 1.
	waveEntryCount = 3500
)

// runBench runs "vulcan bench" and calls disturb meanwhile. It returns the report even if jobs failed.
func (s *session) runBench(disturb func() error, mountPaths []string, arguments ...string) (*bench.Report, error) {
	command := s.NewCommand(s.ctx,
		append([]string{"bench", "--json", "--keep", "--mounts", strings.Join(mountPaths, ","),
			"--seed", fmt.Sprint(s.options.Seed), "--scale", fmt.Sprint(s.options.Scale)}, arguments...)...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Start(); err != nil {
		return nil, err
	}
	if err := disturb(); err != nil {
		return nil, err
	}
	exitErr := command.Wait()
	report := new(bench.Report)
	if err := json.Unmarshal(stdout.Bytes(), report); err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, errors.Join(exitErr, err), &stderr)
	}
	report.WriteText(s.options.Output)
	return report, nil
}

// checkEntryCount fails unless a directory of the running benchmark has at least count entries.
func (s *session) checkEntryCount(workload, directory string, count int) error {
	path := filepath.Join(s.MountPaths[0], fmt.Sprintf("vulcan-bench-%s-%d", workload, s.options.Seed), directory)
	entries, err := os.ReadDir(path)
	if err == nil && len(entries) < count {
		return fmt.Errorf("%s has %d entries, expected %d", path, len(entries), count)
	}
	return err
}

func (s *session) waitForEntries(workload, directory string, count int) error {
	return testbed.WaitUntil(s.ctx, func() error { return s.checkEntryCount(workload, directory, count) })
}

// newWaveScenario injects a fault after the first twentieth of a wave, and keeps it while
// the wave finishes and other mounts read all that it saved.
func newWaveScenario(inject func(s *session, targets []testbed.Node) error) func(*session) error {
	return newDelayedWaveScenario(1.0/20, inject)
}

// newDelayedWaveScenario is newWaveScenario for a fault after the given fraction of the wave.
func newDelayedWaveScenario(fraction float64, inject func(*session, []testbed.Node) error) func(*session) error {
	return func(s *session) error {
		report, err := s.runBench(func() error {
			if err := s.waitForEntries("wave", "run", 1+int(waveEntryCount*fraction*s.options.Scale)); err != nil {
				return err
			}
			return inject(s, s.chooseFaultTargets())
		}, s.MountPaths, "wave")
		if err != nil {
			return err
		}
		check, err := s.runBench(func() error { return nil }, s.MountPaths[1:], "wave-check")
		if err != nil {
			return err
		}
		longestCall := time.Duration(report.LongestCall.Milliseconds * float64(time.Millisecond))
		return errors.Join(report.Err(), check.Err(), s.checkStall(longestCall))
	}
}

func (s *session) slowOneStorageNode(targets []testbed.Node) error {
	s.SlowDown(s.ctx, targets[0], slowNodeDelay)
	return nil
}

// repairAndCollect replaces the disk of a storage node, and then collects garbage without
// a retention or a pause until the wave is nearly over.
func (s *session) repairAndCollect(targets []testbed.Node) error {
	err := runSteps(
		func() error { return s.Kill(targets[:1]) },
		func() error { return s.EraseDisks(targets[:1]) },
		func() error { return s.StartStoppedNodes(s.ctx) },
	)
	if err != nil {
		return err
	}
	var collectErr error
	err = testbed.WaitUntil(s.ctx, func() error {
		collectErr = errors.Join(collectErr, s.RunCommand(s.ctx, "gc", "run", "--retention", "0s"))
		return s.checkEntryCount("wave", "run", int(waveEntryCount*9/10*s.options.Scale))
	})
	return errors.Join(collectErr, err)
}

// runChurn pauses one mount past its session while uploads are in flight. That mount's
// saves may fail, but no saved file may lack a block, and all garbage must be reclaimed.
func (s *session) runChurn() error {
	paused := s.chooseNodes(s.Mounts, 1)
	report, err := s.runBench(func() error {
		return runSteps(
			func() error { return s.waitForEntries("churn", "0", 1) },
			func() error { return testbed.Sleep(s.ctx, s.options.Duration/4) },
			func() error { return s.Pause(paused) },
			func() error { return testbed.Sleep(s.ctx, 2*sessionTimeout) },
			s.Resume,
		)
	}, s.MountPaths, "churn", "--config", s.GetAdminConfigPath(), "--duration", s.options.Duration.String(),
		"--storage-nodes", fmt.Sprint(len(s.Storage)))
	if err != nil {
		return err
	}
	if report.WrongAnswers > 0 || report.Figures["files_with_missing_blocks"] > 0 {
		return report.Err()
	}
	for _, message := range report.Errors {
		if !strings.Contains(message, s.GetMountPath(paused[0])+"/") {
			return fmt.Errorf("a call failed on a mount that was not paused: %s", message)
		}
	}
	if ratio, found := report.Figures["disk_use_over_three_live_copies"]; !found || ratio > maxDiskUseRatio {
		err = fmt.Errorf("disk use is %.3g times three copies of the live bytes, expected at most %v",
			ratio, maxDiskUseRatio)
	}
	return errors.Join(err, s.RunCommand(s.ctx, "fsck"))
}
